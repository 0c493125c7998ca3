# KB27, PR3, PR4: one legal request, or its undo, took quadratic time and deposed primaries

Found by independent model-run tests of the protocol and of the proxy.

**Symptom.** Each of these caused 9 to 37 failovers: 65,535 different reads in one KiB, 65,536 allocate items on 16 bitmaps, and
the undo of 65,535 maximize items of one integer.

**Cause.** The indexes of locks, reservations and undo items search a bucket of 1 KiB linearly, and one request could put all its
items into one bucket.

**Fix.** No owner has many entries in a bucket. A list of more than 64 accesses is merged into an equivalent one: nearby reads
become one masked read, writes likewise, and repeated integers one access. A commit's maximize items of one integer are one
entry. Allocate items that overlap share one search (see PR2-H7.md). An interval tree per bucket would not have helped with
masks, whose ranges overlap although their bits do not.

**Cost.** A request with more than 64 accesses sorts them, and `lock_count` counts the merged ones. Not measured.

**What remains.** A masked update of 32 MiB is linear, but still commits in one step, which stalls the node's other clients.

**Tests.** `ManyItemsTest` compares the CPU time of each request with that of the same items spread over the node.
