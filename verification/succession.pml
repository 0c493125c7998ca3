/*
 * The proof that the built-in managers have not been replaced (docs/recovery.md, "A complete
 * survivor"), for the Spin model checker. restart.pml has the logs of one node; this model has the
 * hosts of several.
 *
 * Each of three nodes has three replicas. Replica 0 is on host 0 with the former managers, and is
 * never lost. The other two approve a move of the managers, whose successors commit an update on
 * node 0. Any of their disks are then emptied, and up to two hosts are reverted. A revert shows on
 * node 0, may show on node 2, and never shows on the idle node 1. The replicas register in any
 * order, stop, are emptied, refilled and replaced, and the leader restarts.
 *
 * Safety: the former managers never call replica 0 of node 0 complete, unless a reverted host has
 * no copy that shows it, or lost every such copy before it had registered. `resume` names only
 * destroyed disks. Liveness: without a move, a node whose processes have run since every node served
 * is a proof beside any revert; UNMOVED checks that. Each NO_* macro removes one rule, and must make
 * an assertion fail.
 */

#define REPLICA_COUNT 9
#define NODE(id) ((id) / 3)
#define CONTAINS(set, id) (((set) >> (id)) & 1)
#define NODE_SET(node) (7 << (3 * (node)))
#define ALL_REPLICAS 511
#define LOSABLE_REPLICAS (ALL_REPLICAS - 1 - 8 - 64)
#define HAS_HALF(set, node) (CONTAINS(232, ((set) >> (3 * (node))) & 7))
#define SPARE_HOST 5

byte host[REPLICA_COUNT];
byte used_hosts[3]; /* The present and former hosts of each node. */

/* Sets of replicas. */
short attached_set = ALL_REPLICAS;
short passing_set = ALL_REPLICAS;
short reverted_set; /* The log is below its watermark. */
short move_set;     /* The disk has the move, so the former managers exit if it registers. */
short trusted_set;

byte stored_hosts;
bit has_moved;

/* Only the assertions read these. */
byte unseen_hosts; /* Reverted, and no copy that shows it has registered. */
short running_set = ALL_REPLICAS; /* Connected since the leader last saw every node serve. */

hidden byte i, known_hosts, visible_hosts, hosts;
hidden short host_set;
hidden byte has_proof, has_running_node;

#define COPY_SET (attached_set & passing_set)
/* An empty replica that is not attached counts as named by `resume`. */
#define IS_ANY_COPY_ABSENT (~attached_set & (passing_set | reverted_set))

inline find_hosts(replica_set, result) {
  result = 0;
  for (i : 0 .. REPLICA_COUNT - 1) { result = result | (CONTAINS(replica_set, i) << host[i]) }
  skip
}

inline evaluate_node(node) {
#ifdef NO_FORMER_ADDRESSES
  find_hosts(NODE_SET(node), hosts);
#else
  hosts = used_hosts[node];
#endif
#ifndef NO_TRUSTED_VOTERS
  has_proof = has_proof || HAS_HALF(COPY_SET & trusted_set, node);
#endif
#ifdef NO_ABSENT_REPLICAS
  has_proof = has_proof || (HAS_HALF(COPY_SET, node) && !(hosts & known_hosts));
#else
  has_proof = has_proof || (HAS_HALF(COPY_SET, node) && !(hosts & known_hosts) && !IS_ANY_COPY_ABSENT);
#endif
  has_running_node = has_running_node || HAS_HALF(running_set, node)
}

inline check_proof() {
  find_hosts(attached_set & reverted_set, known_hosts);
#ifndef NO_REMEMBERED_HOSTS
  known_hosts = known_hosts | stored_hosts;
#endif
#ifdef NO_REVERTED_HOSTS
  known_hosts = 0;
#endif
  has_proof = HAS_HALF(COPY_SET, 0);
  has_running_node = false;
  evaluate_node(1);
  evaluate_node(2);
  find_hosts(reverted_set, visible_hosts);
  /* An election or a confirmation needs each replica of node 0 attached or named. */
  assert(!has_moved || !has_proof || (unseen_hosts & ~visible_hosts) ||
         (IS_ANY_COPY_ABSENT & NODE_SET(0)));
  assert(has_moved || has_proof || !has_running_node)
}

