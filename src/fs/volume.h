// The state of one FileSystem object. Only the client's callbacks touch it, one at a time.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <random>
#include <utility>

#include "fs/cache.h"
#include "fs/channel.h"
#include "fs/free_space.h"
#include "fs/group_table.h"
#include "fs/layout.h"

namespace minitx::fs {

struct Pin {
  uint64_t count = 0;
  bool is_unlinked = false;
};

struct Volume {
  Volume(Client& client, FileSystemOptions file_system_options)
      : options(std::move(file_system_options)),
        cache(options.cache_bytes),
        channel(client, options, [this] { cache.clear(); }),
        groups(channel),
        free_space(channel, groups, geometry, random) {
    std::random_device device;
    std::seed_seq seed = {device(), device(), device(), device()};
    random.seed(seed);
  }

  const FileSystemOptions options;
  Geometry geometry;
  InodeId root;
  std::mt19937_64 random;
  Cache cache;
  Channel channel;
  GroupTable groups;
  FreeSpace free_space;
  // By generation.
  absl::flat_hash_map<uint64_t, Pin> pins;
  // Cleared minitransactions that keep their memory. At most one per operation that was in flight.
  std::vector<Minitransaction> spare_items;
};

// Reads the superblock into `volume`, after formatting if its options ask for that.
Task<> load_superblock(Volume& volume);
Task<Usage> read_usage(Volume& volume);

}  // namespace minitx::fs
