/* Increments the 64-bit counter at offset 0 of node 0, and prints its previous value.
 *
 * Usage: counter CLUSTER_FILE */
#include <inttypes.h>
#include <minitx/c.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { kTimeoutUs = 10 * 1000 * 1000 };

static int increment_counter(minitx_session_t* session) {
  minitx_transaction_t* transaction = minitx_transaction_create();
  minitx_transaction_read(transaction, 0, 0, sizeof(uint64_t));
  minitx_transaction_add(transaction, 0, 0, 1);
  minitx_result_t* result =
      minitx_session_execute(session, transaction, MINITX_ACK_DURABLE, kTimeoutUs);

  const int has_committed = minitx_result_is_committed(result);
  if (has_committed) {
    size_t length = 0;
    uint64_t value = 0;
    memcpy(&value, minitx_result_get_read(result, 0, &length), sizeof(value));
    printf("%" PRIu64 "\n", value);
  } else {
    fprintf(stderr, "%s\n", minitx_result_get_message(result));
  }
  minitx_result_destroy(result);
  minitx_transaction_destroy(transaction);
  return has_committed ? EXIT_SUCCESS : EXIT_FAILURE;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 2) {
    fprintf(stderr, "usage: counter CLUSTER_FILE\n");
    return EXIT_FAILURE;
  }
  minitx_client_t* client = NULL;
  minitx_session_t* session = NULL;
  char* error = NULL;
  int exit_code = EXIT_FAILURE;
  if (minitx_client_connect(arguments[1], kTimeoutUs, &client, &error) == MINITX_OK &&
      minitx_session_create(client, NULL, NULL, NULL, &session, &error) == MINITX_OK) {
    exit_code = increment_counter(session);
  } else {
    fprintf(stderr, "%s\n", error);
  }
  minitx_free(error);
  minitx_session_destroy(session);
  minitx_client_destroy(client);
  return exit_code;
}
