# TOOL3: a second restore kept the cluster id, and an old client read older bytes

Found by an independent model-run test of the operator's tools. A client wrote durably to a restored cluster and was
paused. The operator emptied the directories and restored again with the same `cluster.toml`. The client then read the
backup's bytes without an error.

## Cause

The cluster id comes from `init`, and nothing told the two restores apart.

## Fix

The restore marker of OP9 has a random nonce. A client that knows one marker of its cluster refuses failure entries with
another. Every server sends those entries first, so none of that client's requests is sent.

A record beside `cluster.toml` was rejected: it is lost together with the disks. If a manager loses its state during the
first start of a restored cluster, one history can get two markers, which at first [ended its clients](LIB3.md). A cluster that an earlier release restored has no marker, so its clients are not protected.

## Cost

None in normal operation.

## Test

`test_client_is_refused_after_a_second_restore_with_the_same_cluster_file` in `tests/integration/test_mixed_restore.py`.
