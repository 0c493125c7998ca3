# TEST3: five tests failed when a process or a sync was delayed

**Found by** repeated runs of the test suite on a loaded machine, some with servers paused for 120 to 350 ms, and some with syncs delayed by up to 700 ms.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `test_durable_callers_see_nothing_of_an_unsynced_update`, `test_fsync_waits_for_the_early_update_of_another_client` | The early write of the setup timed out. | Any other slow or unsynced update after the wait of [EARLY1](EARLY1.md) rightly withholds the early result. | The setup heals the disk, restores the bytes and repeats. |
| `test_prometheus_scrapes_the_exporter` | A counter was 0. | A delayed primary was replaced before the first scrape. | The test sets `primary_timeout` to 60 s. |
| `test_idle_primary_with_a_longer_timeout_keeps_its_followers` | The ballot changed. | The proxies reported a delayed primary. | The other processes get a `primary_timeout` of 2 s. The followers' own timeout, which the test is about, stays 2 s. |
| `test_concurrent_large_requests` | A request needed a second attempt. | Probably the server: a late request took a cached 16 MiB buffer while it waited for memory, and enough of them exceeded `max_buffer_bytes`. | The test is unchanged. Since the fix of [VOTE5](VOTE5-VOTE9.md), a waiting request takes no cached buffer. With staggered requests, 7 of 60 runs failed on an earlier build, and 0 of 60 on a later one. |

**Cost.** None; the product and the assertions are unchanged.

**Test.** With its delay forced, each of the four changed tests failed 2 of 2 runs before the change and 0 of 4 after it. With [HOST1](HOST1.md) restored, its test fails 4 of 4 runs.

**Not changed.** `test_up_returns_a_healthy_cluster` failed once with paused servers, and in none of 200 runs under load alone. `test_concurrent_large_requests` rightly fails if its own process stops for 2 s. `status` gives no pid for a replica that misses its poll by 300 ms. About ten tests take pids from one status; one of them failed once with paused servers, and none under load alone.
