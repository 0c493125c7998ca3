# Failures that occurred once

Each of these appeared once on a busy machine, and no log of it was kept. A mechanism below can cause the failure; that it caused the
observed one cannot be shown.

## `test_graceful_stop_stores_the_last_persisted_lsn`

This led to a defect of the product. A stopping manager polls the replicas for their persisted LSNs, and a poll ends after 300 ms.
If no replica of a node had answered, the node counted as "no quorum, needs an operator", so the manager stored an LSN up to 1 s old and
exited. Old disks of that node then went undetected, against the guarantee. Pausing the node for 900 ms reproduces this in simulated time
(`StoppingManagerWaitsForThePersistedLsnOfASlowNode`). The first version of that test passed without the fix; it failed only once
the second node and the client could no longer act as witnesses.

The manager now polls again while a node has no serving replica and a connected one is silent. The 5 s after which it disconnects a
silent replica bound the wait.

## A port of a stopped cluster

`minitx up` picks free ports at random among about 27,000, so a parallel test could take those of a cluster that was stopped at that moment.
A socket cannot reserve an address on which a server already listens. `up` now skips a port that is bound on any address, and each test binds
its ports on a spare loopback address. A separate loopback address per test cluster would also work, but most tests would no longer cover the default.

## A pytest worker died in `test_signal_and_close_end_a_blocked_call`

The first guess was a use after free when one thread closes a client on which another waits. 2,650 interrupts and closes at random times, 1,608
of them under ASan and UBSan, found none.

execnet 1.9 can start a worker's tests outside the main thread. Python raises `KeyboardInterrupt` in the main thread, where execnet takes it as the
order to exit. With four workers on one core, tests ran outside the main thread in 2 of 12 runs with `-v`, and in none of 24 without.
The test now runs in its own process, which also prints a stack if the library crashes.

## Two replicas crashed in `Executor::admit_prepare`

That program was built while its sources were being rebased. A review of the request table, of the messages that requests borrow from
connection buffers, and of the prefetch before validation found no lifetime error. Twelve replicas under ASan and UBSan served 60 s of
saturating load, with short timeouts and killed clients, while primaries were killed and paused, and reported nothing. A mixed build remains the likely cause.
