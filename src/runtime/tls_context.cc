#include "runtime/tls_context.h"

#include <malloc.h>
#include <sched.h>
#include <sys/stat.h>

#include <algorithm>

#include "runtime/tls_configuration.h"

namespace minitx {
namespace {

constexpr int kMaxHandshakeThreadCount = 4;
// A burst of handshakes ends after this long without a step.
constexpr Duration kBurstGap = 500ms;
constexpr size_t kMinTrimmedBurstStepCount = 500;
constexpr Duration kFilePollInterval = 1s;
// The renewal of thousands of connections must not delay a heartbeat.
constexpr size_t kObserversPerNotification = 64;
constexpr Duration kNotificationInterval = 1ms;

// Returns a value that changes with the file's contents and permissions.
std::string get_file_version(const std::string& path) {
  struct stat attributes {};
  stat(path.c_str(), &attributes);
  return fmt::format("{} {} {}.{}", attributes.st_ino, attributes.st_size,
                     attributes.st_ctim.tv_sec, attributes.st_ctim.tv_nsec);
}

// Leaves the event loop a core of its own, or half of the only one.
size_t choose_handshake_thread_count() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof(cores), &cores);
  return std::clamp(CPU_COUNT(&cores) - 1, 1, kMaxHandshakeThreadCount);
}

}  // namespace

StatusOr<std::unique_ptr<TlsContext>> TlsContext::create(EventLoop& loop, std::string directory,
                                                         Credential credential,
                                                         bool is_resumption_enabled) {
  std::unique_ptr<TlsContext> context(
      new TlsContext(loop, std::move(directory), credential, is_resumption_enabled));
  MINITX_RETURN_IF_ERROR(context->load_file());
  context->poll_file();
  return context;
}

TlsContext::TlsContext(EventLoop& loop, std::string directory, Credential credential,
                       bool is_resumption_enabled)
    : directory_(std::move(directory)),
      credential_(credential),
      is_resumption_enabled_(is_resumption_enabled),
      poll_timer_(loop),
      notification_timer_(loop),
      trim_timer_(loop),
      handshake_pool_(choose_handshake_thread_count()),
      handshake_steps_(loop, handshake_pool_) {}

Status TlsContext::load_file() {
  std::string version = get_file_version(get_credential_path(directory_, credential_));
  MINITX_ASSIGN_OR_RETURN(CredentialSet credentials, load_credentials(directory_, credential_));
  loaded_file_version_ = std::move(version);
  if (!configurations_.empty() &&
      format_server_name(credentials) == format_server_name(get_credentials())) {
    return {};
  }
  Configuration& configuration =
      configurations_.emplace_back(Configuration{std::move(credentials)});
  configuration.ssl_context = create_ssl_context(configuration.credentials, is_resumption_enabled_);
  SSL_CTX* ssl_context = configuration.ssl_context.get();
  MINITX_CHECK_OPENSSL(SSL_CTX_set_app_data(ssl_context, this));
  if (is_resumption_enabled_) SSL_CTX_sess_set_new_cb(ssl_context, store_ticket);
  ticket_.reset();
  if (on_reload_) on_reload_({});
  unnotified_observers_ = observers_;
  notify_observers();
  return {};
}

void TlsContext::poll_file() {
  poll_timer_.start_after(kFilePollInterval, [this] { poll_file(); });
  const std::string version = get_file_version(get_credential_path(directory_, credential_));
  if (version == loaded_file_version_) return;
  // The old credentials stay in use, for example while the file is being copied.
  const Status status = load_file();
  if (!status.ok() && std::exchange(failed_file_version_, version) != version && on_reload_) {
    on_reload_(status);
  }
}

void TlsContext::notify_observers() {
  auto entry = unnotified_observers_.begin();
  for (size_t count = 0; entry != unnotified_observers_.end(); ++count) {
    if (count == kObserversPerNotification) {
      return notification_timer_.start_after(kNotificationInterval, [this] { notify_observers(); });
    }
    (*entry)->handle_new_credentials();
    unnotified_observers_.erase(entry++);
  }
}

void TlsContext::remove_observer(CredentialObserver& observer) {
  observers_.erase(&observer);
  unnotified_observers_.erase(&observer);
}

std::shared_ptr<TlsStream> TlsContext::create_stream(bool is_accepted) const {
  SSL_CTX* ssl_context = configurations_.back().ssl_context.get();
  return is_accepted ? std::make_shared<TlsStream>(ssl_context)
                     : std::make_shared<TlsStream>(ssl_context, ticket_.get(),
                                                   format_server_name(get_credentials()));
}

void TlsContext::start_handshake_step(absl::AnyInvocable<Status()> step,
                                      OperationGroup::Callback callback, TaskPriority priority) {
  handshake_steps_.start_operation(std::move(step), std::move(callback), priority);
  ++burst_step_count_;
  trim_timer_.start_after(kBurstGap, [this] {
    if (std::exchange(burst_step_count_, 0) < kMinTrimmedBurstStepCount) return;
    // Each concurrent handshake used about 40 KiB, which the allocator would keep.
    handshake_pool_.submit_task([] { malloc_trim(0); });
  });
}

int TlsContext::store_ticket(SSL* ssl, SSL_SESSION* session) {
  // OpenSSL invalidates `session` when its connection ends without a closing alert.
  auto* context = static_cast<TlsContext*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)));
  // A resumed connection presents the token of the ticket's generation, which must not be one that
  // the servers may have retired.
  const CredentialSet& set = context->get_credentials();
  if (find_generation(set, SSL_SESSION_get0_peer(session)) == &set.back()) {
    context->ticket_.reset(SSL_SESSION_dup(session));
  }
  return 0;
}

}  // namespace minitx
