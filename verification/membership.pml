/*
 * Who may vote for a node of three replicas while a replica or the manager is replaced
 * (docs/recovery.md), for the Spin model checker.
 *
 * Process 3 is the successor of process 2, which keeps running: at a new address with REPLACEMENT,
 * and at the same one with REBUILD. With MOVE, manager 1 replaces manager 0, which keeps running
 * too. With EXCLUSION, a primary may stop counting process 2. A manager's step is one exchange with
 * an arbitrary set of processes, and the others are absent. No witness takes part.
 *
 * Faults: MAX_RESTARTS restarts of replicas, of which MAX_REVERTS also revert the disk to its first
 * state, and MAX_LOSSES restarts of a manager on an empty or reverted disk. With MANAGER_RESTART, a
 * manager may also restart on its own disk at any time, and a reverted disk may be from after the
 * move. rebuild.pml covers managers that disagree on the successor in any other way.
 *
 * Safety: a primary commits only if its log has every acknowledged record. Each NO_* macro removes
 * one rule, and must make an assertion fail.
 */

#ifndef MAX_RESTARTS
#define MAX_RESTARTS 2
#endif
#ifndef MAX_REVERTS
#define MAX_REVERTS 1
#endif
#ifndef MAX_LOSSES
#define MAX_LOSSES 1
#endif
#ifndef MAX_BALLOT
#define MAX_BALLOT 2
#endif

#define OLD 2
#define NEW 3
#define CONTAINS(set, id) (((set) >> (id)) & 1)
#define COUNT(set) (CONTAINS(set, 0) + CONTAINS(set, 1) + CONTAINS(set, 2) + CONTAINS(set, 3))
/* Whether process `id` is a member for a process that does or does not know the successor. */
#define IS_MEMBER(id, knows_successor) ((id) < OLD || ((id) == NEW) == (knows_successor))
/* The better of two logs has the higher rank. */
#define RANK(id) (4 * replicas[id].log_ballot + replicas[id].log)

typedef Replica {
  /* On disk. A log is a set of two records. */
  unsigned log : 2;
  unsigned log_ballot : 3;
  unsigned ballot : 3;
  bit manager_id;
  bit knows_successor; /* Only in memory with REBUILD. */
  /* In memory. */
  bit is_primary;
  bit is_voter;
  bit is_confirmed;
  bit knows_exclusion;
  bit excludes_old;
}

typedef Manager {
  unsigned ballot : 3;
  bit is_running;
  bit knows_successor;
  bit has_exclusion;
  bit has_withdrawn_replacement;
  bit has_outlived_former_manager; /* It has had a majority of voters, if it is manager 1. */
  /* In memory. */
  bit is_exclusion_unreverted;
  bit is_ballot_confirmed;
  bit has_had_voter_majority;
  bit has_undecided_replacement;
}

Replica replicas[4];
Manager managers[2];

byte latest_ballot = 1;
byte acknowledged_records;
byte restart_count, revert_count, loss_count;
bit has_successor, has_stored_exclusion, has_snapshot_after_move;

hidden byte contact_set, i, member_set, voter_set, best_id, knows, has_quorum;

#define self replicas[id]
#define peer replicas[peer_id]
#define manager managers[id]

#ifdef NO_EXCLUSION_IN_MEMORY
#define RELIES_ON_EXCLUSION manager.has_exclusion
#elif defined(NO_KNOWN_EXCLUSION)
#define RELIES_ON_EXCLUSION (manager.has_exclusion && loss_count == 0)
#else
#define RELIES_ON_EXCLUSION manager.is_exclusion_unreverted
#endif

#ifdef NO_FRESH_EVIDENCE
#define IS_MANAGER_CURRENT true
#else
/* The last term stands for the voters of another node. */
#define IS_MANAGER_CURRENT \
  (has_quorum || (RELIES_ON_EXCLUSION && (voter_set & 3)) || id == managers[1].is_running)
#endif

