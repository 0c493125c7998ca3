# CL18: a result was delivered as committed after its rollback notice had been acknowledged

Found by an independent model-run test of the client libraries and commands. One slow callback delayed the others while
a node crashed. The main thread acknowledged the notice, the queued callbacks then reported 9 undone writes as
committed, and `wait_until_durable` succeeded.

## Cause

The coordinator counted a result as acknowledged when it posted it. The result could then wait in the coordinator's
queue, in the driver's callback queue, or in the future of a blocked thread. `get_rollback_notice` and
`acknowledge_rollback` overtook all three, and a running callback too.

## Fix

One rule: a notice names only results that the application has completely received. Before it raises a notice, the
session turns each lost result in those three queues into `kAborted`, and leaves its id out. If the callback of a lost
result is running, the whole notice is postponed until it returns. Meanwhile the session aborts new work, and
`wait_until_durable` waits.

Two alternatives were rejected on paper. If `acknowledge_rollback` waits for the callback, it deadlocks with an
application mutex that both take. If the notice is visible but cannot be acknowledged yet, a thread can still handle its
ids just before the callback records its result.

The same fault was suspected for blocking threads that share a session, and was not reproduced. 16 Python threads got
145,679 early results across 40 power losses. A notice named each of the 8,545 that were undone, and none was seen after
its notice had been acknowledged. A thread can still be preempted as its call returns, while another acknowledges the
notice. The library cannot tell that from a preemption just after the return, so the acknowledging thread must pass the
ids on, as docs/api.md says.

## Cost

A slow callback of an undone result delays the notice by its own duration. The cost in speed is not measured; the queues
are searched only after a crash.

## Test

`test_order_of_result_and_rollback_notice` in `tests/integration/test_client_scenarios.py`: a queued callback, a running
one, and a blocked thread.
