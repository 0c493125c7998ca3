/* The C client. It wraps the C++ client, whose headers document the semantics.
 *
 * - Types are opaque. The caller releases each with its _destroy function, in any order; these
 *   accept NULL. Other pointer arguments must not be NULL unless stated.
 * - A function that can fail returns a code and takes `char** error`, which may be NULL. `*error`
 *   must be NULL or an earlier message. On failure the function frees that message and stores a new
 *   one, which the caller releases with minitx_free.
 * - Byte strings are a pointer and a length. Functions copy their arguments.
 * - Clients and sessions are thread-safe, apart from _destroy. Transactions are not.
 */
#pragma once

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct minitx_client_t minitx_client_t;
typedef struct minitx_session_t minitx_session_t;
typedef struct minitx_transaction_t minitx_transaction_t;
typedef struct minitx_result_t minitx_result_t;
typedef struct minitx_notice_t minitx_notice_t;

/* The values of minitx::StatusCode. */
typedef enum {
  MINITX_OK = 0,
  MINITX_INVALID_ARGUMENT = 1,
  MINITX_ABORTED = 2,
  MINITX_OUTCOME_UNKNOWN = 3,
  MINITX_ROLLBACK = 4,
  MINITX_TIMEOUT = 5,
  MINITX_UNAVAILABLE = 6,
  MINITX_NOT_FOUND = 7,
  MINITX_PERMISSION_DENIED = 8,
  MINITX_RESOURCE_EXHAUSTED = 9,
  MINITX_IO_ERROR = 10,
  MINITX_CORRUPTION = 11,
  MINITX_FAILED_PRECONDITION = 12,
  MINITX_DATA_LOSS = 13
} minitx_code_t;

enum { MINITX_ACK_DURABLE = 0, MINITX_ACK_EARLY = 1 };

void minitx_free(void* pointer);

/* Client */

minitx_code_t minitx_client_connect(const char* cluster_file, uint64_t timeout_us,
                                    minitx_client_t** client, char** error);
/* Closes the client and its sessions while other threads may still use them. Their blocked calls
 * fail with MINITX_OUTCOME_UNKNOWN, and later calls with MINITX_FAILED_PRECONDITION. */
void minitx_client_close(minitx_client_t* client);
/* Closes the client if necessary. */
void minitx_client_destroy(minitx_client_t* client);
minitx_code_t minitx_client_get_node_count(minitx_client_t* client, uint32_t* node_count,
                                           char** error);
minitx_code_t minitx_client_get_node_size(minitx_client_t* client, uint32_t node_id,
                                          uint64_t* size_bytes, char** error);
minitx_code_t minitx_client_get_failure_epoch(minitx_client_t* client, uint32_t* failure_epoch,
                                              char** error);

/* Transaction. Execution validates the items. `mask` is NULL or has `length` bytes. */

/* See minitx::AllocationReference. */
typedef struct {
  uint32_t allocate_index;
  uint32_t result_index;
  uint32_t data_offset;
  uint8_t width;
  uint64_t base;
  uint64_t scale;
} minitx_allocation_reference_t;

/* See minitx::ReadPointer. A whole 64-bit offset has mask UINT64_MAX and scale 1. */
typedef struct {
  uint32_t read_index;
  uint32_t data_offset;
  uint64_t mask;
  uint64_t base;
  uint64_t scale;
} minitx_read_pointer_t;

minitx_transaction_t* minitx_transaction_create(void);
void minitx_transaction_destroy(minitx_transaction_t* transaction);
void minitx_transaction_clear(minitx_transaction_t* transaction);
void minitx_transaction_compare(minitx_transaction_t* transaction, uint32_t node_id,
                                uint64_t offset, const void* expected, const void* mask,
                                size_t length);
void minitx_transaction_read(minitx_transaction_t* transaction, uint32_t node_id, uint64_t offset,
                             uint64_t length);
/* The result of a skipped item has length 0. */
void minitx_transaction_read_indirect(minitx_transaction_t* transaction, uint32_t node_id,
                                      const minitx_read_pointer_t* pointers, size_t pointer_count,
                                      uint64_t length);
void minitx_transaction_write(minitx_transaction_t* transaction, uint32_t node_id, uint64_t offset,
                              const void* data, const void* mask, size_t length);
void minitx_transaction_write_with_references(minitx_transaction_t* transaction, uint32_t node_id,
                                              uint64_t offset, const void* data, const void* mask,
                                              size_t length,
                                              const minitx_allocation_reference_t* references,
                                              size_t reference_count);
