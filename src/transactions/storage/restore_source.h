// The file in which `minitx restore` names the backup that a data directory came from.
#pragma once

#include "base/codec.h"
#include "base/errors.h"
#include "config/cluster_config.h"
#include "storage/mirrored_file.h"

namespace minitx {

inline constexpr const char* kRestoreSourceName = "restore-source";

struct RestoreSource {
  ClusterId cluster_id = 0;  // The id of the new cluster.
  uint64_t backup_id = 0;
  MINITX_FIELDS(cluster_id, backup_id)
};

// Returns 0 if the file is missing, damaged or from another cluster.
inline StatusOr<uint64_t> read_backup_id(Disk& disk, ClusterId cluster_id) {
  MINITX_ASSIGN_OR_RETURN(const MirroredValue value,
                          read_value_to_overwrite(disk, kRestoreSourceName));
  const std::optional<RestoreSource> source = decode<RestoreSource>(value.payload);
  return source && source->cluster_id == cluster_id ? source->backup_id : 0;
}

}  // namespace minitx
