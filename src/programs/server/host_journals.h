// Gives each thread of a proxy its host journals on the real disks.
#pragma once

#include "proxy/relay_thread.h"

namespace minitx {

// Honors the setting `use_host_journal`.
DelegateFactoryCreator make_host_journal_creator(const ClusterConfig& config);

}  // namespace minitx
