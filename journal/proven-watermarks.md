# Proven watermarks

## The problem

Votes, decisions and notices omitted the points that their sender knew to be persisted, and the receiver logged nothing about them.
One participant could thus keep an inherited point that another never had. If that point's node returned on an old disk, no server was a witness,
and only the first participant undid the update ([DONE2](bugs/DONE2.md)). A client's false omission made a participant a witness of a vote
that was never synced, which stopped the vote's node after an ordinary crash ([FUZZ1](bugs/FUZZ1.md)).

## Options

| Option | Result |
|---|---|
| Log the points of a retired commit | Not built. It misses a decision that omits the point, and trusts the client. |
| Never prune a point of a non-participant, and send no notice for such a commit | A prototype passed both DONE2 schedules. By reading: a durable commit stays speculative until that node answers each participant, so its outage blocks bytes that were readable before, and wide commits get their k(k−1) watches back. It misses the outcome that a resolver asks for, and FUZZ1 still needs proofs. |
| Whoever omits a point attaches a watermark with a proof, and a node logs its watermarks before each vote or commit | Chosen. One rule fixes both bugs, and adds no message and no wait. It replaces `RetirementRecord` and the flag that told which watermarks were urgent. |

Servers compute any proof themselves, so watermarks between primaries stay without one. No message carries its receiver's own watermark.

## The cost of one proof

A participant now verifies up to one proof per other participant. CPU time for a 20-byte input, in three runs of 300,000 calls, with OpenSSL 3.0.19 on a loaded AMD EPYC VM:

| Function | ns |
|---|---|
| One-shot `HMAC()` with SHA-256, as in 0.4.0 | 3,276; 3,147; 3,199 |
| HMAC with a cached `EVP_MAC` context | 508; 503; 442 |
| HMAC from copies of `SHA256_CTX`, a deprecated interface | 196; 194; 190 |
| SipHash-2-4 with a cached `EVP_MAC` context (chosen) | 126; 128; 127 |

The tag has 64 bits as before. No proof is stored, so the change needs no migration.

## The cost per update

`build/benchmarks/simulated_commit_cost`, compiled against both versions: 8 nodes of 3 replicas, 16 sessions, a write of 128 bytes per participant, skewed keys.
Each cell is 0.4.0, then this design. The run is deterministic, so each ran once. Message bytes exclude replication.

| Participants | Acknowledgment | Messages | Message bytes | Log bytes | Thousand instructions |
|---|---|---|---|---|---|
| 1 | durable | 2.00, 2.00 | 212, 212 | 191, 191 | 112, 95 |
| 2 | durable | 6.01, 6.01 | 509, 541 | 806, 824 | 225, 205 |
| 2 | durable, 1 session | 6.05, 6.05 | 518, 550 | 811, 835 | 321, 290 |
| 2 | early | 14.87, 13.72 | 849, 875 | 1,059, 1,049 | 271, 253 |
| 8 | durable | 24.39, 24.37 | 2,247, 2,994 | 3,292, 3,345 | 633, 664 |
| 8 | early | 33.09, 33.08 | 3,894, 4,855 | 5,344, 5,153 | 957, 1,051 |

The instructions are callgrind's difference between 4,000 and 1,000 updates. They include the simulated disks and network, so only the differences mean much.
Callgrind hides the SHA instructions, which overstates the gain over HMAC. The first row has no watermarks, and shows that gain alone.

The bytes grow by about 14 k(k−1) for k participants: 6% at two, and 33% at eight. A watermark's LSN could be encoded relative to its vote, which would save about a third of that.

On real processes, `bench kv --nodes-per-update 2 --clients 4 --depth 4` alternated on 4 nodes of 3 replicas. The load average was above 200, so these updates per second exclude only a large regression.
One earlier durable run of this design, without a 0.4.0 run beside it, made 85 per second; the cause was not found.

| Acknowledgment | 0.4.0 | This design |
|---|---|---|
| Durable | 2,321; 2,320; 5,065 | 3,227; 4,144; 4,103 |
| Early | 3,930; 5,517; 4,974 | 4,958; 5,304; 5,519 |

Under that load, six samples of the speculative commits and open votes ranged from 26 to 1,647. None was left 1.5 s after it ended.

## What went wrong

- A scripted test began to abort a committed update. The cause was the test's cluster: a node took a relayed connection for its own, and answered for another node. The new watches had merely reached that path.
- The first version logged a node's current persisted LSN, which a failure entry replaces. That could drop the evidence of a loss, so watermarks are also logged before failure entries.