void minitx_transaction_add(minitx_transaction_t* transaction, uint32_t node_id, uint64_t offset,
                            int64_t delta);
void minitx_transaction_maximize(minitx_transaction_t* transaction, uint32_t node_id,
                                 uint64_t offset, uint64_t value);
void minitx_transaction_allocate(minitx_transaction_t* transaction, uint32_t node_id,
                                 uint64_t offset, uint64_t length, uint64_t count);

/* Result. Returned pointers live as long as the result. An `index` out of range gives NULL. */

void minitx_result_destroy(minitx_result_t* result);
minitx_code_t minitx_result_get_code(const minitx_result_t* result);
const char* minitx_result_get_message(const minitx_result_t* result);
uint64_t minitx_result_get_transaction_id(const minitx_result_t* result);
uint8_t minitx_result_is_committed(const minitx_result_t* result);
uint8_t minitx_result_is_durable(const minitx_result_t* result);
uint32_t minitx_result_get_attempt_count(const minitx_result_t* result);
const char* minitx_result_get_read(const minitx_result_t* result, size_t index, size_t* length);
const uint64_t* minitx_result_get_allocation(const minitx_result_t* result, size_t index,
                                             size_t* bit_count);
/* Returns the current bytes of the `index`th failed compare, and its index among the compares. */
const char* minitx_result_get_failed_compare(const minitx_result_t* result, size_t index,
                                             uint32_t* compare_index, size_t* length);
const uint32_t* minitx_result_get_failed_allocations(const minitx_result_t* result, size_t* count);

/* Rollback notice */

void minitx_notice_destroy(minitx_notice_t* notice);
uint32_t minitx_notice_get_failure_epoch(const minitx_notice_t* notice);
const uint64_t* minitx_notice_get_transaction_ids(const minitx_notice_t* notice, size_t* count);

/* Session. Callbacks run one at a time on the client's thread and must not make blocking calls.
 * Their pointer arguments, except `context`, are valid until they return. */

typedef void (*minitx_result_callback_t)(void* context, const minitx_result_t* result);
typedef void (*minitx_rollback_callback_t)(void* context, const minitx_notice_t* notice);
typedef void (*minitx_overdue_callback_t)(void* context, uint64_t transaction_id);

/* The callbacks may be NULL. */
minitx_code_t minitx_session_create(minitx_client_t* client, minitx_rollback_callback_t on_rollback,
                                    minitx_overdue_callback_t on_durability_overdue, void* context,
                                    minitx_session_t** session, char** error);
/* Like minitx_client_close. No callback of the session runs after it returns. */
void minitx_session_close(minitx_session_t* session);
void minitx_session_destroy(minitx_session_t* session);

/* These two always return a result, which holds the code and the message. */
minitx_result_t* minitx_session_execute(minitx_session_t* session,
                                        const minitx_transaction_t* transaction, int ack,
                                        uint64_t timeout_us);
minitx_result_t* minitx_session_get_outcome(minitx_session_t* session, uint64_t transaction_id,
                                            uint64_t timeout_us);
minitx_code_t minitx_session_wait_until_durable(minitx_session_t* session, uint64_t timeout_us,
                                                char** error);

/* After MINITX_OK, `callback` runs once, unless the session is closed first. `transaction_id` may
 * be NULL. */
minitx_code_t minitx_session_execute_async(minitx_session_t* session,
                                           const minitx_transaction_t* transaction, int ack,
                                           uint64_t timeout_us, minitx_result_callback_t callback,
                                           void* context, uint64_t* transaction_id, char** error);
minitx_code_t minitx_session_get_outcome_async(minitx_session_t* session, uint64_t transaction_id,
                                               uint64_t timeout_us,
                                               minitx_result_callback_t callback, void* context,
                                               char** error);
/* The callback's result has only a code and a message. */
minitx_code_t minitx_session_wait_until_durable_async(minitx_session_t* session,
                                                      uint64_t timeout_us,
                                                      minitx_result_callback_t callback,
                                                      void* context, char** error);

/* Returns NULL if the session has no unacknowledged notice. */
minitx_notice_t* minitx_session_get_rollback_notice(minitx_session_t* session);
minitx_code_t minitx_session_acknowledge_rollback(minitx_session_t* session, uint32_t failure_epoch,
                                                  char** error);

#ifdef __cplusplus
}
#endif
