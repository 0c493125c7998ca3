/* Session requests for language bindings, where each foreign call is expensive and a wait must be
 * interruptible. A request and its reply are one byte string each.
 *
 * Integers are little-endian and unaligned. `bytes` is a u32 length and the bytes; `T[]` is a u32
 * count and the elements.
 *
 *   request    u8 operation, u64 timeout_us, and by operation:
 *                0 execute: u8 ack, then items up to the end
 *                1 wait until durable: nothing
 *                2 get outcome: u64 transaction_id
 *   item       u8 kind, u32 node_id, u64 offset, and by kind:
 *                0 compare: bytes expected, bytes mask
 *                1 read: u64 length
 *                2 write: bytes data, bytes mask, reference[]
 *                3 add: i64 delta
 *                4 maximize: u64 value
 *                5 allocate: u64 length, u64 count
 *                6 indirect read, whose offset is 0: u64 length, pointer[]
 *   pointer    u32 read_index, u32 data_offset, u64 mask, u64 base, u64 scale
 *   reference  u32 allocate_index, u32 result_index, u32 data_offset, u8 width, u64 base, u64 scale
 *   reply      u8 code, u64 transaction_id, u8 committed, u8 durable, u32 attempt_count, and then
 *                if code is MINITX_ROLLBACK: bytes message, u32 failure_epoch, u64[] ids
 *                else if code is not 0: bytes message
 *                else if committed: bytes[] reads, u64[][] allocations
 *                else: (u32 index, bytes actual)[] failed_compares, u32[] failed_allocations
 */
#pragma once

#include "minitx/c.h"

#ifdef __cplusplus
extern "C" {
#endif

#define MINITX_MIN_INDIRECT_LENGTH 32768

/* Only the library creates one. It must not outlive its session. */
typedef struct {
  const char* reply; /* NULL while the request is in flight. */
  size_t reply_length;
} minitx_call_t;

/* Starts the request and waits for its reply for up to `wait_us`. */
minitx_call_t* minitx_call_start(minitx_session_t* session, const char* request,
                                 size_t request_length, uint64_t wait_us);
/* Like minitx_call_start, without copying large items into the request and the reply. There, each
 * `expected`, `data` or element of `reads` of at least MINITX_MIN_INDIRECT_LENGTH bytes is a u32
 * length and a u64 address. The request's addresses must be valid until this function returns; the
 * reply's are valid until minitx_call_destroy. */
minitx_call_t* minitx_call_start_indirect(minitx_session_t* session, const char* request,
                                          size_t request_length, uint64_t wait_us);
void minitx_call_wait(minitx_call_t* call, uint64_t wait_us);
/* Does not cancel a request in flight. */
void minitx_call_destroy(minitx_call_t* call);

#ifdef __cplusplus
}
#endif
