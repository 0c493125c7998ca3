/*
 * The elections of one node after power failures, with absent replicas, empty and reverted disks,
 * and managers that lose their state (docs/replication.md), for the Spin model checker.
 *
 * An election is one step on an arbitrary set of fenced replicas, and the others are absent.
 * failover.pml covers the delays within an election. Ballots are unique here; term ids detect a
 * reused one.
 *
 * Safety: an elected log lacks an acknowledged record only if
 *   - no witness knows of that record,
 *   - a disk was reverted, and nothing that the leading manager can see shows it, and
 *   - no disk still holds the record, unless there are two such reverts.
 * Liveness: see check_availability. Each NO_* macro removes one rule, and must make an assertion
 * fail. With FALSE_STATEMENT, `resume` may name a disk that still exists.
 *
 * With EXCLUSION, a primary of three replicas may stop counting one (docs/recovery.md). With
 * SHARED_DISK too, the revert of one replica's disk may revert the managers.
 *
 * With MOVE, a majority of the replicas may move the managers in ballot 1. The former managers keep
 * their state, and may plan an election among the replicas that do not have the move.
 */

#ifndef REPLICA_COUNT
#define REPLICA_COUNT 3
#endif
/* An election beyond this ballot is checked, but takes no effect. At most 3. */
#ifndef MAX_BALLOT
#define MAX_BALLOT 2
#endif
/* Of the disks that are reverted and have not caught up. Any number may be empty. */
#ifndef MAX_REVERTS
#define MAX_REVERTS 2
#endif

#define MAJORITY (REPLICA_COUNT / 2 + 1)
#define HALF ((REPLICA_COUNT + 1) / 2)
#define ALL_REPLICAS ((1 << REPLICA_COUNT) - 1)
#define CONTAINS(set, id) (((set) >> (id)) & 1)

/*
 * A log is a set of bits, one per LSN and in their order. The better of two logs is thus the larger
 * number, and their common prefix is their intersection. Ballot 1 has two data records, and each
 * later ballot has one.
 */
#define START_RECORD(ballot) ((ballot) == 1 -> 1 : 1 << (2 * (ballot) - 1))
#define DATA_RECORDS (2 + 4 + 16 + 64)
#ifdef ONE_UPDATE
#define MAY_UPDATE (self.log == 1)
#elif defined(MOVE)
/* One update in each ballot. */
#define MAY_UPDATE (self.log < 2 * START_RECORD(self.ballot))
#else
#define MAY_UPDATE (2 * self.log < START_RECORD(self.ballot + 1))
#endif
#define FIRST_RECORD(log) ((log) & (256 - (log)))

typedef Replica {
  byte log;
  byte synced_log;
  byte watermark; /* The managers store it. */
  unsigned ballot : 2; /* 0 after a restart. */
  bit is_primary;
  bit is_serving;
  bit is_voter;
  bit is_intact;
  unsigned excluded_set : 3; /* Of a primary: the replica that it does not count. */
  bit has_move;
  byte former_watermark; /* The former managers store it. */
  bit is_reverted; /* Only the assertions read it. */
}

Replica replicas[REPLICA_COUNT];

/* The managers' state. */
byte manager_ballot = 1;
byte entry_primary_id; /* The primary of the latest failure entry. */
byte witnessed_records;
bit has_final_report;  /* That primary has reported its persisted LSN after it stopped serving. */
bit has_own_history = true; /* The managers have lost no state since they appended that entry. */
bit is_ballot_confirmed = true;
byte stored_excluded_set;

/* The state of the former managers. */
bit has_moved, former_final_report;
byte former_witnessed_records;
hidden byte is_former_plan, proving_copy_count, swapped_value, successor_ballot, successor_primary_id;

/* Only the assertions read these. */
byte latest_ballot = 1;
byte acknowledged_records;
bit are_managers_reverted;
byte first_excluded_set; /* The last one that the managers stored in ballot 1. */

byte fenced_set;
hidden byte i, record, missing_records, best_id, best_log, intact_count;
hidden byte accounted_count, copy_count, voter_count, hidden_revert_count, faulty_disk_count;
hidden byte has_holder, has_higher_ballot, is_electable;

#define self replicas[id]
#define primary replicas[primary_id]
#define PEER(offset) ((id + offset) % REPLICA_COUNT)
#define PASSES_WATERMARK(id) (replicas[id].log >= replicas[id].watermark)

