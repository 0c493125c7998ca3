// The cluster's restarts and failovers. They tell which points are lost, and where each node's
// primary is.
//
// The log is a set that only grows, and each copy keeps it in the order of arrival. That order is
// the same everywhere unless a manager that had lost its state appended entries before it heard of
// earlier ones. Such copies merge by union, because the meaning of an entry depends only on the
// entries of its own node, and a manager has those before it elects that node's primary.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/lsn.h"
#include "minitx/status.h"
#include "minitx/types.h"

namespace minitx {

// The node_id of an entry that concerns no node and only advances the failure epoch.
inline constexpr NodeId kMarkerNodeId = ~NodeId{0};

// The primary of `ballot` took over `node_id`, whose points in (end_lsn, make_lsn(ballot, 0)) are
// lost. Every start of a primary has an entry, the first one included.
struct FailureEntry {
  NodeId node_id = 0;
  Ballot ballot = 0;
  // The last record of the surviving log that does not start a ballot, or 0. It is persisted.
  Lsn end_lsn = 0;
  std::string primary_address;
  // FailureLog::get_digest after this entry, in the copy that sent it.
  uint64_t digest = 0;
  // PrimaryTerm::id of the primary, or 0 in an entry of a release up to 0.3.0.
  uint64_t term_id = 0;
  // A release up to 0.2.1 wrote the entry. Those releases stored no loss acceptance, and served
  // without the records that the entry loses. Not part of the entry's identity.
  bool implies_acceptance = false;
  MINITX_FIELDS(node_id, ballot, end_lsn, primary_address, digest, term_id, implies_acceptance)

  // Set in the encoded ballot if term_id is encoded, so that stored entries without it stay valid.
  static constexpr Ballot kTermIdFlag = Ballot{1} << 31;
  static constexpr Ballot kImpliedAcceptanceFlag = Ballot{1} << 30;