/* Whether the manager's stored state shows that the replacement of process `id` is undecided. */
#ifdef NO_FORMER_LIST_FOR_DROP
#define HAS_FORMER_LIST(process_id) true
#else
#define HAS_FORMER_LIST(process_id) (replicas[process_id].manager_id == 0)
#endif
#define IS_OBSOLETE(process_id) \
  (process_id != NEW && \
   (manager.has_withdrawn_replacement || (manager.has_outlived_former_manager && HAS_FORMER_LIST(process_id))))

#ifdef NO_SYNCED_REPLACEMENT
#define IS_PREDECESSOR_FENCED true
#else
#define IS_PREDECESSOR_FENCED ((member_set & 3) == 3)
#endif

#ifdef NO_APPROVAL_WITHOUT_EXCLUDED
#define REFUSES_EXCLUDED_APPROVAL false
#else
#define REFUSES_EXCLUDED_APPROVAL self.knows_exclusion
#endif

/* A replacement counts as the loss of a disk, so a second one must not hold the last record or move. */
#ifdef REPLACEMENT
#define OTHER replicas[1 - id % 2]
#define MAY_REVERT (id == OLD || (OTHER.log == acknowledged_records && OTHER.manager_id >= self.manager_id))
#else
#define MAY_REVERT true
#endif

inline raise_ballot(replica_id, new_ballot) {
  if
  :: replicas[replica_id].ballot < new_ballot ->
     replicas[replica_id].ballot = new_ballot;
     replicas[replica_id].is_primary = false;
     replicas[replica_id].excludes_old = false
  :: else
  fi
}

/* Registers contact_set with manager `id`. Sets member_set, voter_set and has_quorum. */
inline exchange_state() {
  knows = manager.knows_successor;
  for (i : 0 .. NEW) {
    if
    :: CONTAINS(contact_set, i) ->
       knows = knows || (replicas[i].knows_successor && !IS_OBSOLETE(i));
       manager.ballot = (replicas[i].ballot > manager.ballot -> replicas[i].ballot : manager.ballot)
    :: else
    fi
  }
#ifdef REBUILD
  knows = knows || CONTAINS(contact_set, NEW);
#elif defined(NO_PROOF_FOR_DROP)
  knows = manager.knows_successor;
#else
  knows = (manager.has_had_voter_majority -> manager.knows_successor : knows);
#endif
  manager.knows_successor = knows;
  member_set = 0;
  voter_set = 0;
  for (i : 0 .. NEW) {
    if
#ifdef NO_GENERATIONS
    :: CONTAINS(contact_set, i) && (i != OLD || !CONTAINS(contact_set, NEW)) ->
#else
    :: CONTAINS(contact_set, i) && IS_MEMBER(i, knows) ->
#endif
       member_set = member_set | (1 << i);
       voter_set = voter_set | (replicas[i].is_voter << i);
       replicas[i].manager_id = id;
       replicas[i].knows_successor = knows;
       replicas[i].knows_exclusion = manager.has_exclusion;
       raise_ballot(i, manager.ballot)
    :: else
    fi
  }
  has_quorum = COUNT(voter_set) >= 2 || COUNT(member_set) == 3;
  manager.is_ballot_confirmed = manager.is_ballot_confirmed || has_quorum;
  manager.has_had_voter_majority = manager.has_had_voter_majority || COUNT(voter_set) >= 2;
#ifdef MANAGER_RESTART
  manager.has_outlived_former_manager =
      manager.has_outlived_former_manager || (id == 1 && manager.has_had_voter_majority);
  has_snapshot_after_move = has_snapshot_after_move || (manager.has_outlived_former_manager && !knows);
#endif
  manager.has_undecided_replacement = manager.has_undecided_replacement && (member_set & 3) != 3
}

inline confirm_replicas() {
  for (i : 0 .. NEW) {
    if
    :: CONTAINS(member_set, i) && manager.is_ballot_confirmed && IS_MANAGER_CURRENT &&
       (replicas[i].log_ballot != 0 || IS_PREDECESSOR_FENCED) -> replicas[i].is_confirmed = true
    :: else
    fi
  }
  skip
}

