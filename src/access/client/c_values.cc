// The transaction, result and notice functions of minitx/c.h.
#include "client/c_handles.h"

namespace {

minitx::ByteView view_bytes(const void* data, size_t length) {
  return {static_cast<const char*>(data), data == nullptr ? 0 : length};
}

template <typename Sequence>
const auto* expose_sequence(const Sequence& sequence, size_t* length) {
  *length = sequence.size();
  return sequence.data();
}

template <typename Sequence>
const typename Sequence::value_type* expose_element(const std::vector<Sequence>& sequences,
                                                    size_t index, size_t* length) {
  *length = 0;
  return index < sequences.size() ? expose_sequence(sequences[index], length) : nullptr;
}

}  // namespace

minitx_transaction_t* minitx_transaction_create() { return new minitx_transaction_t; }

void minitx_transaction_destroy(minitx_transaction_t* transaction) { delete transaction; }

void minitx_transaction_clear(minitx_transaction_t* transaction) {
  transaction->transaction.clear();
}

void minitx_transaction_compare(minitx_transaction_t* transaction, uint32_t node_id,
                                uint64_t offset, const void* expected, const void* mask,
                                size_t length) {
  transaction->transaction.compare(node_id, offset, view_bytes(expected, length),
                                   view_bytes(mask, length));
}

void minitx_transaction_read(minitx_transaction_t* transaction, uint32_t node_id, uint64_t offset,
                             uint64_t length) {
  transaction->transaction.read(node_id, offset, length);
}

void minitx_transaction_read_indirect(minitx_transaction_t* transaction, uint32_t node_id,
                                      const minitx_read_pointer_t* pointers, size_t pointer_count,
                                      uint64_t length) {
  std::vector<minitx::ReadPointer> converted_pointers;
  converted_pointers.reserve(pointer_count);
  for (const auto& pointer : std::span(pointers, pointer_count)) {
    converted_pointers.push_back(
        {pointer.read_index, pointer.data_offset, pointer.mask, pointer.base, pointer.scale});
  }
  transaction->transaction.read_indirect(node_id, converted_pointers, length);
}

void minitx_transaction_write(minitx_transaction_t* transaction, uint32_t node_id, uint64_t offset,
                              const void* data, const void* mask, size_t length) {
  minitx_transaction_write_with_references(transaction, node_id, offset, data, mask, length,
                                           nullptr, 0);
}

void minitx_transaction_write_with_references(minitx_transaction_t* transaction, uint32_t node_id,
                                              uint64_t offset, const void* data, const void* mask,
                                              size_t length,
                                              const minitx_allocation_reference_t* references,
                                              size_t reference_count) {
  std::vector<minitx::AllocationReference> converted_references;
  converted_references.reserve(reference_count);
  for (const auto& reference : std::span(references, reference_count)) {
    converted_references.push_back({reference.allocate_index, reference.result_index,
                                    reference.data_offset, reference.width, reference.base,
                                    reference.scale});
  }
  transaction->transaction.write(node_id, offset, view_bytes(data, length),
                                 view_bytes(mask, length), converted_references);
}

void minitx_transaction_add(minitx_transaction_t* transaction, uint32_t node_id, uint64_t offset,
                            int64_t delta) {
  transaction->transaction.add(node_id, offset, delta);
}

void minitx_transaction_maximize(minitx_transaction_t* transaction, uint32_t node_id,
                                 uint64_t offset, uint64_t value) {
  transaction->transaction.maximize(node_id, offset, value);
}

void minitx_transaction_allocate(minitx_transaction_t* transaction, uint32_t node_id,
                                 uint64_t offset, uint64_t length, uint64_t count) {
  transaction->transaction.allocate(node_id, offset, length, count);
}

void minitx_result_destroy(minitx_result_t* result) { delete result; }

minitx_code_t minitx_result_get_code(const minitx_result_t* result) {
  return static_cast<minitx_code_t>(result->result.status.code());
}

const char* minitx_result_get_message(const minitx_result_t* result) {
  return result->result.status.message().c_str();
}

uint64_t minitx_result_get_transaction_id(const minitx_result_t* result) {
  return result->result.transaction_id;
}

uint8_t minitx_result_is_committed(const minitx_result_t* result) {
  return result->result.committed;
}

uint8_t minitx_result_is_durable(const minitx_result_t* result) { return result->result.durable; }

uint32_t minitx_result_get_attempt_count(const minitx_result_t* result) {
  return result->result.attempt_count;
}

const char* minitx_result_get_read(const minitx_result_t* result, size_t index, size_t* length) {
  return expose_element(result->result.reads, index, length);
}

const uint64_t* minitx_result_get_allocation(const minitx_result_t* result, size_t index,
                                             size_t* bit_count) {
  return expose_element(result->result.allocations, index, bit_count);
}

const char* minitx_result_get_failed_compare(const minitx_result_t* result, size_t index,
                                             uint32_t* compare_index, size_t* length) {
  *length = 0;
  if (index >= result->result.failed_compares.size()) return nullptr;
  const minitx::FailedCompare& failed_compare = result->result.failed_compares[index];
  *compare_index = failed_compare.index;
  return expose_sequence(failed_compare.actual, length);
}

const uint32_t* minitx_result_get_failed_allocations(const minitx_result_t* result, size_t* count) {
  return expose_sequence(result->result.failed_allocations, count);
}

void minitx_notice_destroy(minitx_notice_t* notice) { delete notice; }

uint32_t minitx_notice_get_failure_epoch(const minitx_notice_t* notice) {
  return notice->notice.failure_epoch;
}

const uint64_t* minitx_notice_get_transaction_ids(const minitx_notice_t* notice, size_t* count) {
  return expose_sequence(notice->notice.transaction_ids, count);
}
