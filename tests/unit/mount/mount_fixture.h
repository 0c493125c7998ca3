// A mount's services over a FakeKernel and a MemoryCluster. `fs_` stands for another mount.
#pragma once

#include <fcntl.h>

#include <deque>

#include "fake_kernel.h"
#include "unit/fs/fixture.h"

namespace minitx::mount {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)
using testing::ElementsAre;
using testing::IsEmpty;

class VirtualClock final : public Clock {
 public:
  VirtualClock(fs::MemoryCluster& cluster, fs::FileSystem& file_system)
      : cluster_(cluster), library_(file_system) {}

  Time get_time() const override { return Time(cluster_.get_time()); }
  Task<> sleep_for(Duration delay) override { return library_.sleep_for(delay); }

 private:
  fs::MemoryCluster& cluster_;
  fs::MountInterface library_;
};

inline int get_error_number(const Reply& reply) {
  const auto* status = std::get_if<StatusReply>(&reply);
  return status != nullptr ? status->error_number : 0;
}

// The root directory starts with "file", whose contents are "old".
class MountFixture : public fs::FileSystemFixture {
 protected:
  MountFixture() {
    kernel_.server = &server_;
    // The updates of `fs_` then return before their notices, like those that race a request.
    std::ignore = fs::MountInterface(*fs_);
    run_task(fs_->write(file_, 0, "old"));
  }
  ~MountFixture() override {
    while (!server_.context.requests.is_empty()) cluster_.poll(1ms);
    // A fetch can outlive the request that started it.
    cluster_.run_for(kernel_.fetch_delay + 1ms);
  }

  template <typename Service, typename... Parameters>
  Call& start_call(Service& service, Task<> (Service::*method)(Request&, Parameters...),
                   std::type_identity_t<Parameters>... arguments) {
    Call& call = calls_.emplace_back();
    server_.context.requests.start_request(&call, caller_, [&](Request& request) {
      return (service.*method)(request, std::move(arguments)...);
    });
    return call;
  }
  Reply wait_for_reply(const Call& call) {
    while (!call.reply) cluster_.poll(1ms);
    return *call.reply;
  }
  template <typename... Arguments>
  Reply run_call(Arguments&&... arguments) {
    return wait_for_reply(start_call(std::forward<Arguments>(arguments)...));
  }
  void run_for(Duration duration) {
    for (; duration > Duration::zero(); duration -= 100ms) {
      cluster_.run_for(100ms);
      server_.run_periodic_tasks();
    }
  }

  static Name make_name(std::string name) { return {kRootNodeId, std::move(name)}; }
  Reply look_up(const std::string& name) {
    return run_call(server_.lookups, &LookupService::look_up, make_name(name));
  }
  FuseNodeId get_node_id(const std::string& name = "file") {
    return std::get<EntryReply>(look_up(name)).node_id;
  }
  void forget_node(FuseNodeId node_id) {
    const NodePointer node = server_.context.nodes.get_node(node_id);
    server_.references.drop_lookups(node, node->lookup_count);
  }
  Reply get_attributes(FuseNodeId node_id, AttributeUse use = AttributeUse::kStat) {
    return run_call(server_.attributes, &AttributeService::get_attributes, node_id, use);
  }
  int set_attributes(FuseNodeId node_id, const AttributeUpdate& update) {
    return get_error_number(
        run_call(server_.attributes, &AttributeService::set_attributes, node_id, update));
  }
  Reply try_open(FuseNodeId node_id, int open_flags) {
    return run_call(server_.files, &FileService::open_file, node_id, open_flags);
  }
  HandleId open_file(FuseNodeId node_id, int open_flags) {
    return std::get<OpenReply>(try_open(node_id, open_flags)).handle_id;
  }
  Reply fill_page(FuseNodeId node_id) {
    return run_call(server_.files, &FileService::read_file, node_id, 0, 4096, true);
  }
  int write_file(HandleId handle_id, uint64_t offset, const Bytes& data, int open_flags = 0) {
    return get_error_number(
        run_call(server_.files, &FileService::write_file, handle_id, offset, data, open_flags));
  }
  Bytes read_stored_bytes() { return run_task(fs_->read(file_, 0, 100)); }

  fs::InodeId file_ = create_file(root_, "file");
  Caller caller_;
  MountOptions options_;
  std::deque<Call> calls_;
  std::unique_ptr<fs::FileSystem> mounted_fs_ = open_file_system();
  FakeKernel kernel_;
  VirtualClock clock_ = {cluster_, *mounted_fs_};
  Server server_ = {*mounted_fs_, options_, kernel_, clock_, run_task(fs_->get_attributes(root_))};
};

}  // namespace minitx::mount
