// A kernel that applies no attributes from an ordinary reply after a node's first, as Linux may
// not.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "mount/server.h"

namespace minitx::mount {

// The RequestId of a test points to one of these.
struct Call {
  std::optional<Reply> reply;
  bool is_interrupted = false;
};

class FakeKernel final : public Kernel {
 public:
  struct Event {
    std::string name;
    FuseNodeId node_id = 0;
    Clock::Time time;
  };

  bool send_reply(RequestId request_id, const Reply& reply) override {
    static_cast<Call*>(request_id)->reply = reply;
    if (const auto* entry = std::get_if<EntryReply>(&reply)) {
      inodes.try_emplace(entry->node_id, entry->inode.attributes);
    }
    return accepts_replies;
  }
  bool is_interrupted(RequestId request_id) const override {
    return static_cast<const Call*>(request_id)->is_interrupted;
  }
  std::optional<uint32_t> find_process_id(ThreadId thread_id) const override { return thread_id; }
  std::optional<bool> find_fatal_signal(ThreadId /*thread_id*/) const override {
    return has_fatal_signal;
  }
  std::optional<uint64_t> find_capabilities(ThreadId /*thread_id*/) const override {
    return capabilities;
  }
  Task<JournalUse> find_journal_use(ThreadId /*thread_id*/) override {
    ++journal_scan_count;
    if (journal_scan_delay > Duration::zero())
      co_await server->context.clock.sleep_for(journal_scan_delay);
    co_return journal_use;
  }

  void expire_attributes(FuseNodeId node_id) override { record_event("expire", node_id); }
  Task<> invalidate_pages(NodeLocation location) override {
    record_event("invalidate", location.id);
    co_return kDone;
  }
  Task<> raise_size(NodeLocation location, uint64_t size) override {
    record_event("raise", location.id);
    if (raise_delay > Duration::zero()) co_await server->context.clock.sleep_for(raise_delay);
    inodes[location.id].size = std::max(inodes[location.id].size, size);
    co_return kDone;
  }
  Task<bool> fetch_attributes(NodeLocation location) override {
    const bool is_applied = request_attributes(location.id, /*is_forced=*/false);
    if (fetch_delay > Duration::zero()) co_await server->context.clock.sleep_for(fetch_delay);
    co_return is_applied;
  }
  Task<bool> force_attributes(NodeLocation location) override {
    co_return !has_inode_lock && request_attributes(location.id, /*is_forced=*/true);
  }
  Task<> break_leases(NodeLocation /*location*/) override { co_return kDone; }
  Task<> deny_write_leases(FuseNodeId /*node_id*/) override { co_return kDone; }
  void allow_write_leases(FuseNodeId /*node_id*/) override {}
  Task<bool> is_directory_unlocked(NodeLocation /*location*/) override {
    ++probe_count;
    co_return !has_inode_lock;
  }
  Task<PathState> look_up_path(NodeLocation location) override {
    record_event("look_up " + location.path, location.id);
    co_return path_state;
  }
  Task<> rename_dentry(DentryRename rename) override {
    record_event("rename " + rename.old_parent.path + "/" + rename.old_name, rename.node_id);
    if (!has_inode_lock) path_state = PathState::kFound;
    co_return kDone;
  }
  Task<bool> drop_unused_names() override {
    record_event("drop_unused", kRootNodeId);
    co_return is_privileged;
  }
  Task<> drop_names(std::vector<Name> names) override {
    for (const Name& name : names) dropped_names.push_back(name.name);
    co_return kDone;
  }

  // Returns the names of the events since the last call.
  std::vector<std::string> take_event_names() {
    std::vector<std::string> names;
    for (const Event& event : std::exchange(events, {})) names.push_back(event.name);
    return names;
  }

  Server* server = nullptr;
  std::map<FuseNodeId, fs::Attributes> inodes;
  std::vector<Event> events;
  std::vector<std::string> dropped_names;
  uint32_t probe_count = 0;
  uint32_t journal_scan_count = 0;
  Duration journal_scan_delay = {};
  JournalUse journal_use = JournalUse::kNone;
  Duration raise_delay = {};
  Duration fetch_delay = {};
  PathState path_state = PathState::kFound;
  std::optional<bool> has_fatal_signal;
  std::optional<uint64_t> capabilities;
  bool accepts_replies = true;
  bool are_nodes_reachable = true;
  bool has_inode_lock = false;
  bool is_privileged = true;

 private:
  void record_event(const std::string& name, FuseNodeId node_id) {
    events.push_back({name, node_id, server->context.clock.get_time()});
  }

  bool request_attributes(FuseNodeId node_id, bool is_forced) {
    record_event(is_forced ? "force" : "fetch", node_id);
    if (!are_nodes_reachable) return false;
    Call call;
    server->context.requests.start_request(&call, {}, [&](Request& request) {
      return server->helpers.get_attributes(request, node_id, is_forced);
    });
    inodes[node_id] = std::get<AttributesReply>(call.reply.value_or(Reply())).attributes;
    return true;
  }
};

}  // namespace minitx::mount
