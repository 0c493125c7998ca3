# EOF1: a `splice` beside appends reported a false end of file

Found by one run of `scripts/test` on Linux 7.3. Four threads each called `fstat` and then spliced the last 100 bytes, while another
mount appended three bytes at a time. One `splice` returned no bytes.

## Cause

`fstat` returned a size that the kernel did not have yet. A request gave its size to the kernel under a mutex, and then built its reply from the node's
attributes. The release of the mutex had already resumed the next request, which had stored a larger size there and was still raising the kernel's.
The kernel discarded the reply's attributes, but returned them to the caller.

It looked rare, and specific to `--page-cache`, only because the test needed a difference of 100 bytes. With a `splice` of the last byte it failed in each mode at the first run.

## Fix

`KernelCache::apply_attributes` returns the attributes that it has applied, and the reply uses those.

## Tests

`test_fstat_returns_no_size_above_the_kernel_size`, `test_a_read_that_races_an_append_returns_no_zeros`, `AReplyHasNoSizeThatALaterRequestIsStillRaising`.
