# Starting and stopping processes

`minitx up` must start 600 replicas in seconds, beside other clusters that start at the same moment,
and `minitx down` must never signal a process that merely inherited a pid.

## Finding a running process

| Option | Result |
|---|---|
| A pid file | Not built: it is stale after a crash, and checking `/proc` before the signal still races. |
| Ask the process for its pid | Not built: a paused or loading process does not answer. |
| A POSIX record lock on `<data_directory>.lock` | Chosen. `F_GETLK` names the holder, and the kernel drops the lock at exit. `down` opens a pidfd, checks the holder again, and signals through the pidfd. |

The lock is beside the directory because operators and tests delete and swap data directories. A
process that was just killed holds its lock a moment longer, so `up` looks again on every poll.

## Ports

Binding port 0 gives an ephemeral port, which an outgoing connection can take while a replica is
down. Testing a port and closing it races with other `up` commands. So `up` binds each candidate
without `SO_REUSEADDR`, which fails if anything has it, and then sets the option, which lets its own
child listen there while other `up` commands still fail. A stopped cluster's ports are not reserved;
a random starting point only makes a collision unlikely, and `up` then quotes the bind error.

## Formatting

Formatting automatically on an empty directory would turn a lost disk into an intact, all-zero one
(S14). It is a separate, explicit step, and skips nodes that have an entry in the manager's failure
log. With the manager down that safeguard is off, because the first hosts start before it.

## Measurements

200 nodes of 3 replicas on a 32-core VM that was running other builds and tests.

| Command | Load average 23 | Load average 70 to 100 |
|---|---|---|
| `up --nodes 200` | 3.2 s | 4.0, 8.5, 10.9, 12.1 s |
| `up` of the stopped cluster | 1.2 s | 1.4 s |
| `down` | 0.24 s | 0.21, 0.22 s |
| `status` | 0.06 s | 0.04 to 0.06 s; 0.13 s without a manager |

An idle replica used 0.19% of a core and 2.2 MB of private memory, and the manager 3.6% of a core.

## Mistakes

- The tools first copied data directories from the manager's membership. Those paths are absolute,
  so after moving a cluster's directory, `add-nodes` would have rewritten `cluster.toml` with the old
  location. For an address that the file knows, the file's path now wins.
- `up` on a replaced host with an old `cluster.toml` reported success: it waited only for members, and
  the replicas exited just afterwards. A run over four network namespaces showed it.

## The systemd units

They were checked with `systemd-analyze verify` and against the manual pages of systemd 252, and first ran under systemd for [UNIT1](bugs/UNIT1.md). `verify` found nothing. The manual did: a server
exits with 1 at once if the host does not have its address or cannot resolve its name yet, and with `RestartSec=1` the default limit of five starts in 10 s then leaves the unit failed
for good. The limit is now off. The cost is that the unit of a replaced replica restarts until it is disabled.