#ifdef NO_WATERMARKS
#define HAS_COPY(id) replicas[id].is_intact
#else
#define HAS_COPY(id) (replicas[id].is_intact && PASSES_WATERMARK(id))
#endif

#ifdef FALSE_STATEMENT
#define MAY_BE_NAMED(id) true
#else
#define MAY_BE_NAMED(id) (replicas[id].log == 0)
#endif

/* Each replica is fenced, or `resume` has named it. */
#define ARE_ALL_ACCOUNTED (accounted_count == REPLICA_COUNT)

#if defined(NO_SECOND_SHARED_DISK)
#define MAY_OMIT_REPLICAS (copy_count >= HALF)
#elif defined(NO_COPIES_IN_PARTIAL_QUORUM)
#define MAY_OMIT_REPLICAS (accounted_count >= HALF + 1)
#elif defined(NO_PARTIAL_QUORUM)
#define MAY_OMIT_REPLICAS false
#elif defined(EXCLUSION)
#define MAY_OMIT_REPLICAS \
  (IS_HISTORY_COMPLETE && stored_excluded_set && PASSES_UNLESS_EXCLUDED(0) && \
   PASSES_UNLESS_EXCLUDED(1) && PASSES_UNLESS_EXCLUDED(2))
#define PASSES_UNLESS_EXCLUDED(id) \
  (CONTAINS(stored_excluded_set, id) || (CONTAINS(fenced_set, id) && HAS_COPY(id)))
#else
#define MAY_OMIT_REPLICAS (copy_count >= HALF + 1)
#endif

#ifdef NO_HALF_OF_COPIES
#define MIN_COPY_COUNT 1
#else
#define MIN_COPY_COUNT HALF
#endif
#define HAS_RESTART_QUORUM (copy_count >= MIN_COPY_COUNT && (ARE_ALL_ACCOUNTED || MAY_OMIT_REPLICAS))

#if defined(NO_SURVIVOR_IS_PRIMARY)
#define HAS_RUNNING_SURVIVOR (voter_count > 0)
#elif defined(NO_SURVIVOR_IS_VOTER)
#define HAS_RUNNING_SURVIVOR (CONTAINS(fenced_set, entry_primary_id) && HAS_COPY(entry_primary_id))
#else
#define HAS_RUNNING_SURVIVOR \
  (CONTAINS(fenced_set, entry_primary_id) && replicas[entry_primary_id].is_voter)
#endif

#ifdef NO_OWN_BALLOTS
#define IS_HISTORY_COMPLETE has_own_history
#else
#define IS_HISTORY_COMPLETE (has_own_history && !has_higher_ballot)
#endif

/* For current managers, the copies of another node may be the proof. */
#ifdef NO_UNMOVED_MANAGERS
#define ARE_MANAGERS_CURRENT true
#else
#define ARE_MANAGERS_CURRENT (!is_former_plan || proving_copy_count >= HALF)
#endif
#ifdef NO_PASSING_COPIES_IN_PROOF
#define IS_PROVING_COPY(id) replicas[id].is_intact
#else
#define IS_PROVING_COPY(id) HAS_COPY(id)
#endif
#define HAS_COMPLETE_COPY \
  (IS_HISTORY_COMPLETE && ARE_MANAGERS_CURRENT && (HAS_RUNNING_SURVIVOR || has_final_report))

/* Whether the copies below their watermarks count toward a restart quorum. */
#ifdef NO_OWN_HISTORY_FOR_OLD_COPIES
#define COUNTS_OLD_COPIES (HAS_RUNNING_SURVIVOR || has_final_report)
#else
#define COUNTS_OLD_COPIES HAS_COMPLETE_COPY
#endif

#ifdef SHARED_DISK
#define IS_SEPARATE_REVERT (hidden_revert_count == 0 || ARE_ALL_ACCOUNTED)
#else
#define IS_SEPARATE_REVERT true
#endif

#ifdef NO_WITNESS
#define SATISFIES_WITNESS true
#else
#define SATISFIES_WITNESS (best_log >= witnessed_records)
#endif

/* Sets `record` to the last of `records`. */
inline find_last_record(records) {
  record = 128;
  do
  :: record > records -> record = record / 2
  :: else -> break
  od;
  skip
}

