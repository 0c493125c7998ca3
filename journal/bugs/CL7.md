# CL7: the documented pkg-config build miscompiled file-system coroutines

Found by an independent model-run test of the client libraries and commands. At `-O2`, a coroutine that collects 8
inodes in a loop returned success and none.

## Cause

The SLP vectorizer of g++ 12.2 has a bug, described in `journal/filesystem-coroutines.md`. Only the CMake target passed
`-fno-tree-slp-vectorize`; pkg-config and a plain `-lminitx` did not.

## Fix

`minitx/fs/task.h`, which precedes every such coroutine, turns that pass off with `#pragma GCC optimize`. An option in
`minitx.pc` would have left out the plain `-lminitx` build.

## Cost

With g++, the rest of a file that includes the header gets no SLP vectorization, as already with the CMake target. Not
measured.

## Test

`test_coroutine_needs_no_compiler_option` in `tests/integration/test_packaging.py`, at `-O2` and at `-O3 -flto`.
