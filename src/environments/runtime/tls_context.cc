#include "runtime/tls_context.h"

#include <malloc.h>
#include <sched.h>

#include <algorithm>

#include "runtime/tls_configuration.h"

namespace minitx {
namespace {

constexpr int kMaxHandshakeThreadCount = 4;
// A burst of handshakes ends after this long without a step.
constexpr Duration kBurstGap = 500ms;
constexpr size_t kMinTrimmedBurstStepCount = 500;

// Leaves the event loop a core of its own, or half of the only one.
size_t choose_handshake_thread_count() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof(cores), &cores);
  return std::clamp(CPU_COUNT(&cores) - 1, 1, kMaxHandshakeThreadCount);
}

}  // namespace

TlsContext::TlsContext(EventLoop& loop, Credentials credentials, bool is_resumption_enabled)
    : credentials_(std::move(credentials)),
      ssl_context_(create_ssl_context(credentials_, is_resumption_enabled)),
      trim_timer_(loop),
      handshake_pool_(choose_handshake_thread_count()),
      handshake_steps_(loop, handshake_pool_) {
  MINITX_CHECK_OPENSSL(SSL_CTX_set_app_data(ssl_context_.get(), this));
  if (is_resumption_enabled) SSL_CTX_sess_set_new_cb(ssl_context_.get(), store_ticket);
}

ByteView TlsContext::get_token() const {
  return credentials_.cluster_token.empty() ? credentials_.client_token
                                            : credentials_.cluster_token;
}

std::optional<Credential> TlsContext::check_token(ByteView token) const {
  if (is_same_token(token, credentials_.cluster_token)) return Credential::kCluster;
  if (is_same_token(token, credentials_.client_token)) return Credential::kClient;
  return std::nullopt;
}

std::shared_ptr<TlsStream> TlsContext::create_stream(bool is_accepted) const {
  return is_accepted ? std::make_shared<TlsStream>(ssl_context_.get())
                     : std::make_shared<TlsStream>(ssl_context_.get(), ticket_.get());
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
  context->ticket_.reset(SSL_SESSION_dup(session));
  return 0;
}

}  // namespace minitx
