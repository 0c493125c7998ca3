// The client and session functions of minitx/c.h.
#include <cstdlib>
#include <cstring>

#include "client/c_handles.h"

using minitx::ClientSession;
using minitx::convert_acknowledgment;
using minitx::convert_timeout;
using minitx::Status;
using minitx::StatusOr;

namespace {

static_assert(MINITX_DATA_LOSS == static_cast<int>(minitx::StatusCode::kDataLoss));

minitx_code_t report_status(const Status& status, char** error) {
  if (!status.ok() && error != nullptr) {
    std::free(*error);
    *error = strdup(status.message().c_str());
  }
  return static_cast<minitx_code_t>(status.code());
}

template <typename T>
minitx_code_t report_value(const StatusOr<T>& value, T* output, char** error) {
  if (value.ok() && output != nullptr) *output = *value;
  return report_status(value.status(), error);
}

minitx_code_t start_request(minitx_session_t* session, const ClientSession::Request& request,
                            minitx_result_callback_t callback, void* context,
                            uint64_t* transaction_id, char** error) {
  auto forward_result = [callback, context](minitx::TransactionResult result) {
    const minitx_result_t handle{std::move(result)};
    if (callback != nullptr) callback(context, &handle);
  };
  return report_value(session->session.start_with_callback(request, forward_result), transaction_id,
                      error);
}

}  // namespace

void minitx_free(void* pointer) { std::free(pointer); }

minitx_code_t minitx_client_connect(const char* cluster_file, uint64_t timeout_us,
                                    minitx_client_t** client, char** error) {
  auto connected =
      minitx::SharedClient::connect(cluster_file, {.connect_timeout = convert_timeout(timeout_us)});
  *client = connected.ok() ? new minitx_client_t{*connected} : nullptr;
  return report_status(connected.status(), error);
}

void minitx_client_close(minitx_client_t* client) { client->client->close(); }

void minitx_client_destroy(minitx_client_t* client) {
  if (client != nullptr) minitx_client_close(client);
  delete client;
}

minitx_code_t minitx_client_get_node_count(minitx_client_t* client, uint32_t* node_count,
                                           char** error) {
  return report_value(client->client->get_node_count(), node_count, error);
}

minitx_code_t minitx_client_get_node_size(minitx_client_t* client, uint32_t node_id,
                                          uint64_t* size_bytes, char** error) {
  return report_value(client->client->get_node_size(node_id), size_bytes, error);
}

minitx_code_t minitx_client_get_failure_epoch(minitx_client_t* client, uint32_t* failure_epoch,
                                              char** error) {
  return report_value(client->client->get_failure_epoch(), failure_epoch, error);
}

minitx_code_t minitx_session_create(minitx_client_t* client, minitx_rollback_callback_t on_rollback,
                                    minitx_overdue_callback_t on_durability_overdue, void* context,
                                    minitx_session_t** session, char** error) {
  minitx::SessionOptions options;
  if (on_rollback != nullptr) {
    options.on_rollback = [on_rollback, context](const minitx::RollbackNotice& notice) {
      const minitx_notice_t handle{notice};
      on_rollback(context, &handle);
    };
  }
  if (on_durability_overdue != nullptr) {
    options.on_durability_overdue = std::bind_front(on_durability_overdue, context);
  }
  const Status status = client->client->lock().status();
  *session = status.ok() ? new minitx_session_t{{client->client, std::move(options)}} : nullptr;
  return report_status(status, error);
}

void minitx_session_close(minitx_session_t* session) { session->session.close(); }

void minitx_session_destroy(minitx_session_t* session) { delete session; }

minitx_result_t* minitx_session_execute(minitx_session_t* session,
                                        const minitx_transaction_t* transaction, int ack,
                                        uint64_t timeout_us) {
  const auto acknowledgment = convert_acknowledgment(ack);
  if (!acknowledgment.ok()) return new minitx_result_t{{acknowledgment.status()}};
  return new minitx_result_t{session->session.execute(
      transaction->transaction, {*acknowledgment, convert_timeout(timeout_us)})};
}

minitx_result_t* minitx_session_get_outcome(minitx_session_t* session, uint64_t transaction_id,
                                            uint64_t timeout_us) {
  return new minitx_result_t{
      session->session.get_outcome(transaction_id, convert_timeout(timeout_us))};
}

minitx_code_t minitx_session_wait_until_durable(minitx_session_t* session, uint64_t timeout_us,
                                                char** error) {
  return report_status(session->session.wait_until_durable(convert_timeout(timeout_us)), error);
}

minitx_code_t minitx_session_execute_async(minitx_session_t* session,
                                           const minitx_transaction_t* transaction, int ack,
                                           uint64_t timeout_us, minitx_result_callback_t callback,
                                           void* context, uint64_t* transaction_id, char** error) {
  const auto acknowledgment = convert_acknowledgment(ack);
  if (!acknowledgment.ok()) return report_status(acknowledgment.status(), error);
  const ClientSession::ExecuteRequest request{transaction->transaction, *acknowledgment};
  return start_request(session, {request, convert_timeout(timeout_us)}, callback, context,
                       transaction_id, error);
}

minitx_code_t minitx_session_get_outcome_async(minitx_session_t* session, uint64_t transaction_id,
                                               uint64_t timeout_us,
                                               minitx_result_callback_t callback, void* context,
                                               char** error) {
  return start_request(session,
                       {ClientSession::OutcomeRequest{transaction_id}, convert_timeout(timeout_us)},
                       callback, context, nullptr, error);
}

minitx_code_t minitx_session_wait_until_durable_async(minitx_session_t* session,
                                                      uint64_t timeout_us,
                                                      minitx_result_callback_t callback,
                                                      void* context, char** error) {
  return start_request(session, {ClientSession::DurabilityRequest{}, convert_timeout(timeout_us)},
                       callback, context, nullptr, error);
}

minitx_notice_t* minitx_session_get_rollback_notice(minitx_session_t* session) {
  std::optional<minitx::RollbackNotice> notice = session->session.get_rollback_notice();
  return notice ? new minitx_notice_t{*std::move(notice)} : nullptr;
}

minitx_code_t minitx_session_acknowledge_rollback(minitx_session_t* session, uint32_t failure_epoch,
                                                  char** error) {
  return report_status(session->session.acknowledge_rollback(failure_epoch), error);
}
