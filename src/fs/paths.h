// Operations on paths of several components. FileSystem documents them.
//
// A cached path is valid if each of its directories still has its Binding. The operation's own
// minitransaction compares the name_version of the last directory, on whose node it runs in any
// case, and one version table vouches for all others.
#pragma once

#include <string>

#include "fs/volume.h"

namespace minitx::fs {

Task<Attributes> look_up_path(Volume& volume, InodeId directory, std::string path);
Task<Attributes> open_path(Volume& volume, InodeId directory, std::string path);
// `type` is options.type, with S_IFREG for 0.
Task<Attributes> create_path(Volume& volume, InodeId directory, std::string path, uint32_t type,
                             CreateOptions options);

}  // namespace minitx::fs
