# CL16: a path with `LINK/..` named another cluster, and `connect` could abort the process

Found by an independent model-run test of the client libraries and commands. A write through
`LINK/../cluster/cluster.toml` went to the cluster beside the link. A relative path from a removed working directory
gave SIGABRT.

## Cause

The path was shortened as text, and `std::filesystem::absolute` threw through the C interface.

## Fix

One function makes a path absolute. It resolves a symbolic link before a `..`, keeps every other link, and does not
throw. Relative paths inside `cluster.toml` are still joined as text, because a change there would move existing data
directories.

## Cost

None.

## Test

`tests/integration/test_cluster_path.py`.
