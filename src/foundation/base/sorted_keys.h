// Deterministic iteration over a hash table, whose order differs between runs of one simulator
// seed.
#pragma once

#include <algorithm>
#include <vector>

namespace minitx {

template <typename Map>
std::vector<typename Map::key_type> get_sorted_keys(const Map& map) {
  std::vector<typename Map::key_type> keys;
  keys.reserve(map.size());
  for (const auto& entry : map) keys.push_back(entry.first);
  std::sort(keys.begin(), keys.end());
  return keys;
}

}  // namespace minitx
