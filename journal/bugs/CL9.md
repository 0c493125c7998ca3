# CL9: the task queue example lost and invented tasks

Found by an independent model-run test of the client libraries and commands. After `add-nodes`, a new process popped two
empty tasks in place of two real ones. After `clear`, a handle never delivered the next task.

## Cause

Slot addresses depended on the current node count. `clear` reset the positions, although the handles rely on their
growth. Reading the example also showed that a pop with an unknown outcome dropped its task.

## Fix

The first handle stores the node count beside the queue. `clear` pops the tasks. An update with an unknown outcome waits
in `get_outcome`.

## Cost

One minitransaction for each new handle.

## Test

`tests/integration/test_task_queue_example.py`.
