# FX5: the locals of a failed coroutine were destroyed after its caller had continued

**Found by** an independent model-run test of the file-system library.

**How it showed.** After `wait` or `run_in_parallel` had returned an error, the destructor of a local ran on memory that the caller had freed.

**Cause.** An error left the frames suspended until the outermost `Task` was destroyed, and `start_task` called its callback before that.

**Fix.** A failing coroutine destroys its own frame and then passes the error on, so frames end from the inside out, also those of named tasks. `start_task` destroys the task before its callback.

**Cost.** Programs must be recompiled, because the promise type has changed.

**Test.** `FailedTaskTest`.
