// Keeps the kernels of all mounts current for the calls that send no request, such as sendfile, a
// load from a private mapping, or an append, which takes its offset from the kernel's size.
//
// An update of a file's bytes, size or owner returns only after each other mount that has the file
// open has corrected its kernel, or has expired. fs/change_notices.h has the stored side.
#pragma once

#include "mount/context.h"
#include "mount/kernel_cache.h"

namespace minitx::mount {

class NoticeService {
 public:
  NoticeService(Context& context, KernelCache& cache) : context_(context), cache_(cache) {
    context.library.accept_change_notices();
  }

  // Call after the commit of `request`, and before its reply. The wait also ends when the request
  // is abandoned. `locked_node` is the node whose inode lock the request has, or null.
  Task<> announce_change(Request& request, fs::InodeId inode, NodePointer locked_node);
  // Like announce_change. It also waits for the racing writes of all mounts and names, whose
  // replies can raise a kernel's size again.
  Task<> announce_truncation(Request& request, fs::Attributes truncated, NodePointer locked_node);

  // Call at each open. Another mount's update is most likely soon after it.
  void start_polling(fs::InodeId inode);
  // Call periodically.
  void poll_holds();

 private:
  struct Poll {
    fs::InodeId inode;
    // The last open or notice.
    Clock::Time activity_time;
    Clock::Time next_time;
    // The start of the last poll that has got an answer.
    Clock::Time confirmation_time = activity_time;
    // The `confirmation_time` of the last drop_unconfirmed_pages.
    Clock::Time dropped_confirmation_time = Clock::Time::min();
    bool has_got_notice = false;
    bool is_running = false;
    // The nonce of the client record of the last poll's hold, or 0.
    uint64_t client_nonce = 0;
    // See fs::Reference::get_exact_update_count.
    std::optional<uint32_t> exact_update_count;
    bool is_awaiting_exact_sizes = false;
  };
  using PollPointer = std::shared_ptr<Poll>;

  Task<> wait_for_mounts(Request& request, fs::InodeId inode, NodePointer locked_node,
                         fs::ChangeKind kind);
  // Breaks the node's leases. The kernel ends one by itself after its `lease-break-time`.
  Task<> wait_for_leases(NodePointer node);
  PollPointer find_or_add_poll(fs::InodeId inode);
  void start_task(const PollPointer& poll);
  // Updates stop waiting for a mount that is cut off, so its pages must be gone by then.
  void drop_unconfirmed_pages(Poll& poll);
  // Polls until the interval exceeds that of poll_holds.
  Task<> run_polls(PollPointer poll);
  Task<> poll_once(PollPointer poll);
  Task<> correct_open_nodes(Observation observed);
  // Sets Poll::exact_update_count, once no running write can undo the size of that update.
  Task<> record_exact_sizes(PollPointer poll, uint32_t update_count);

  Context& context_;
  KernelCache& cache_;
  absl::flat_hash_map<uint64_t, PollPointer> polls_;  // By generation.
};

}  // namespace minitx::mount
