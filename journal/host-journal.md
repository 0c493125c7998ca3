# One sync per host

The proxy syncs and acknowledges the batches of all its followers in one file. The design is that of 291d3cb, whose
`journal/host-journal.md` has the earlier figures. **The port is on the branch `wip/journal`, and is not part of the product.**
Only its hooks are: `StreamDelegate`, `ClientLoad`, `SharedFileFactory` and `Disk::link_file`, which nothing uses yet.

## Changes against 291d3cb

| Problem | Chosen | Rejected, and why |
|---|---|---|
| A missing link went unnoticed | The metadata refers to the one link from before the grant until the log has synced its last batch. | |
| An old or damaged file | Each frame names its predecessor and the oldest required frame; the metadata stores a synced position. | Gaps in one log's entries reveal damage only if a later entry exists. |
| Log digests | Receipts start once the follower has synced a batch of the same digest chain. | A receipt that names only LSNs counts for a primary with reverted memory. |
| A witness lacked the batches that its proxy held | It requests them before it answers a poll. | |
| Blocking calls on the relay thread | Worker threads create and remove the files. | |
| A lone client's early acknowledgments | Replicas on one host use the proxy only while many clients are active. | A receipt before the sync lets a paused proxy cause a rollback without a crash. |

## State

The branch builds, and passes 500 simulator seeds of the profile `proxies` and 500 of drawn profiles. It has not run on real
processes, and nothing is measured. Missing: unit, integration, power-loss, compatibility and sanitizer tests, a fuzzer, a failing
test for each of the five `kJournal` rules, and the manual. An earlier prototype that was not kept lowered the CPU time per update
from 613-636 to 317-345 µs, and a lone relayed client's early acknowledgments by 25-28%.
