#include "minitx/c_packed.h"

#include <algorithm>

#include "base/codec.h"
#include "client/c_handles.h"

namespace minitx {
namespace {

enum class Operation : uint8_t { kExecute, kWaitUntilDurable, kGetOutcome };

struct PackedReference : AllocationReference {
  MINITX_FIELDS(allocate_index, result_index, data_offset, width, base, scale)
};

struct PackedPointer : ReadPointer {
  MINITX_FIELDS(read_index, data_offset, mask, base, scale)
};

struct PackedFailedCompare {
  uint32_t index;
  ByteView actual;
  MINITX_FIELDS(index, actual)
};

struct Call : minitx_call_t {
  ClientSession& session;
  bool is_indirect;
  // Also owns the reads whose addresses are in the reply.
  std::shared_ptr<Future> future;
  Bytes reply_bytes;
};

template <typename... Values>
bool read_values(Decoder& decoder, Values&... values) {
  return (decoder.read(values) && ...);
}

bool is_large(ByteView data) { return data.size() >= MINITX_MIN_INDIRECT_LENGTH; }

bool read_data(Decoder& decoder, bool is_indirect, ByteView& data) {
  uint32_t length = 0;
  if (!is_indirect || !Decoder(decoder).read(length) || length < MINITX_MIN_INDIRECT_LENGTH) {
    return decoder.read(data);
  }
  uint64_t address = 0;
  if (!read_values(decoder, length, address)) return false;
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the caller has packed a pointer.
  data = {reinterpret_cast<const char*>(address), length};
  return true;
}

// Returns false if the item is malformed.
bool read_item(Decoder& decoder, bool is_indirect, Minitransaction& transaction) {
  ItemKind kind{};
  NodeId node_id = 0;
  uint64_t offset = 0;
  if (!read_values(decoder, kind, node_id, offset)) return false;
  if (kind == ItemKind::kCompare || kind == ItemKind::kWrite) {
    ByteView data;
    ByteView mask;
    if (!read_data(decoder, is_indirect, data) || !decoder.read(mask)) return false;
    std::vector<PackedReference> references;
    if (kind == ItemKind::kCompare) {
      transaction.compare(node_id, offset, data, mask);
    } else if (decoder.read(references)) {
      transaction.write(node_id, offset, data, mask,
                        std::vector<AllocationReference>(references.begin(), references.end()));
    } else {
      return false;
    }
    return true;
  }
  uint64_t operand = 0;
  uint64_t count = 0;
  std::vector<PackedPointer> pointers;
  if (!decoder.read(operand)) return false;
  if (kind == ItemKind::kRead) {
    transaction.read(node_id, offset, operand);
  } else if (kind == ItemKind::kAdd) {
    transaction.add(node_id, offset, static_cast<int64_t>(operand));
  } else if (kind == ItemKind::kMaximize) {
    transaction.maximize(node_id, offset, operand);
  } else if (kind == ItemKind::kAllocate && decoder.read(count)) {
    transaction.allocate(node_id, offset, operand, count);
  } else if (kind == ItemKind::kIndirectRead && offset == 0 && decoder.read(pointers)) {
    transaction.read_indirect(node_id, std::vector<ReadPointer>(pointers.begin(), pointers.end()),
                              operand);
  } else {
    return false;
  }
  return true;
}

// An ExecuteRequest in the result refers to `transaction`.
std::optional<ClientSession::Request> read_request(Decoder& decoder, bool is_indirect,
                                                   Minitransaction& transaction) {
  Operation operation{};
  uint64_t timeout_us = 0;
  if (!read_values(decoder, operation, timeout_us)) return std::nullopt;
  const Duration timeout = convert_timeout(timeout_us);
  if (operation == Operation::kWaitUntilDurable) {
    return {{ClientSession::DurabilityRequest{}, timeout}};
  }
  if (TransactionId id = 0; operation == Operation::kGetOutcome && decoder.read(id)) {
    return {{ClientSession::OutcomeRequest{id}, timeout}};
  }
  uint8_t ack = 0;
  if (operation != Operation::kExecute || !decoder.read(ack)) return std::nullopt;
  const StatusOr<Acknowledgment> acknowledgment = convert_acknowledgment(ack);
  if (!acknowledgment.ok()) return std::nullopt;
  while (!decoder.get_remainder().empty()) {
    if (!read_item(decoder, is_indirect, transaction)) return std::nullopt;
  }
  return {{ClientSession::ExecuteRequest{transaction, *acknowledgment}, timeout}};
}

Bytes encode_reads_by_address(const std::vector<Bytes>& reads) {
  Bytes output = encode(static_cast<uint32_t>(reads.size()));
  for (const Bytes& read : reads) {
    const uint64_t address = reinterpret_cast<uintptr_t>(read.data());
    output += is_large(read) ? encode(static_cast<uint32_t>(read.size()), address) : encode(read);
  }
  return output;
}

Bytes encode_reply(const TransactionResult& result, bool is_indirect) {
  const auto encode_with = [&](const auto&... values) {
    return encode(result.status.code(), result.transaction_id, result.committed, result.durable,
                  result.attempt_count, values...);
  };
  if (!result.status.ok()) return encode_with(result.status.message());
  if (is_indirect && std::any_of(result.reads.begin(), result.reads.end(), is_large)) {
    return encode_with() + encode_reads_by_address(result.reads) + encode(result.allocations);
  }
  if (result.committed) return encode_with(result.reads, result.allocations);
  std::vector<PackedFailedCompare> failed_compares;
  failed_compares.reserve(result.failed_compares.size());
  for (const FailedCompare& failed : result.failed_compares) {
    failed_compares.push_back({failed.index, failed.actual});
  }
  return encode_with(failed_compares, result.failed_allocations);
}

void set_reply(Call& call, const TransactionResult& result) {
  call.reply_bytes = encode_reply(result, call.is_indirect);
  if (result.status.code() == StatusCode::kRollback) {
    call.reply_bytes +=
        encode(call.future->notice.failure_epoch, call.future->notice.transaction_ids);
  }
  call.reply = call.reply_bytes.data();
  call.reply_length = call.reply_bytes.size();
  if (!call.is_indirect) call.future.reset();
}

Call* start_call(ClientSession& session, ByteView request, bool is_indirect, uint64_t wait_us) {
  auto* call = new Call{{}, session, is_indirect};
  Decoder decoder(request);
  Minitransaction transaction;
  const auto decoded_request = read_request(decoder, is_indirect, transaction);
  if (!decoded_request || !decoder.get_remainder().empty()) {
    set_reply(*call, {make_error(StatusCode::kInvalidArgument,
                                 "malformed packed request: offset={} request_length={}",
                                 request.size() - decoder.get_remainder().size(), request.size())});
    return call;
  }
  auto started = session.start_future(*decoded_request, convert_timeout(wait_us));
  call->future = std::move(started.future);
  if (started.is_done) set_reply(*call, call->future->result);
  return call;
}

}  // namespace
}  // namespace minitx

using minitx::Call;

minitx_call_t* minitx_call_start(minitx_session_t* session, const char* request,
                                 size_t request_length, uint64_t wait_us) {
  return minitx::start_call(session->session, {request, request_length}, false, wait_us);
}

minitx_call_t* minitx_call_start_indirect(minitx_session_t* session, const char* request,
                                          size_t request_length, uint64_t wait_us) {
  return minitx::start_call(session->session, {request, request_length}, true, wait_us);
}

void minitx_call_wait(minitx_call_t* handle, uint64_t wait_us) {
  Call& call = *static_cast<Call*>(handle);
  if (call.reply == nullptr &&
      call.session.wait_for_future(*call.future, minitx::convert_timeout(wait_us))) {
    set_reply(call, call.future->result);
  }
}

void minitx_call_destroy(minitx_call_t* call) { delete static_cast<Call*>(call); }
