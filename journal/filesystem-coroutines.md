# Coroutines in the file-system library

## Problem

An operation has several optional reads and a retry loop, and must be usable asynchronously. Callbacks
would hide that logic from a programmer who adapts the library.

## Decision

Operations are C++20 coroutines. An error ends the awaiting coroutine too, so there is no error macro
and no exception. A task that finishes without suspending returns to its caller instead of using
symmetric transfer, so the stack stays bounded without relying on tail calls.

In a profile of 200 open-loop clients, the library had 12% of the clients' CPU time, the benchmark's
model 4%, all of `malloc` 9% and the kernel 48%. A pool for coroutine frames could save only a part of
the 9%, and was not built.

## A compiler bug

The first listing test crashed at `-O3` and passed under ASan at `-O1`. A vector that a coroutine
returned had the end pointer 6. In the disassembly from g++ 12.2, the loop of `find_page_blocks` packed
two registers into `xmm0` and only then loaded the vector's pointers into those registers. Resumption
jumps into the middle of such a loop, and the SLP vectorizer placed its instruction before the
definitions that it uses. With `-fno-tree-slp-vectorize` the test passes, so `minitx_fs` sets that flag
for itself and for everything that links it.
