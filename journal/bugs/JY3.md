# JY3: a deposed manager confirmed its old membership

**Found by** an independent model-run test of the fix of [CX3](CX3.md). 0.5.0 has it too.

**How it showed.** The host of the leading manager and of a client was paused and cut off during `enlarge`. After the pause, the client called the new space out of range. Nothing was changed.

**Cause.** The leader answered a client's probe at once, without knowing that it still led.

**Fix.** A probe with a new id gets a second answer, with that id, once a write of the managers' state that began after its arrival has succeeded.

**Cost.** An item outside the known nodes costs one write of the managers, which concurrent probes share.

**Test.** `test_deposed_manager_makes_no_valid_item_invalid`.
