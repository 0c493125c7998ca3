# JY3: a deposed manager confirms its old membership (open)

**Found by** an independent model-run test of the fix of [CX3](CX3.md). 0.5.0 has it too.

**How it showed.** The host of the leading manager and of a client was paused and cut off during `enlarge`. After the pause, the client called the new space out of range. Nothing was changed.

**Cause.** The leader answers a client's probe at once, without knowing that it still leads.

**Fix.** None yet. The answer must wait for a confirmation of the leadership that began after the probe arrived.

**Test.** `test_deposed_manager_makes_no_valid_item_invalid`, an expected failure.
