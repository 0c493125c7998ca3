/*
 * Early results beside paused processes (docs/guarantees.md, "Durable and early acknowledgments"),
 * for the Spin model checker.
 *
 * Node 0 has three replicas, and votes on early and durable updates that it shares with node 1. An
 * early request on node 1 inherits their points, and one on both nodes 1 and 2 passes them on.
 *
 * At any time every process may be paused, and its host may lose power much later. The kernels
 * complete only the syncs that were started. Checked: a majority then has every record on which an
 * early result depends. Each NO_* macro removes one rule, and must make the assertion fail.
 */

#define MAX_LSN 2
#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define HAS_MAJORITY(lsns, lsn) ((lsns[0] >= (lsn)) + (lsns[1] >= (lsn)) + (lsns[2] >= (lsn)) >= 2)

/* By replica of node 0. Replica 0 is the primary. */
byte received_lsns[3];
byte written_lsns[3];   /* In the page cache. */
byte submitted_lsns[3]; /* The kernel has started their sync. */
byte synced_lsns[3];

bit is_early[MAX_LSN + 1];
byte session_lsn; /* The point of the client's earlier early results. */

/* For nodes 1 and 2: the point that their bytes have, and the highest one known as submitted. */
byte inherited_lsns[3];
byte known_lsns[3];

#if defined(NO_SUBMISSION)
#define IS_SUBMITTED(lsn) HAS_MAJORITY(received_lsns, lsn)
#elif defined(NO_STARTED_SYNC)
#define IS_SUBMITTED(lsn) HAS_MAJORITY(written_lsns, lsn)
#elif defined(NO_FOLLOWER_SUBMISSION)
#define IS_SUBMITTED(lsn) (submitted_lsns[0] >= (lsn) && HAS_MAJORITY(received_lsns, lsn))
#else
#define IS_SUBMITTED(lsn) HAS_MAJORITY(submitted_lsns, lsn)
#endif

#ifdef NO_AGED_POINTS
#define IS_AGED(node) false
#else
#define IS_AGED(node) (inherited_lsns[node] > MAX(known_lsns[node], session_lsn))
#endif

inline give_early_result(lsn) {
  assert(HAS_MAJORITY(submitted_lsns, lsn));
  session_lsn = MAX(session_lsn, lsn)
}

/* A result with an aged point is withheld until that is persisted. */
#define MAY_ANSWER(node) (!IS_AGED(node) || HAS_MAJORITY(synced_lsns, inherited_lsns[node]))

proctype run_replica(byte id) {
end:
  do
  :: d_step { received_lsns[id] < received_lsns[0] -> received_lsns[id]++ }
  :: d_step { written_lsns[id] = received_lsns[id] }
  :: d_step { submitted_lsns[id] = written_lsns[id] }
  :: d_step { synced_lsns[id] = submitted_lsns[id] }
  od
}

/* The commit of the update at `lsn` on node 1. */
proctype run_update(byte lsn) {
  atomic {
    received_lsns[0] == lsn - 1 ->
    received_lsns[0] = lsn;
    if
    :: is_early[lsn] = true
    :: skip
    fi
  }
end:
  if
  :: d_step { /* The vote of an early request waits for the submission. */
       is_early[lsn] && IS_SUBMITTED(lsn) ->
       inherited_lsns[1] = MAX(inherited_lsns[1], lsn);
       known_lsns[1] = MAX(known_lsns[1], lsn);
       give_early_result(lsn)
     }
  :: d_step { /* That of a durable request, and the answer to a resolver, do not. */
       HAS_MAJORITY(received_lsns, lsn) ->
       inherited_lsns[1] = MAX(inherited_lsns[1], lsn);
#ifdef NO_RESOLVER_EXCEPTION
       known_lsns[1] = MAX(known_lsns[1], is_early[lsn] * lsn)
#endif
     }
  fi
}

proctype run_early_requests() {
end:
  do
  :: d_step { MAY_ANSWER(1) -> give_early_result(inherited_lsns[1]) }
  :: d_step { MAY_ANSWER(2) -> give_early_result(inherited_lsns[2]) }
  :: d_step { /* Node 2 commits an early update with node 1, whose result may be withheld. */
       inherited_lsns[2] = MAX(inherited_lsns[2], inherited_lsns[1]);
#ifdef NO_INHERITED_AGE
       known_lsns[2] = MAX(known_lsns[2], inherited_lsns[1])
#else
       known_lsns[2] = MAX(known_lsns[2], !IS_AGED(1) * inherited_lsns[1])
#endif
     }
  od
}

init {
  byte index;
  atomic {
    for (index : 0 .. 2) { run run_replica(index) }
    for (index : 1 .. MAX_LSN) { run run_update(index) }
    run run_early_requests()
  }
}