  template <typename Sink>
  void write_fixed(Sink& sink) const {
    const auto write_values = [&](const auto&... values) {
      (codec::write_fixed(values, sink), ...);
    };
    const Ballot flags =
        (term_id != 0 ? kTermIdFlag : 0) | (implies_acceptance ? kImpliedAcceptanceFlag : 0);
    write_values(node_id, ballot | flags, end_lsn, primary_address, digest);
    if (term_id != 0) write_values(term_id);
  }
  [[nodiscard]] bool read_fixed(Decoder& decoder);
};

// A loss acceptance is the marker by which `force-recovery`, in releases up to 0.4.0, gave up the
// records that a node wrote before the marker's ballot. Its end_lsn holds the node id, and its
// term_id the first_unknown_ballot.
//
// Its scope is what it assumes about those records. Each scope includes the earlier ones.
enum class AcceptanceScope : uint8_t {
  // None was persisted, as far as the manager can tell. A witness that knows better stops nothing.
  kWitnesses,
  // They may include a revocation, so complete votes no longer imply a commit.
  kRevocations,
  // Some process may have seen them persisted and kept their dependents, so no node undoes those.
  kDependencies,
};
// By scope: the primary_address of the acceptance. Release 0.3.0 wrote only the empty one.
inline constexpr std::array<std::string_view, 3> kAcceptanceLabels = {"witnesses", "",
                                                                      "dependencies"};

// Lets the owner of another copy find the entries that this copy may lack.
struct FailureLogSummary {
  FailureEpoch epoch = 0;
  // The digests of the log without its last 0, 1, 3, 7, ... entries.
  std::vector<uint64_t> digests;
  MINITX_FIELDS(epoch, digests)
};

class FailureLog {
 public:
  FailureEpoch get_epoch() const { return static_cast<FailureEpoch>(entries_.size()); }
  // Returns the entries after the first `epoch` ones. Precondition: epoch <= get_epoch().
  std::span<const FailureEntry> get_entries_after(FailureEpoch epoch) const {
    return std::span(entries_).subspan(epoch);
  }
  // Returns a hash of the first `epoch` entries that does not depend on their order.
  // Precondition: epoch <= get_epoch().
  uint64_t get_digest(FailureEpoch epoch) const {
    return epoch == 0 ? 0 : entries_[epoch - 1].digest;
  }
  // Returns what releases up to 0.2.1 stored in place of get_digest(get_epoch()).
  uint64_t get_chain_hash() const { return chain_hash_; }
  FailureLogSummary create_summary() const;
  // These functions return a number of leading entries that the other copy certainly has: the copy
  // that `summary` describes, or the one in which `entries` follow the first `start_epoch`.
  FailureEpoch find_common_epoch(const FailureLogSummary& summary) const;
  FailureEpoch find_common_epoch(FailureEpoch start_epoch,
                                 std::span<const FailureEntry> entries) const;
  // Returns the entry of `node_id` with the highest ballot, or nullptr. Appending invalidates the
  // pointer.
  const FailureEntry* find_latest_entry(NodeId node_id) const;
  // Likewise for the entry of `ballot`.
  const FailureEntry* find_entry(NodeId node_id, Ballot ballot) const;
  // Returns the epoch that `entry`, an element of this log, has started.
  FailureEpoch get_entry_epoch(const FailureEntry& entry) const {
    return static_cast<FailureEpoch>(&entry - entries_.data()) + 1;
  }
  // Returns whether any entry of a later ballot ends before `lsn`.
  bool is_lost(NodeId node_id, Lsn lsn) const;
  // Returns whether the first such entry has implies_acceptance.
  bool has_implied_acceptance(NodeId node_id, Lsn lsn) const;
  // Returns whether `lsn` may belong to one of two histories that did not know of each other. The
  // entries then do not tell whether the node keeps it.
  bool is_ambiguous(NodeId node_id, Lsn lsn) const;
  // Like is_lost, but false if is_ambiguous, and ignores the entries from an acceptance with
  // kDependencies on.
  bool requires_undo(NodeId node_id, Lsn lsn) const;
  // Returns the highest ballot of the loss acceptances of `node_id` that include `scope`, or 0.
  Ballot get_accepted_ballot(NodeId node_id,
                             AcceptanceScope scope = AcceptanceScope::kWitnesses) const;
  // Returns the highest ballot of `node_id` that has entries of two terms, or 0.
  Ballot get_reused_ballot(NodeId node_id) const;
  bool is_ballot_reused(NodeId node_id, Ballot ballot) const {
    return reused_ballots_.contains({node_id, ballot});
  }

  // Sets the entry's digest and appends it. Only the manager creates entries.
  void append_entry(FailureEntry entry);

  // Returns those of `entries` that this copy lacks. They follow the first `start_epoch` entries of
  // another copy, all of which this copy must have. Fails with kCorruption if an entry is invalid,
  // kInvalidArgument if its ballot is, and kFailedPrecondition if start_epoch > get_epoch().
  StatusOr<std::vector<FailureEntry>> find_missing_entries(
      FailureEpoch start_epoch, std::span<const FailureEntry> entries) const;
  // Appends the result of find_missing_entries.
  Status merge_entries(FailureEpoch start_epoch, std::span<const FailureEntry> entries);

 private:
  struct Acceptance {
    Ballot ballot = 0;
    AcceptanceScope scope = AcceptanceScope::kRevocations;
    // From this ballot on, the manager knew no entry of the node. 0 if there is none.
    uint64_t first_unknown_ballot = 0;
  };

  std::span<const Acceptance> get_acceptances(NodeId node_id) const;
  // Returns the first entry of a ballot above that of `lsn` that ends before `lsn`, or nullptr.
  const FailureEntry* find_losing_entry(NodeId node_id, Lsn lsn) const;

  std::vector<FailureEntry> entries_;
  uint64_t chain_hash_ = 0;
  absl::flat_hash_set<uint64_t> entry_hashes_;
  // For each node, the indexes of its entries, in ballot order.
  std::vector<std::vector<uint32_t>> entry_indexes_;
  std::vector<std::vector<Acceptance>> acceptances_;  // By node id.
  std::set<std::pair<NodeId, Ballot>> reused_ballots_;
};

}  // namespace minitx
