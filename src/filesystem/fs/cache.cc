#include "fs/cache.h"

#include <algorithm>
#include <utility>

namespace minitx::fs {
namespace {

size_t get_charged_bytes(const Bytes& value) {
  constexpr size_t kOverheadBytes = 80;
  return value.size() + kOverheadBytes;
}

}  // namespace

Cache::Pins::~Pins() {
  previous_->next_ = next_;
  next_->previous_ = previous_;
}

void Cache::Pins::add_key(Cache& cache, uint64_t key) {
  if (keys_.empty()) {
    previous_ = &cache.pin_list_;
    next_ = std::exchange(previous_->next_, this);
    next_->previous_ = this;
  }
  if (std::ranges::find(keys_, key) == keys_.end()) keys_.push_back(key);
}

void Cache::start_generation() {
  pinned_key_count_ = 0;
  for (const Pins* pins = pin_list_.next_; pins != &pin_list_; pins = pins->next_) {
    for (const uint64_t key : pins->keys_) {
      if (auto node = old_.extract(key)) young_.insert(std::move(node));
    }
    pinned_key_count_ += pins->keys_.size();
  }
  old_ = std::exchange(young_, {});
  young_bytes_ = 0;
}

Bytes* Cache::find(uint64_t key) {
  if (auto entry = young_.find(key); entry != young_.end()) return &entry->second;
  auto entry = old_.find(key);
  return entry == old_.end() ? nullptr : &insert(key, std::move(entry->second));
}

Bytes& Cache::insert(uint64_t key, Bytes&& moved_value) {
  if (const auto entry = young_.find(key);
      entry != young_.end() && entry->second.size() == moved_value.size()) {
    entry->second.swap(moved_value);
    return entry->second;
  }
  // It may be the old value of `key`.
  Bytes value = std::move(moved_value);
  erase(key);
  if (young_bytes_ + get_charged_bytes(value) > capacity_bytes_ / 2 &&
      young_.size() >= pinned_key_count_) {
    start_generation();
  }
  young_bytes_ += get_charged_bytes(value);
  return young_.emplace(key, std::move(value)).first->second;
}

void Cache::erase(uint64_t key) {
  if (auto entry = young_.find(key); entry != young_.end()) {
    young_bytes_ -= get_charged_bytes(entry->second);
    young_.erase(entry);
  } else {
    old_.erase(key);
  }
}

void Cache::clear() {
  young_.clear();
  old_.clear();
  young_bytes_ = 0;
}

}  // namespace minitx::fs
