# Which replicas count toward a quorum

## Problem

A disk cannot prove that it is current, so a restarted replica must not vote on its disk's word (S14).
Every replica that is excluded, however, brings its node closer to waiting for an operator.

## Decisions

**Being a voter is volatile.** It is never stored, so an old disk cannot restore it. The disk stores only
whether a copy has been complete once, which the all-present election needs.

**A replacement is a disk loss.** The new address takes the old one's position with an empty directory. It
becomes a voter only through a primary that has already dropped the old address, so the old and the new
membership never form two quorums. Joint consensus was not needed.

**A damaged replica is copied whole, and erased only when a primary connects.** Repair of single pages
would be faster, but is a second protocol for a rare event.

**A restarted manager resumes no election.** It issues a new ballot instead, so it stores nothing about an
election but the ballot.

## What failed

A follower that had fallen behind the primary's log was first treated like an empty one: marked incomplete,
erased, and excluded until it had caught up. The simulator found nodes that waited for the operator after a
single disk fault (1 seed in 50,000), because the lagging follower counted as a second one. A primary's death
during such a copy also left the node without a quorum.

The exclusion was unnecessary. The primary drops only log that a checkpoint covers, and a checkpoint holds
only persisted records. If the follower's log ends before that point, a majority without it has persisted
all that it held, so erasing it loses nothing. It now stays an intact voter. While its imported image is
ahead of its log it reports LSN 0, and so cannot win. This also removed a message and a round trip, and the
Spin model has the step.

The last piece of a copy is answered by `Follow`, and stayed in the flow-control window. When the log was
recycled during the copy and a second copy began on the same connection, it never started (7 seeds in
10,000). The scenario tests had a window larger than any piece.
