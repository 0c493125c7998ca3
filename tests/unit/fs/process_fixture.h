// A file system that several processes use, each of which can be paused or killed.
#pragma once

#include <list>

#include "faulty_client.h"
#include "fixture.h"
#include "fs/mount_interface.h"

namespace minitx::fs {

inline const Duration kClientTimeout = FileSystemOptions().client_timeout;
// A takeover, an expiry and a sweep.
inline const Duration kRecoveryTime = 4 * kClientTimeout;

struct Process {
  FileSystem* operator->() const { return file_system.get(); }
  void kill() { client.kill_after(0); }

  FaultyClient client;
  std::unique_ptr<FileSystem> file_system;
};

class ProcessFixture : public FileSystemFixture {
 protected:
  explicit ProcessFixture(uint32_t node_count = 3, uint64_t node_bytes = 64 * kMebibyte)
      : FileSystemFixture(node_count, node_bytes) {
    // As a mount does. A client that uses no inode takes longer to become the sweeper.
    run_task(fs_->pin(root_));
  }

  Process& start_process(FileSystemOptions options = {}) {
    options.use_background_thread = false;
    Process& process = processes_.emplace_back(Process{FaultyClient(cluster_), nullptr});
    auto opened = FileSystem::open(process.client, options);
    MINITX_CHECK(opened.ok(), "{}", opened.error().message);
    process.file_system = *std::move(opened);
    return process;
  }

  MountInterface start_mount() { return MountInterface(*start_process().file_system); }

  // Returns the exchanges of a task that must succeed.
  template <typename T>
  uint32_t count_exchanges(Task<T> task) {
    Trace trace;
    run_task(std::move(task).record_trace(trace));
    return trace.exchange_count;
  }

  // Lets the other clients expire a process that is alive.
  void pause_until_expired(Process& process) {
    process.client.pause();
    cluster_.run_for(kRecoveryTime);
    process.client.resume();
  }

  InodeId create_file_with_contents(const std::string& name, const Bytes& contents) {
    const InodeId file = create_file(root_, name);
    run_task(fs_->write(file, 0, contents));
    return file;
  }

  // Expects `inode_count` inodes, and nothing that is open, locked or being freed.
  void expect_no_references(uint64_t inode_count) {
    const CheckReport report = expect_consistent();
    EXPECT_EQ(report.inode_count, inode_count);
    EXPECT_EQ(report.hold_count, 0);
    EXPECT_EQ(report.lock_count, 0);
    EXPECT_THAT(report.unlinked_inodes, testing::IsEmpty());
  }

  std::list<Process> processes_;
};

}  // namespace minitx::fs