inline elect_primary() {
  if
  :: has_quorum || (RELIES_ON_EXCLUSION && member_set == 3) ->
     latest_ballot++;
     manager.ballot = latest_ballot;
     manager.is_ballot_confirmed = true;
     best_id = 255;
     for (i : 0 .. NEW) {
       if
       :: CONTAINS(member_set, i) -> raise_ballot(i, latest_ballot)
       :: else
       fi;
       if
       :: CONTAINS((COUNT(voter_set) >= 2 -> voter_set : member_set), i) &&
          (best_id == 255 || RANK(i) > RANK(best_id)) -> best_id = i
       :: else
       fi
     }
     replicas[best_id].is_primary = true;
     replicas[best_id].is_voter = true;
     replicas[best_id].log_ballot = latest_ballot;
     replicas[best_id].excludes_old = manager.has_exclusion;
     has_quorum = true;
     confirm_replicas()
  :: else
  fi
}

/* Stores the start or the end of the exclusion that the primary reports. */
inline store_exclusion(is_active) {
  for (i : 0 .. OLD) {
    if
    :: CONTAINS(member_set, i) && replicas[i].is_primary && replicas[i].excludes_old ->
       if
       :: !is_active ->
          manager.has_exclusion = false;
          manager.is_exclusion_unreverted = false;
          replicas[i].excludes_old = false
       :: is_active && manager.is_ballot_confirmed && RANK(0) == RANK(1) &&
          replicas[0].log_ballot == manager.ballot && replicas[0].log == acknowledged_records ->
          manager.is_exclusion_unreverted =
              manager.has_exclusion && (manager.is_exclusion_unreverted || (member_set & 3) == 3);
          manager.has_exclusion = true;
          has_stored_exclusion = true
       :: else
       fi
    :: else
    fi
  }
  skip
}

/* Process peer_id gets the log of primary `id`, and commits a record with it if `commits`. */
inline replicate(peer_id, commits) {
  d_step {
    self.is_primary && peer_id != id && peer.ballot <= self.ballot &&
        (peer.is_voter || peer.is_confirmed) && IS_MEMBER(id, self.knows_successor) &&
#ifdef REBUILD
        id + peer_id != OLD + NEW &&
#ifndef NO_GENERATIONS
        (peer_id != OLD || !self.knows_successor) &&
#endif
#else
        IS_MEMBER(peer_id, self.knows_successor) && IS_MEMBER(id, peer.knows_successor) &&
#endif
        (!commits || (acknowledged_records < 3 && (!self.excludes_old || id + peer_id == 1))) ->
    self.knows_successor = self.knows_successor || peer_id == NEW;
    if
    :: commits ->
       assert(self.log == acknowledged_records);
       acknowledged_records = 2 * acknowledged_records + 1;
       self.log = acknowledged_records
    :: else
    fi;
    raise_ballot(peer_id, self.ballot);
    peer.log = self.log;
    peer.log_ballot = self.log_ballot;
    peer.is_voter = true
  }
}

inline restart() {
  restart_count++;
  self.is_primary = false;
  self.is_voter = false;
  self.is_confirmed = false;
  self.knows_exclusion = false;
#ifdef REBUILD
  self.knows_successor = false;
#endif
  self.excludes_old = false
}

/* Process `id` and peer_id are the majority that approves the move. */
inline approve_move(peer_id) {
  d_step {
    !managers[1].is_running && id < peer_id && (peer_id != OLD || !REFUSES_EXCLUDED_APPROVAL) &&
        IS_MEMBER(peer_id, self.knows_successor) && (peer_id != NEW || has_successor) ->
    self.manager_id = 1;
    peer.manager_id = 1;
    managers[1].is_running = true
  }
}

#define REACHES(set) \
  (manager.is_running && (has_successor || (set) < 8) && \
   (id == 1 || !((set) & (replicas[0].manager_id + 2 * replicas[1].manager_id + \
                          4 * replicas[2].manager_id + 8 * replicas[3].manager_id))))

inline report(set) {
  d_step { REACHES(set) -> contact_set = set; exchange_state(); confirm_replicas() }
}

inline decide(set) {
  if
  :: report(set)
  :: d_step {
       REACHES(set) && latest_ballot < MAX_BALLOT ->
       contact_set = set; exchange_state(); elect_primary()
     }
  fi
}

