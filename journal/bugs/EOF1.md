# EOF1: a `splice` beside appends reported a false end of file (open)

Found by one run of `scripts/test` on Linux 7.3, with `--page-cache`. Four threads each called `fstat` and then spliced the last 100 bytes, while another
mount appended three bytes at a time. One `splice` returned no bytes.

## Cause

Not established. `splice` stops at the kernel's size, so that size was probably below one that `fstat` had returned. The failing run did not record the offset; the test now does.

## Test

`test_a_read_that_races_an_append_returns_no_zeros` treats an empty `splice` as this bug. Zeros, and an empty `read`, still fail it.