/* Sets is_electable and best_id from fenced_set. */
inline plan_recovery(has_resume) {
  accounted_count = 0; intact_count = 0; copy_count = 0; voter_count = 0; hidden_revert_count = 0;
  best_id = 0; best_log = 0; has_higher_ballot = false; proving_copy_count = 0;
  for (i : 0 .. REPLICA_COUNT - 1) {
    if
    :: CONTAINS(fenced_set, i) ->
       accounted_count++;
       intact_count = intact_count + replicas[i].is_intact;
       copy_count = copy_count + HAS_COPY(i);
       proving_copy_count = proving_copy_count + IS_PROVING_COPY(i);
       voter_count = voter_count + replicas[i].is_voter;
       hidden_revert_count = hidden_revert_count + (replicas[i].is_reverted && PASSES_WATERMARK(i));
       has_higher_ballot = has_higher_ballot || replicas[i].ballot > manager_ballot;
       if
       :: replicas[i].is_intact && replicas[i].log > best_log -> best_id = i; best_log = replicas[i].log
       :: else
       fi
    :: else -> accounted_count = accounted_count + (has_resume && MAY_BE_NAMED(i))
    fi
  }
  hidden_revert_count = hidden_revert_count + (are_managers_reverted && !has_higher_ballot && IS_SEPARATE_REVERT);
  copy_count = (COUNTS_OLD_COPIES -> intact_count : copy_count);
  is_electable = best_log != 0 && SATISFIES_WITNESS &&
                 (voter_count >= MAJORITY || HAS_RESTART_QUORUM ||
                  (has_resume && ARE_ALL_ACCOUNTED && HAS_COMPLETE_COPY))
}

inline check_elected_log() {
  missing_records = acknowledged_records & ~best_log;
  has_holder = false;
  for (i : 0 .. REPLICA_COUNT - 1) {
    has_holder = has_holder || (replicas[i].is_intact && (replicas[i].synced_log & missing_records))
  }
  assert(!(missing_records & witnessed_records));
  assert(!missing_records || hidden_revert_count >= 1 + has_holder)
}

/*
 * A sound disk passes its watermark. A node with one faulty disk elects once all replicas are
 * present, and with one destroyed disk after `resume`. With four or more replicas and sound disks,
 * it needs no command without any one of them.
 */
inline check_availability() {
  faulty_disk_count = 0;
  for (i : 0 .. REPLICA_COUNT - 1) {
    faulty_disk_count = faulty_disk_count + (replicas[i].is_reverted || !replicas[i].is_intact)
  }
  assert(self.is_reverted || !self.is_intact || PASSES_WATERMARK(id));
  if
  :: faulty_disk_count <= 1 ->
     fenced_set = ALL_REPLICAS;
     plan_recovery(false);
     assert(is_electable);
     fenced_set = ALL_REPLICAS - (1 << id);
     plan_recovery(self.log == 0);
     assert(is_electable || (self.log != 0 && (faulty_disk_count > 0 || REPLICA_COUNT < 4)));
     assert(is_electable || faulty_disk_count > 0 || !IS_HISTORY_COMPLETE ||
            !CONTAINS(stored_excluded_set, id));
     fenced_set = 0
  :: else
  fi
}

inline adopt_ballot(replica_id, new_ballot) {
  replicas[replica_id].ballot = new_ballot;
  replicas[replica_id].is_primary = false;
  replicas[replica_id].excluded_set = 0;
  replicas[replica_id].is_serving = false
}

inline promote_best_replica() {
  latest_ballot++;
  manager_ballot = latest_ballot;
  is_ballot_confirmed = true;
  has_own_history = IS_HISTORY_COMPLETE;
  for (i : 0 .. REPLICA_COUNT - 1) {
    replicas[i].has_move = replicas[i].has_move || (has_moved && CONTAINS(fenced_set, i));
    if
    :: CONTAINS(fenced_set, i) && (replicas[i].is_voter || i == best_id) -> adopt_ballot(i, latest_ballot)
    :: else
    fi
  }
  replicas[best_id].is_primary = true;
  replicas[best_id].is_voter = true;
#ifndef NO_INHERITED_EXCLUSION
  replicas[best_id].excluded_set = stored_excluded_set;
#endif
  replicas[best_id].log = best_log | START_RECORD(latest_ballot)
}

inline restart() {
  self.log = self.synced_log;
  self.is_voter = false;
  adopt_ballot(id, 0)
}