inline report_exclusion(set) {
  if
  :: d_step { REACHES(set) -> contact_set = set; exchange_state(); store_exclusion(true) }
  :: d_step { REACHES(set) -> contact_set = set; exchange_state(); store_exclusion(false) }
  fi
}

inline forget_memory() {
  manager.is_exclusion_unreverted = false;
  manager.is_ballot_confirmed = false;
  manager.has_had_voter_majority = false;
  manager.has_undecided_replacement = false
}

proctype run_replica(byte id) {
end:
  do
  :: replicate((id + 1) % 4, false)
  :: replicate((id + 2) % 4, false)
  :: replicate((id + 3) % 4, false)
  :: replicate((id + 1) % 4, true)
  :: replicate((id + 2) % 4, true)
  :: replicate((id + 3) % 4, true)
#ifdef REBUILD
  :: d_step { restart_count < MAX_RESTARTS && id < OLD -> restart() }
#else
  :: d_step { restart_count < MAX_RESTARTS && self.log_ballot != 0 -> restart() }
#endif
  :: d_step {
       restart_count < MAX_RESTARTS && revert_count < MAX_REVERTS && id != NEW && MAY_REVERT ->
       revert_count++;
       restart();
       self.log = 0;
       self.log_ballot = 1;
       self.ballot = 1;
       self.manager_id = 0;
       self.knows_successor = false
     }
#ifdef MOVE
  :: approve_move(1)
  :: approve_move(OLD)
  :: approve_move(NEW)
#endif
#ifdef EXCLUSION
  :: d_step { self.is_primary && id < OLD && !self.excludes_old -> self.excludes_old = true }
#endif
  od
}

proctype run_manager(byte id) {
end:
  do
  :: report(1)
  :: report(2)
  :: report(4)
  :: decide(1 + 2)
  :: decide(1 + 4)
  :: decide(2 + 4)
  :: decide(1 + 2 + 4)
#if defined(REPLACEMENT) || defined(REBUILD)
  :: report(8)
  :: decide(1 + 8)
  :: decide(2 + 8)
  :: decide(1 + 2 + 8)
#endif
#ifdef EXCLUSION
  :: report_exclusion(1)
  :: report_exclusion(2)
  :: report_exclusion(4)
  :: report_exclusion(1 + 2)
#endif
#ifdef REPLACEMENT
  :: d_step { /* The reports from which the manager approves the change may be outdated. */
       manager.is_running && manager.has_had_voter_majority && !manager.knows_successor && !has_successor ->
       has_successor = true;
       manager.knows_successor = true;
       manager.has_undecided_replacement = true
     }
  :: d_step { /* The withdrawal. */
#ifdef NO_UNDECIDED_WITHDRAWAL
       manager.knows_successor && manager.has_had_voter_majority ->
#else
       manager.has_undecided_replacement ->
#endif
       manager.knows_successor = false;
#ifdef MANAGER_RESTART
       manager.has_withdrawn_replacement = true;
#endif
       manager.has_undecided_replacement = false
     }
#endif
#ifdef MANAGER_RESTART
  :: d_step { manager.is_running -> forget_memory() }
#endif
  :: atomic {
       manager.is_running && loss_count < MAX_LOSSES ->
       loss_count++;
       manager.ballot = 1;
       manager.knows_successor = false;
       manager.has_exclusion = has_stored_exclusion;
       manager.has_withdrawn_replacement = false;
       if
       :: manager.has_outlived_former_manager = false
       :: manager.has_outlived_former_manager = id == 1 && has_snapshot_after_move
       fi;
       forget_memory()
     }
  od
}

init {
  byte id;
  atomic {
    for (id : 0 .. OLD) {
      self.log_ballot = 1;
      self.ballot = 1;
      self.is_voter = true;
      self.is_confirmed = true
    }
    select(id : 1 .. OLD);
    self.is_primary = true;
    managers[0].ballot = 1;
    managers[0].is_running = true;
    managers[0].is_ballot_confirmed = true;
    managers[0].has_had_voter_majority = true;
#ifdef REBUILD
    has_successor = true;
#endif
    for (id : 0 .. NEW) { run run_replica(id) }
    run run_manager(0);
    run run_manager(1)
  }
}
