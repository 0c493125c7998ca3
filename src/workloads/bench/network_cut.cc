#include "bench/network_cut.h"

#include <fcntl.h>
#include <sched.h>

#include <filesystem>

#include "base/errors.h"
#include "config/files.h"

namespace minitx::bench {
namespace {

constexpr const char* kOwnNamespacePath = "/proc/self/ns/net";
// Refers to the namespace in which it was opened.
constexpr const char* kForwardingPath = "/proc/sys/net/ipv4/ip_forward";

StatusOr<FileDescriptor> open_file(const std::string& path, int flags) {
  FileDescriptor descriptor(open(path.c_str(), flags | O_CLOEXEC));
  if (!descriptor.is_open()) return make_system_error("open", path);
  return descriptor;
}

Status enter_namespace(const FileDescriptor& descriptor) {
  return setns(descriptor.get(), CLONE_NEWNET) == 0
             ? Status()
             : make_system_error("enter", "a network namespace");
}

}  // namespace

StatusOr<std::unique_ptr<NetworkCut>> NetworkCut::create(const std::string& inner_namespace,
                                                         const std::string& router_namespace) {
  std::error_code error;
  if (inner_namespace.empty() || router_namespace.empty() ||
      std::filesystem::equivalent(router_namespace, kOwnNamespacePath, error)) {
    return make_error(StatusCode::kInvalidArgument,
                      "a network cut needs two namespaces, and the router's must not be the "
                      "benchmark's own: coordinator_namespace=\"{}\" router_namespace=\"{}\"",
                      inner_namespace, router_namespace);
  }
  auto cut = std::make_unique<NetworkCut>();
  MINITX_ASSIGN_OR_RETURN(cut->inner_namespace_, open_file(inner_namespace, O_RDONLY));
  MINITX_ASSIGN_OR_RETURN(const FileDescriptor own, open_file(kOwnNamespacePath, O_RDONLY));
  MINITX_ASSIGN_OR_RETURN(const FileDescriptor router, open_file(router_namespace, O_RDONLY));
  MINITX_RETURN_IF_ERROR(enter_namespace(router));
  StatusOr<FileDescriptor> forwarding_switch = open_file(kForwardingPath, O_WRONLY);
  MINITX_RETURN_IF_ERROR(enter_namespace(own));
  MINITX_ASSIGN_OR_RETURN(cut->forwarding_switch_, std::move(forwarding_switch));
  MINITX_RETURN_IF_ERROR(cut->set_forwarding(true));
  return cut;
}

Status NetworkCut::enter_inner_namespace() const { return enter_namespace(inner_namespace_); }

Status NetworkCut::set_forwarding(bool is_enabled) const {
  return pwrite(forwarding_switch_.get(), is_enabled ? "1" : "0", 1, 0) == 1
             ? Status()
             : make_system_error("write", kForwardingPath);
}

}  // namespace minitx::bench
