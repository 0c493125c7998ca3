# The size of the protocol code

**Problem.** The fixes of 0.4.0 added members to existing classes instead of states to a state machine. 0.5.0 was meant to end with fewer timers, duration constants and flags.

**Method.** Pattern matching on the modules `coordinator`, `node`, `protocol`, `replica`, `manager` and `control`. A timer is a declared `Timer`, a duration constant is a
`constexpr` duration, and a flag is a `bool` class member. An earlier review, whose pattern was not kept, counted 81 and 102 duration constants for the first two columns; its other figures are equal.

| | 0.3.0 (c533c4f) | 0.4.0 (900511b) | 0.5.0 (007c1c6) |
|---|---|---|---|
| Lines | 20,484 | 26,280 | 32,114 |
| Timers | 66 | 80 | 80 |
| Duration constants | 80 | 100 | 97 |
| Flags | 32 | 54 | 58 |
| Lines in all of `src` | 67,829 | 82,705 | 103,178 |
| Lines per file of `src`: median, p90, maximum | 69, 208, 545 | 69, 236, 848 | 66, 221, 576 |

**Result.** The aim is missed, except for three duration constants. Forced recovery and read leases were deleted, and `NodeSupervisor` and `AttemptRunner` were split, but exclusions, digests,
client witnesses, ballot tags and the host journal were added. Those modules grew by 22%, and their flags by 7%.

**Duplicates.** A search for runs of six equal or same-shaped lines in the code that is new since 0.4.0 found mostly lists of constants and fields. The largest real
repetitions are the constructors of `AttributeService` and `LookupService`, the members of the two workers of `bench fs`, and set-up code in the mount's tests.
