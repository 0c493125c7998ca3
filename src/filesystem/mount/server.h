// The services of one mount. Each request is a task of one service, which sends its reply if it
// succeeds; RequestTable replies to an error. No service uses libfuse or a system call.
#pragma once

#include "mount/attribute_service.h"
#include "mount/context.h"
#include "mount/directory_service.h"
#include "mount/file_service.h"
#include "mount/helper_service.h"
#include "mount/lock_service.h"
#include "mount/lookup_service.h"
#include "mount/name_service.h"
#include "mount/notice_service.h"
#include "mount/xattr_service.h"

namespace minitx::mount {

struct Server {
  // The timeout of requests once the mount is stopping.
  static constexpr Duration kStopTimeout = std::chrono::seconds(5);

  // All arguments but `root` must outlive the server.
  Server(fs::FileSystem& file_system, const MountOptions& options, Kernel& kernel, Clock& clock,
         const fs::Attributes& root)
      : context{file_system, options, kernel, clock,
                NodeTable(root, fs::MountInterface(file_system).draw_random_number())} {}
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;

  // Call about every 100 ms.
  void run_periodic_tasks() {
    if (context.is_stopping) {
      context.requests.set_walk_timeout_check(nullptr);
      return context.requests.abandon_requests(std::min(context.options.timeout, kStopTimeout));
    }
    context.requests.abandon_requests(context.options.timeout);
    open_retries.erase_expired_retries();
    walks.erase_expired_walks();
    moves.erase_expired_retries();
    locks.remove_expired_markers();
    files.poll_files();
    notices.poll_holds();
  }

  Context context;
  KernelCache cache = KernelCache(context);
  NoticeService notices = {context, cache};
  InodeReferences references = InodeReferences(context);
  OpenRetries open_retries = {context, references};
  PathWalks walks = PathWalks(context);
  DirectoryMoves moves = DirectoryMoves(context);

  HelperService helpers = HelperService(context);
  AttributeService attributes = {context, cache, notices, references, walks, moves};
  XattrService xattrs = XattrService(context);
  DirectoryService directories = {context, cache, notices, references};
  LockService locks = {context, cache};
  FileService files = {context, cache, notices, references, open_retries, locks};
  LookupService lookups = {context, cache, references, open_retries, walks, moves};
  NameService names = {context, notices, references, open_retries, walks, lookups, files};
};

}  // namespace minitx::mount
