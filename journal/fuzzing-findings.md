# Fuzzing and sanitizer findings

## Design

Random bytes stop at the first length field, token or checksum. The fuzzers therefore run a valid scenario on the
simulated cluster and edit its messages, records or file blocks through `MINITX_FIELDS`, with the checksum function
replaced at link time. The price is speed: each message run starts a cluster.

| Tried | Result |
|---|---|
| libFuzzer's default entropic schedule | 54% of the time in `UpdateFeatureFrequency`. Without it, and with 2-frame allocation stacks, `client_message` went from 10 to 46 runs/s. |
| One edit per message | 9,000 runs missed the second defect below. An edit can now repeat over 32 messages of its type. |
| Unity builds, to cut compile time | Rejected: file-local names collide, and only this build would notice. |
| Precompiled headers | On four files, 27 to 21 CPU-seconds for g++ and 34 to 29 for ASan. Not adopted: the total was within its budget. |
| ASan at `-O0` | 34 to 19 CPU-seconds on those files. Not adopted: the fuzzers share the tree, and need speed. |
| One tree for the fuzzers and the ASan tests | Chosen. Edge counters without comparison tracing keep the tests fast. |

## Defects

The first two defects came from reading the code for the fuzzers' liveness check.

| Defect | Cause | Fix | Why earlier tests missed it |
|---|---|---|---|
| A client could depose a primary, or make its failure log diverge for good. | S9 made a node merge entries from any connection, and anyone can compute the chain hash. | Messages from a client credential wait until the manager or a peer supplies the entries. | Every simulated connection had the cluster credential, and every client followed the protocol. |
| One decision with a false point blocked every reader of its ranges. Inputs that raise the LSN in every message of a type made `client_message` fail. | The commit depended on an LSN that the other node never reached, and that node closed the link on each `Watch`. | A client's point may be at most 2^18 records beyond the known persisted LSN, and the other node fills such a gap with empty records. | The same. |
| Growing an image could stop the replica: `mremap failed: errno=14`. | `mremap` needs one kernel mapping, and the parts that `madvise` had split did not always merge again. | Each mapping moves separately. | The existing test passed in the release build, and failed in all three runs under ASan. |

A client could also grow a connection's set of forced aborts without limit, with revocations of sequences that it never
sent. The set is now bounded.

Known and left: a false vote LSN in a decision can keep an outcome from being dropped.

## Executions

One core per fuzzer, on a saturated machine, summed over the versions of the harness. These runs are short.

| Fuzzer | Executions | Edges covered |
|---|---|---|
| `client_message` | 14,536 | 16,874 |
| `reply` | 10,416 | 15,376 |
| `server_message` | 3,328 | 18,847 |
| `node_state` | 14,426 | 4,171 |
| `data_directory` | 59,279 | 2,265 |
| `catalog` | 35,318 | 1,021 |
| `frame_reader` | 481,192 | Not recorded |

## Longer runs

Runs of 50 to 150 s found three more defects. No earlier test edited these fields.

| Fuzzer | Defect | Fix |
|---|---|---|
| `node_state` | Replay trusted the prepare inside a vote record, and a huge participant id made the new primary allocate 16 GB. | Replay applies the checks of an arriving prepare. 450,000 further executions were clean. |
| `catalog` | A floating-point number in `backup.json` was converted to an integer out of range. | Only unsigned integers are accepted. |
| `reply` | A membership with a node without replicas made a client divide by zero. | The client treats it as malformed. |

After these fixes the test suite's 10 s run had a fixed seed for a while. That was less strict: a fresh checkout starts with
an empty corpus, so every run repeated nearly the same inputs. The seed is random again, and a failure prints it.

Later runs on one low-priority core each found nothing: 300 s per fuzzer at release 0.1.0 and again during 0.2.0, and
1,200 s for the three message fuzzers. Those three make only 15 to 50 executions per second, so 300 s is a shallow
search for them. `link` reports a relay that drops credits within 20 s.
