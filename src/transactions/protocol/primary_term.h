// The identity of a primary's term. Reverted managers or a forced recovery can issue a ballot
// twice, so equal LSNs name the same record only if their terms are equal too.
#pragma once

#include <algorithm>
#include <span>

#include "base/codec.h"

namespace minitx {

struct PrimaryTerm {
  Ballot ballot = 0;
  // Random, and not 0.
  uint64_t id = 0;
  // The term is the first in its log after a loss acceptance.
  bool is_forced = false;
  // The ballot of the node's latest failure entry that the primary knew at its promotion.
  Ballot known_ballot = 0;
  bool operator==(const PrimaryTerm&) const = default;
  MINITX_FIELDS(ballot, id, is_forced, known_ballot)
};

// Returns the lowest ballot that has different terms in two lists in ballot order, or 0.
inline Ballot find_diverged_ballot(std::span<const PrimaryTerm> left_terms,
                                   std::span<const PrimaryTerm> right_terms) {
  for (const PrimaryTerm& left : left_terms) {
    const auto right = std::ranges::lower_bound(right_terms, left.ballot, {}, &PrimaryTerm::ballot);
    if (right != right_terms.end() && right->ballot == left.ballot && right->id != left.id) {
      return left.ballot;
    }
  }
  return 0;
}

// Returns whether two logs with these terms continue different histories. Their ballots then do not
// tell which is newer. Each term must have served: a majority then has its first record, so every
// later primary of the same history knows its ballot.
inline bool have_diverged(std::span<const PrimaryTerm> left_terms,
                          std::span<const PrimaryTerm> right_terms) {
  const auto has_missed_term = [](std::span<const PrimaryTerm> terms,
                                  std::span<const PrimaryTerm> other_terms) {
    return !other_terms.empty() && std::ranges::any_of(terms, [&](const PrimaryTerm& term) {
      const Ballot other_ballot = other_terms.back().ballot;
      return (term.is_forced || other_ballot < term.ballot) && term.known_ballot < other_ballot &&
             std::ranges::count(other_terms, term) == 0;
    });
  };
  return find_diverged_ballot(left_terms, right_terms) != 0 ||
         has_missed_term(left_terms, right_terms) || has_missed_term(right_terms, left_terms);
}

// The terms of a log, in ballot order.
struct TermHistory {
  // May omit terms before the last that are not needed to identify the history.
  std::vector<PrimaryTerm> served_terms;
  // All later terms. The log has only the records that start them.
  std::vector<PrimaryTerm> unserved_terms;
  MINITX_FIELDS(served_terms, unserved_terms)
};

// A later primary need not know an unserved term. But even a primary that never served has every
// earlier term of its history that has, so a higher ballot without that term is of another history.
inline bool have_diverged(const TermHistory& left, const TermHistory& right) {
  const auto has_skipped_term = [](const TermHistory& history, const TermHistory& other) {
    if (history.unserved_terms.empty() || other.served_terms.empty()) return false;
    const PrimaryTerm& term = other.served_terms.back();
    return history.unserved_terms.back().ballot > term.ballot &&
           (history.served_terms.empty() || history.served_terms.back().ballot < term.ballot) &&
           std::ranges::count(history.unserved_terms, term) == 0;
  };
  return have_diverged(left.served_terms, right.served_terms) || has_skipped_term(left, right) ||
         has_skipped_term(right, left);
}

}  // namespace minitx