/* The managers return to the state of ballot 1, which has the least evidence. */
inline lose_manager_state() {
  manager_ballot = 1;
  entry_primary_id = 0;
  witnessed_records = 0;
  stored_excluded_set = 0;
  has_final_report = false;
  is_ballot_confirmed = false;
  for (i : 0 .. REPLICA_COUNT - 1) { replicas[i].watermark = 0 }
  skip
}

/* Replica `id` truncates what the primary lacks, and syncs one more record. */
inline follow(primary_id) {
  d_step {
    primary_id != id && primary.is_primary &&
        (self.is_voter -> primary.ballot >= self.ballot
                        : is_ballot_confirmed && primary.ballot == manager_ballot) ->
    self.has_move = self.has_move || (has_moved && !self.is_voter);
    self.log = self.log & primary.log;
    self.log = self.log | FIRST_RECORD(primary.log - self.log);
    self.synced_log = self.log;
    if
    :: self.log == primary.log -> self.is_voter = true; self.is_intact = true; self.is_reverted = false
    :: else
    fi;
    adopt_ballot(id, 0);
    self.ballot = (self.is_voter -> primary.ballot : 0)
  }
}

/* Sets `record` to the last record of primary `id` that a majority has synced in its ballot. */
inline find_persisted_record() {
  find_last_record(self.log);
  do
  :: record >= START_RECORD(self.ballot) ->
     copy_count = 0;
     for (i : 0 .. REPLICA_COUNT - 1) {
       copy_count = copy_count + (replicas[i].ballot == self.ballot && (replicas[i].synced_log & record) &&
                                  !CONTAINS(self.excluded_set, i))
     }
     if
     :: copy_count >= MAJORITY -> break
     :: else -> record = record / 2
     fi
  :: else -> record = 0; break
  od;
  skip
}

proctype run_replica(byte id) {
end:
  do
  :: follow(PEER(1))
  :: follow(PEER(2))
  :: follow(PEER(3))
  :: follow(PEER(4))
  :: d_step { self.synced_log != self.log -> self.synced_log = self.log }
  :: d_step { /* An update. */
       self.is_serving && MAY_UPDATE ->
       find_last_record(self.log);
       self.log = self.log | (2 * record)
     }
  :: d_step { /* Durable acknowledgments. */
       self.is_serving ->
       find_persisted_record();
       acknowledged_records =
           acknowledged_records | (record == 0 -> 0 : self.log & DATA_RECORDS & (2 * record - 1))
     }
  :: d_step { /* The failure entry. */
       self.is_primary && !self.is_serving && self.ballot == manager_ballot ->
       find_persisted_record();
       if
       :: record != 0 ->
          self.is_serving = true;
          entry_primary_id = id;
          stored_excluded_set = (are_managers_reverted -> self.excluded_set : stored_excluded_set);
          witnessed_records = witnessed_records | START_RECORD(self.ballot);
          has_own_history = true;
#ifndef NO_FINAL_REPORT_RESET
          has_final_report = false;
#endif
          are_managers_reverted = false
       :: else
       fi
     }
  :: d_step { /* The managers store a report. */
       self.is_voter ->
       self.watermark = self.watermark | (self.synced_log & acknowledged_records);
       witnessed_records = witnessed_records | self.watermark
     }
  :: d_step { /* A graceful stop. */
       self.is_serving && id == entry_primary_id && self.ballot <= manager_ballot ->
       witnessed_records = witnessed_records | (self.log & acknowledged_records);
       has_final_report = true;
       self.synced_log = self.log;
       restart()
     }
  :: d_step { self.is_voter -> restart() }
#ifdef EXCLUSION
  :: d_step { self.is_serving && !self.excluded_set -> self.excluded_set = 1 << PEER(1) }
  :: d_step { self.is_serving && !self.excluded_set -> self.excluded_set = 1 << PEER(2) }
  :: d_step { /* The managers store the exclusion once both other replicas have every record. */
       self.is_serving && self.excluded_set && self.ballot == manager_ballot ->
       missing_records = 0;
#ifndef NO_SYNC_BEFORE_EXCLUSION
       for (i : 0 .. REPLICA_COUNT - 1) {
         missing_records = missing_records ||
             (!CONTAINS(self.excluded_set, i) &&
              (replicas[i].ballot != self.ballot || replicas[i].synced_log != self.log))
       }
#endif
       stored_excluded_set = (missing_records -> stored_excluded_set : self.excluded_set);
#ifdef MANAGER_LOSS
       first_excluded_set = (latest_ballot == 1 -> stored_excluded_set : first_excluded_set)
#endif
     }
  :: d_step { /* The primary counts the replica again. */
       self.excluded_set && self.ballot == manager_ballot ->
#ifndef NO_STORED_INCLUSION
       stored_excluded_set = 0;
#endif
       self.excluded_set = 0
     }
#endif
  :: d_step { /* The disk is reverted by one more record. */
       self.is_intact && self.synced_log > 1 ->
       faulty_disk_count = 0;
       for (i : 0 .. REPLICA_COUNT - 1) {
         faulty_disk_count = faulty_disk_count + (replicas[i].is_reverted || i == id)
       }
       if
       :: faulty_disk_count <= MAX_REVERTS ->
          find_last_record(self.synced_log);
          self.synced_log = self.synced_log - record;
          self.is_reverted = true;
          self.has_move = false;
          restart()
       :: else
       fi
     }
  :: d_step { /* The disk is emptied or destroyed. */
       self.log != 0 ->
       self.synced_log = 0;
       self.is_intact = false;
       self.has_move = false;
       self.is_reverted = false;
       restart()
     }
#ifdef MOVE
  :: d_step { /* The two other replicas approve the move. */
       !has_moved && latest_ballot == 1 ->
       has_moved = true;
       former_final_report = has_final_report;
       former_witnessed_records = witnessed_records;
       for (i : 0 .. REPLICA_COUNT - 1) {
         replicas[i].has_move = i != id;
         replicas[i].former_watermark = replicas[i].watermark
       }
       skip
     }
#else
  :: d_step { check_availability() }
#endif
  od
}

