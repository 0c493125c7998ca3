# CL12: Python's garbage collector freed a client that a finalizer then used

Found by an independent model-run test of the client libraries and commands. An object in a reference cycle used its
client or session in `__del__`, or in the `with` block of a suspended generator, and the process got SIGSEGV.

## Cause

For cyclic garbage, CPython runs the callbacks of weak references before `__del__` and before it closes generators. Such
a callback freed the C object.

## Fix

The weak reference is created in the `__del__` of a handle object, so its callback runs at the deallocation, after every
finalizer of the cycle. It also clears the pointer, so an object that is resurrected and collected again gets
`FailedPreconditionError`.
At exit, the package collects garbage before it closes the clients.

## Cost

One Python method call for each request. Not measured.

## Test

`test_finalizers_in_a_cycle_use_the_client_before_it_is_freed` in `tests/integration/test_python_lifetime.py`.
