// What the TLS connections of one network share: credentials, a ticket and the handshake threads.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "runtime/credentials.h"
#include "runtime/tls_stream.h"
#include "runtime/worker_pool.h"

namespace minitx {

class CredentialObserver {
 public:
  virtual ~CredentialObserver() = default;
  // Must not add or remove an observer.
  virtual void handle_new_credentials() = 0;
};

class TlsContext {
 public:
  // Gets the error if the credential file has changed and cannot be loaded.
  using ReloadCallback = absl::AnyInvocable<void(const Status&)>;

  // Loads the file of `credential`, and again whenever it changes.
  static StatusOr<std::unique_ptr<TlsContext>> create(EventLoop& loop, std::string directory,
                                                      Credential credential,
                                                      bool is_resumption_enabled);

  Credential get_credential() const { return credential_; }
  const CredentialSet& get_credentials() const { return configurations_.back().credentials; }
  // `callback` runs after a change of the file, before the observers.
  void set_reload_callback(ReloadCallback callback) { on_reload_ = std::move(callback); }
  void add_observer(CredentialObserver& observer) { observers_.insert(&observer); }
  void remove_observer(CredentialObserver& observer);

  std::shared_ptr<TlsStream> create_stream(bool is_accepted) const;
  // Its contents last until the next record is decrypted.
  TlsStream::RecordBuffer get_record_buffer() {
    return TlsStream::RecordBuffer(record_buffer_.get(), TlsStream::RecordBuffer::extent);
  }
  // Runs `step` on a worker thread, so that a server's handshakes do not delay its messages.
  void start_handshake_step(absl::AnyInvocable<Status()> step, OperationGroup::Callback callback,
                            TaskPriority priority);

 private:
  struct Configuration {
    CredentialSet credentials;
    OpenSslPointer<SSL_CTX> ssl_context;
  };

  TlsContext(EventLoop& loop, std::string directory, Credential credential,
             bool is_resumption_enabled);
  static int store_ticket(SSL* ssl, SSL_SESSION* session);
  Status load_file();
  void poll_file();
  void notify_observers();

  const std::string directory_;
  const Credential credential_;
  const bool is_resumption_enabled_;
  // The last is current. The others remain, because a worker thread's handshake may use them.
  std::deque<Configuration> configurations_;
  std::string loaded_file_version_;
  std::string failed_file_version_;
  ReloadCallback on_reload_;
  absl::flat_hash_set<CredentialObserver*> observers_;
  absl::flat_hash_set<CredentialObserver*> unnotified_observers_;
  OpenSslPointer<SSL_SESSION> ticket_;  // The latest that any server has sent, or null.
  const std::unique_ptr<char[]> record_buffer_{new char[TlsStream::RecordBuffer::extent]};
  size_t burst_step_count_ = 0;
  Timer poll_timer_;
  Timer notification_timer_;
  Timer trim_timer_;
  WorkerPool handshake_pool_;
  OperationGroup handshake_steps_;
};

}  // namespace minitx