inline detach_replicas(replica_set) {
  attached_set = attached_set & ~(replica_set);
  running_set = running_set & ~(replica_set);
#ifndef NO_SESSION_BOUND_MARKS
  trusted_set = trusted_set & ~(replica_set)
#endif
}

inline empty_disks(replica_set) {
  detach_replicas(replica_set);
  passing_set = passing_set & ~(replica_set);
  reverted_set = reverted_set & ~(replica_set);
  move_set = move_set & ~(replica_set)
}

/* `shown_set` has the replicas whose logs have grown since the snapshot. */
inline revert_host(host_id, shown_set) {
  host_set = 0;
  for (i : 0 .. REPLICA_COUNT - 1) { host_set = host_set | ((host[i] == host_id) << i) }
  empty_disks(host_set);
  reverted_set = reverted_set | (host_set & (shown_set));
  passing_set = passing_set | (host_set & ~(shown_set));
  unseen_hosts = unseen_hosts | (1 << host_id)
}

inline choose_revert() {
  select(host_id : 1 .. 4);
  if
  :: d_step { revert_host(host_id, NODE_SET(0)) }
  :: d_step { revert_host(host_id, NODE_SET(0) | NODE_SET(2)) }
  :: skip
  fi;
  host_id = 0
}

proctype run_replica(byte id) {
end:
  do
  :: d_step { /* A registration. */
       !CONTAINS(attached_set | move_set, id) ->
       attached_set = attached_set | (1 << id);
       stored_hosts = stored_hosts | (CONTAINS(reverted_set, id) << host[id]);
       unseen_hosts = unseen_hosts & ~(CONTAINS(reverted_set, id) << host[id])
     }
  :: d_step { detach_replicas(1 << id) }
  :: d_step { has_moved -> empty_disks(1 << id) }
  :: d_step { /* A node with half of its copies restarts, and refills this one. */
       CONTAINS(attached_set, id) && HAS_HALF(COPY_SET, NODE(id)) ->
       passing_set = passing_set | (1 << id);
       reverted_set = reverted_set & ~(1 << id)
     }
  :: d_step { /* A replacement. */
       has_moved && NODE(id) == 1 && HAS_HALF(COPY_SET & ~(1 << id), 1) &&
           !CONTAINS(used_hosts[1], SPARE_HOST) ->
       empty_disks(1 << id);
       host[id] = SPARE_HOST;
       used_hosts[1] = used_hosts[1] | (1 << SPARE_HOST)
     }
  od
}

proctype run_leader() {
end:
  do
  :: d_step { check_proof() }
  :: d_step { /* A restart, or another leader. */
       trusted_set = 0;
       running_set = 0;
#ifdef NO_STORED_HOSTS
       stored_hosts = 0
#endif
     }
  :: d_step { /* The leader sees every node serve. */
#ifdef NO_EVERY_NODE
       HAS_HALF(COPY_SET, 1) ->
#else
       HAS_HALF(COPY_SET, 0) && HAS_HALF(COPY_SET, 1) && HAS_HALF(COPY_SET, 2) ->
#endif
       trusted_set = COPY_SET;
       running_set = COPY_SET;
       stored_hosts = 0
     }
  od
}

init {
  byte id, host_id;
  atomic {
    /* The hosts of node 1 and node 2 overlap with those of node 0, or only with each other. */
    host[1] = 1; host[2] = 2;
    if
    :: host[4] = 1; host[5] = 2; host[7] = 1; host[8] = 3
    :: host[4] = 3; host[5] = 4; host[7] = 3; host[8] = 2
    fi;
    for (id : 0 .. 2) { d_step { find_hosts(NODE_SET(id), used_hosts[id]) } }
    trusted_set = ALL_REPLICAS;
#ifndef UNMOVED
    has_moved = true;
    move_set = LOSABLE_REPLICAS;
    detach_replicas(LOSABLE_REPLICAS);
    choose_revert();
#endif
    choose_revert();
    for (id : 0 .. REPLICA_COUNT - 1) {
      if
      :: CONTAINS(LOSABLE_REPLICAS, id) -> run run_replica(id)
      :: else
      fi
    }
    run run_leader()
  }
}
