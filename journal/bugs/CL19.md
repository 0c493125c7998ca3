# CL19: an item that was copied within its minitransaction committed a wrong mask

Found by an independent model-run test of the client libraries and commands. A program mirrored each masked write to a
second node with `get_data` and `get_mask`. 4 of 32 minitransactions committed different bytes on the two nodes.

## Cause

Appending the data could reallocate the buffer before the mask was read from it. Compare items and allocation references
had the same mistake.

## Fix

A mask inside the buffer is appended by its position, and references are copied first.

## Cost

One allocation for each write item with references. Not measured.

## Test

`MinitransactionTest.ArgumentsMayPointIntoTheSameMinitransaction` in `tests/unit/base`.