inline swap_values(left, right) {
  swapped_value = left;
  left = right;
  right = swapped_value
}

inline swap_manager_states() {
  swap_values(has_final_report, former_final_report);
  swap_values(witnessed_records, former_witnessed_records);
  swap_values(manager_ballot, successor_ballot);
  swap_values(entry_primary_id, successor_primary_id);
  for (i : 0 .. REPLICA_COUNT - 1) { swap_values(replicas[i].watermark, replicas[i].former_watermark) }
  is_former_plan = !is_former_plan
}

proctype run_managers() {
end:
  do
#ifdef MOVE
  :: atomic { /* The former managers check an election. It takes no effect. */
       has_moved ->
       select(fenced_set : 1 .. ALL_REPLICAS);
       d_step {
         for (i : 0 .. REPLICA_COUNT - 1) { fenced_set = fenced_set & ~(replicas[i].has_move << i) }
         successor_ballot = 1;
         successor_primary_id = 0;
         swap_manager_states();
         plan_recovery(true);
         if
         :: is_electable -> check_elected_log()
         :: else
         fi;
         swap_manager_states();
         fenced_set = 0
       }
     }
#endif
  :: atomic {
       select(fenced_set : 1 .. ALL_REPLICAS);
       d_step {
         plan_recovery(true);
         if
         :: is_electable ->
            check_elected_log();
            if
            :: !missing_records && latest_ballot < MAX_BALLOT -> promote_best_replica()
            :: else
            fi
         :: else
         fi;
         fenced_set = 0
       }
     }
#ifdef MANAGER_LOSS
  :: d_step { /* A majority is emptied. Any other manager has lagged, and has an earlier state. */
       lose_manager_state();
#ifndef NO_MANAGER_MAJORITY
       has_own_history = false
#endif
     }
  :: d_step { /* A majority is reverted. */
       lose_manager_state();
       has_own_history = true;
#if !defined(SHARED_DISK) || defined(NO_INDEPENDENT_MANAGERS)
       stored_excluded_set = first_excluded_set;
#endif
       are_managers_reverted = true
     }
#endif
  od
}

/* By symmetry, replica 0 is the primary of ballot 1. */
init {
  byte id;
  atomic {
    for (id : 0 .. REPLICA_COUNT - 1) {
      self.log = 1;
      self.synced_log = 1;
      self.ballot = 1;
      self.is_voter = true;
      self.is_intact = true;
      run run_replica(id)
    }
    replicas[0].is_primary = true;
    replicas[0].is_serving = true;
    run run_managers()
  }
}
