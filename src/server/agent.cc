#include "server/agent.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <limits>
#include <list>
#include <set>

#include "administration/placement.h"
#include "base/errors.h"
#include "config/address.h"
#include "config/cluster_file.h"
#include "config/rebuild_directory.h"
#include "control/agent_link.h"
#include "manager/manager_options.h"
#include "proxy/proxy_network.h"
#include "runtime/signal_watcher.h"
#include "server/launcher.h"
#include "server/local_addresses.h"

namespace minitx {
namespace {

constexpr Duration kRestartInterval = 1s;
// Below the 90 s after which systemd kills the processes of a unit.
constexpr Duration kStopTimeout = 80s;

uint64_t read_available_memory_bytes() {
  std::ifstream file("/proc/meminfo");
  std::string key;
  for (uint64_t kibibyte_count = 0; file >> key >> kibibyte_count;) {
    if (key == "MemAvailable:") return kibibyte_count << 10;
    file.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  }
  return 0;
}

uint64_t read_available_disk_bytes(const std::string& directory) {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(directory, error);
  return error ? 0 : space.available;
}

class Agent final : private AgentLink::Observer {
 public:
  Agent(const std::string& cluster_file, ClusterConfig config, const AgentHost& host,
        EventLoop& loop, Network& network)
      : cluster_file_(cluster_file),
        config_(std::move(config)),
        host_(host),
        link_(config_.cluster_id, ManagerOptions().host_check_interval, loop, network, *this),
        timer_(loop) {}

  // Starts those of `replicas` that are new to the agent.
  void set_replicas(std::vector<ClusterProcess> replicas) {
    for (const ClusterProcess& replica : replicas) {
      if (!has_address(replicas_, replica)) children_.push_back({replica, ChildProcess(replica)});
    }
    replicas_ = std::move(replicas);
    check_children();
  }

  // A replica that is no longer a member exits by itself.
  Status stop_replicas() { return stop_processes(replicas_, SIGTERM, kStopTimeout).status(); }

 private:
  struct Child {
    ClusterProcess replica;
    ChildProcess process;
  };

  static bool has_address(const std::vector<ClusterProcess>& replicas,
                          const ClusterProcess& replica) {
    return std::ranges::count(replicas, replica.address, &ClusterProcess::address) > 0;
  }

  void check_children() {
    timer_.start_after(kRestartInterval, [this] { check_children(); });
    children_.remove_if([this](Child& child) { return !supervise_child(child); });
  }

  // Starts the replica, again after a failure. Returns false once that is no longer needed.
  bool supervise_child(Child& child) {
    if (child.process.has_started()) {
      if (!child.process.poll_exit()) return true;
      spdlog::warn("{}", child.process.describe_exit());
      if (child.process.get_exit_code() == 0) return false;
    }
    if (!has_address(replicas_, child.replica) || find_process_id(child.replica)) return false;
    const Status status = child.process.start(cluster_file_);
    if (status.ok()) {
      spdlog::info("started {}", child.replica.get_name());
    } else {
      spdlog::error("{}", status.message());
    }
    return true;
  }

  // The file names a manager that has moved.
  std::vector<ManagerConfig> get_managers() override {
    if (StatusOr<ClusterConfig> config = load_cluster_config(cluster_file_); config.ok()) {
      config_ = *std::move(config);
    }
    return config_.managers;
  }

  HostOffer create_offer(const Membership& membership) override {
    if (!is_port_free(offered_address_)) offered_address_ = find_free_address(membership);
    return {.address = offered_address_,
            .zone = host_.zone,
            .directory = host_.rebuild_directory,
            .free_bytes = std::min(read_available_memory_bytes(),
                                   read_available_disk_bytes(host_.rebuild_directory))};
  }

  // Avoids former addresses too, since an old cluster.toml starts their replicas again. Returns an
  // empty string if there is none.
  std::string find_free_address(const Membership& membership) const {
    ClusterConfig config = config_;
    config.nodes.insert(config.nodes.end(), membership.nodes.begin(), membership.nodes.end());
    for (const Replacement& replacement : membership.replacements) {
      for (const std::string& address : replacement.former_addresses) {
        config.managers.push_back({address});
      }
    }
    const AddressAllocator allocate_address = create_sequential_allocator(config, kDefaultBasePort);
    for (int attempt = 0; attempt < kMaxPortAttemptCount; ++attempt) {
      const StatusOr<std::string> address = allocate_address(host_.name);
      if (address.ok() && is_port_free(*address)) return *address;
    }
    return "";
  }

  void handle_membership(const Membership& membership) override {
    offered_address_.clear();
    std::vector<ClusterProcess> replicas = list_processes({.nodes = membership.nodes});
    std::erase_if(replicas, [&](const ClusterProcess& replica) {
      return get_address_host(replica.address) != host_.name || !is_rebuilt(replica);
    });
    if (std::ranges::equal(replicas, replicas_, {}, &ClusterProcess::address,
                           &ClusterProcess::address)) {
      return;
    }
    if (const Status status = save_rebuilt_replicas(host_, replicas); !status.ok()) {
      spdlog::error("{}", status.message());
    }
    set_replicas(std::move(replicas));
  }

  static constexpr int kMaxPortAttemptCount = 100;

  const std::string& cluster_file_;
  ClusterConfig config_;
  const AgentHost& host_;
  std::vector<ClusterProcess> replicas_;
  std::list<Child> children_;
  std::string offered_address_;
  AgentLink link_;
  Timer timer_;
};

}  // namespace

Status run_agent(const std::string& cluster_file, const ClusterConfig& config,
                 const AgentHost& host) {
  MINITX_ASSIGN_OR_RETURN(const auto loop, EventLoop::create());
  MINITX_ASSIGN_OR_RETURN(const auto signal_watcher,
                          SignalWatcher::create(*loop, {SIGTERM, SIGINT}, [&](int signal_number) {
                            spdlog::info("stopping on signal {}", signal_number);
                            loop->stop();
                          }));
  MINITX_ASSIGN_OR_RETURN(const FileDescriptor lock, acquire_process_lock(host.get_agent()));
  MINITX_ASSIGN_OR_RETURN(
      const auto network,
      create_tcp_network(*loop, get_network_options(config, Credential::kCluster)));
  MINITX_ASSIGN_OR_RETURN(auto replicas, load_rebuilt_replicas(host));
  Agent agent(cluster_file, config, host, *loop, *network);
  spdlog::info("started the agent: pid={} host={} directory={}", getpid(), host.name,
               host.rebuild_directory);
  agent.set_replicas(std::move(replicas));
  loop->run();
  return agent.stop_replicas();
}

}  // namespace minitx
