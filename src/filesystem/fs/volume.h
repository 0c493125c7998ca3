// The state of one FileSystem object. Only the client's callbacks touch it, one at a time.
#pragma once

#include <unistd.h>

#include <random>
#include <utility>

#include "fs/cache.h"
#include "fs/channel.h"
#include "fs/client_state.h"
#include "fs/free_space.h"
#include "fs/group_table.h"
#include "fs/layout.h"
#include "fs/pool_state.h"

namespace minitx::fs {

struct Volume;
// Drops the cache, and replaces the holds that the rollback may have undone.
void handle_rollback(Volume& volume);

struct Volume {
  Volume(Client& client, FileSystemOptions file_system_options)
      : options(std::move(file_system_options)),
        durable_options({.timeout = options.timeout, .outcome_timeout = options.outcome_timeout}),
        cache(options.cache_bytes),
        channel(client, options, [this] { handle_rollback(*this); }),
        durable_channel(client, durable_options, [] {}),
        groups(channel),
        free_space(channel, durable_channel, groups, geometry, random) {
    std::random_device device;
    std::seed_seq seed = {device(), device(), device(), device()};
    random.seed(seed);
  }

  const FileSystemOptions options;
  const FileSystemOptions durable_options;
  const pid_t process_id = getpid();
  Geometry geometry;
  InodeId root;
  // These bits of Superblock::required_features are known to be durable.
  uint64_t stored_features = 0;
  // The pools come from a backup, and Superblock::pool_cluster_id was not this cluster's at its
  // last read.
  bool has_unconfirmed_pools = false;
  std::mt19937_64 random;
  Cache cache;
  Channel channel;
  // For client records and the sweeper's reads. Its minitransactions do not wait for the early
  // acknowledgments of `channel`, and see only durable bytes.
  Channel durable_channel;
  GroupTable groups;
  FreeSpace free_space;
  ClientState state;
  PoolState pools;
  // By node: until when placement avoids it, because it has not answered.
  absl::flat_hash_map<NodeId, Deadline> exclusion_end_times;
  // Cleared minitransactions that keep their memory. At most one per operation that was in flight.
  std::vector<Minitransaction> spare_items;
};

// Reads the superblock into `volume`, after formatting if its options ask for that. Raises an
// earlier format version.
Task<> load_superblock(Volume& volume);
Task<Superblock> read_superblock(Channel& channel);
// Sets Superblock::pool_cluster_id durably to the id of the client's cluster.
Task<> store_pool_cluster_id(Volume& volume);
// Fails with ENOTRECOVERABLE if the pools' disks may have changed since the metadata was backed up.
Task<> check_pool_cluster_id(Volume& volume);
// Sets a bit of Superblock::required_features durably. Must precede each use of that feature.
Task<> require_feature(Volume& volume, uint64_t feature, Deadline deadline);

}  // namespace minitx::fs
