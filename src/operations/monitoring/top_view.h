// One screen of `minitx top`.
#pragma once

#include <string>

#include "administration/administration_client.h"

namespace minitx {

// Shows rates over the `interval` between the two reports, and the state in `current`. Each table
// has at most `row_count` rows.
std::string format_top_view(const ClusterReport& previous, const ClusterReport& current,
                            Duration interval, size_t row_count);

}  // namespace minitx
