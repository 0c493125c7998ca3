#include "node/state/client_outcomes.h"

#include <algorithm>

namespace minitx {

size_t ClientOutcomes::find_position(uint64_t sequence) const {
  if (get_entries().empty() || entries_.back().sequence < sequence) return entries_.size();
  return std::partition_point(entries_.begin() + begin_, entries_.end(),
                              [&](const Entry& entry) { return entry.sequence < sequence; }) -
         entries_.begin();
}

const ClientOutcomes::Entry* ClientOutcomes::find_entry(uint64_t sequence) const {
  const size_t position = find_position(sequence);
  if (position == entries_.size() || entries_[position].sequence != sequence) return nullptr;
  return &entries_[position];
}

void ClientOutcomes::add_entry(Entry entry) {
  retained_bytes_ += entry.get_retained_bytes();
  const size_t position = find_position(entry.sequence);
  if (position == entries_.size()) return entries_.push_back(std::move(entry));
  entries_.insert(entries_.begin() + position, std::move(entry));
}

void ClientOutcomes::remove_entry(uint64_t sequence) {
  const Entry* entry = find_entry(sequence);
  if (entry == nullptr) return;
  retained_bytes_ -= entry->get_retained_bytes();
  entries_.erase(entry);
}

void ClientOutcomes::remove_confirmed_entries(const Confirmation& confirmation) {
  const std::vector<uint64_t>& open_sequences = confirmation.open_sequences;
  size_t end = begin_;
  while (end < entries_.size() && entries_[end].sequence < confirmation.end_sequence) ++end;
  // Moves the open ones of [begin_, end) to the back of that range.
  const size_t old_begin = std::exchange(begin_, end);
  for (size_t position = end; position > old_begin; --position) {
    Entry& entry = entries_[position - 1];
    if (std::binary_search(open_sequences.begin(), open_sequences.end(), entry.sequence)) {
      std::swap(entries_[--begin_], entry);
    } else {
      retained_bytes_ -= entry.get_retained_bytes();
      Bytes().swap(entry.results);
    }
  }
  if (2 * begin_ > entries_.size()) {
    entries_.erase(entries_.begin(), entries_.begin() + std::exchange(begin_, 0));
  }
}

}  // namespace minitx
