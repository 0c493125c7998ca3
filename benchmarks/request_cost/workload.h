// Minitransactions with the items that a node receives from `minitx bench fs --read-ratio 4`.
#pragma once

#include <random>
#include <string>

#include "minitx/minitransaction.h"

namespace minitx::request_cost {

inline constexpr NodeId kNodeCount = 3;
inline constexpr uint64_t kNodeBytes = uint64_t{64} << 20;

class Workload {
 public:
  // `mix` is all, read, update, distributed-read or distributed-update.
  explicit Workload(const std::string& mix);

  // The initial bytes of each node. Writes repeat them, so each compare and read has one result.
  ByteView get_image() const { return image_; }
  // Node 0 takes part in each.
  void draw_transaction(Minitransaction& transaction);

 private:
  void append_items(NodeId node_id, std::string_view shape, Minitransaction& transaction);

  std::mt19937_64 random_{1};
  std::discrete_distribution<size_t> shape_distribution_;
  Bytes image_;
};

}  // namespace minitx::request_cost
