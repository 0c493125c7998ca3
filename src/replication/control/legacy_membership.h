// The encoding of a Membership in the files of the releases up to 0.4.0.
#pragma once

#include "protocol/handshake.h"

namespace minitx {

struct LegacyMembership {
  uint64_t version = 0;
  std::vector<NodeConfig> nodes;
  std::vector<Replacement> replacements;
  MINITX_FIELDS(version, nodes, replacements)
};

inline Membership migrate_membership(const LegacyMembership& legacy) {
  return {legacy.version, legacy.nodes, legacy.replacements};
}

}  // namespace minitx
