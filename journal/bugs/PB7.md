# PB7: `Rack-A` beside `rack-a` was another zone

**Found by** an independent model-run test that followed public reports of bugs in other systems.

**How it showed.** `init` put two of three replicas, and two managers, into that rack.

**Cause.** Placement compared zones without folding their case or their dashes.

**Fix.** It compares `fold_name`, and writes the first spelling for all new hosts of the zone. Spellings that a cluster already has stay, and `resume --without` still distinguishes them, so that it declares no further disk destroyed.

**Cost.** None.

**Test.** `PlacementTest.ZonesThatDifferInCaseOrInADashAreOne`.
