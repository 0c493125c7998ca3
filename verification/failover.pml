/*
 * Failover of one node with three replicas (docs/replication.md), for the Spin model checker.
 *
 * A message is a step that the receiver takes while the sender's state allows it. The two kinds
 * whose age matters, reports and acknowledgments, are copied and may be used after any delay. No
 * step is ever required, which covers pauses and partitions, one-way ones included.
 *
 * Checked: a persisted record is in the log of every later primary, and no primary answers a read
 * that began after a later one served. Each NO_* macro removes one rule, and must make an assertion
 * fail. A majority confirms each read, so the model has no clock.
 *
 * CLIENT_CHECK adds a read for which the client's proxy asks a follower's host for its ballot tag,
 * which is the pair of incarnation and ballot. With it, REPLACE lets a replica be replaced, by an
 * empty one or by a learner, while its process runs on and learns nothing more. MULTI_NODE requires
 * what S6 needs of a read on several nodes, and must fail.
 */

#ifndef MAX_BALLOT
#define MAX_BALLOT 2
#endif
/* Records other than those that start a ballot. */
#ifndef MAX_WRITES
#define MAX_WRITES 1
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 1
#endif
/* Restarts with an empty or an old disk. The protocol tolerates one at a time. */
#define MAX_DISK_LOSSES 1
#define MAX_RECORDS (MAX_BALLOT + MAX_WRITES)

typedef Replica {
  byte log[MAX_RECORDS]; /* The ballot of each record, which with its index identifies it. */
  byte length;
  byte synced_length;
  byte ballot;
  byte rejoin_length;
  byte acknowledged_length[3]; /* Of a primary: what each follower has synced. */
  bool is_primary;
  bool is_serving;
  bool is_following;
  bool is_voter;
  bool is_intact;
  bool has_current_ballot;
  bool has_stale_read; /* Of a primary: an unanswered read began after a later primary served. */
#ifdef CLIENT_CHECK
  byte incarnation;
  byte published_ballot;
  byte voter_incarnations[3]; /* Of a primary: 0 unless it counts the follower as a voter. */
#endif
}

/* A read that began after a primary with a ballot above `ballot` served. */
typedef StaleRead {
  byte ballot; /* 0 until the read begins. */
  byte follower_id;
  byte incarnation; /* Of the voter set that the Prepare names. */
  bool has_primary_reply;
  bool has_follower_reply;
}

/* The process of a replaced replica that was a voter. */
typedef ReplacedReplica {
  byte replica_id;
  byte incarnation; /* 0 until the replacement. */
  byte ballot;
  byte voter_incarnations[3]; /* Only of a primary that served. */
}

/* A fenced replica's answer for the manager's open ballot. */
typedef Report {
  bool is_present;
  bool is_voter;
  bool is_intact;
  byte last_lsn;
}

Replica replicas[3];
Report reports[3];
byte manager_ballot;
bool is_ballot_open;
byte serving_ballot; /* Of the latest failure entry. */
byte persisted_log[MAX_RECORDS];
byte persisted_length;
byte write_count;
byte restart_count;
byte disk_loss_count;
#ifdef CLIENT_CHECK
StaleRead read;
ReplacedReplica replaced;
/* By replica: the ballot in the tag of its first incarnation, if that has outlived the process. */
byte dead_ballots[3];
#endif
hidden byte i;

#define self replicas[id]
#define primary replicas[primary_id]
#define FIRST_PEER ((id + 1) % 3)
#define SECOND_PEER ((id + 2) % 3)
#define LAST_LSN (self.length == 0 -> 0 : self.log[self.length - 1] * 16 + self.length)
#define FOLLOWS(p) (self.is_following && replicas[p].is_primary && replicas[p].ballot == self.ballot)
#define COUNT(field) (reports[0].field + reports[1].field + reports[2].field)

#ifdef NO_BEST_LOG
#define COVERS(other) true
#else
#define COVERS(other) (reports[other].last_lsn <= reports[id].last_lsn)
#endif
#define WINS_AMONG_VOTERS \
  (reports[id].is_voter && ((reports[FIRST_PEER].is_voter && COVERS(FIRST_PEER)) || \
                            (reports[SECOND_PEER].is_voter && COVERS(SECOND_PEER))))
#define WINS_AMONG_ALL \
  (COUNT(is_present) == 3 && COUNT(is_intact) >= 2 && COVERS(FIRST_PEER) && COVERS(SECOND_PEER))

/* Whether a read is answered without a further message. */
#ifdef NO_READ_CONFIRMATION
#define MAY_READ true
#else
#define MAY_READ false
#endif

#ifdef NO_CURRENT_BALLOT
#define KNOWS_BALLOT true
#else
#define KNOWS_BALLOT self.has_current_ballot
#endif

#define checked replicas[read.follower_id]

#ifdef NO_INCARNATION
#define COUNTS_CHECKED_FOLLOWER(server) (server.voter_incarnations[read.follower_id] != 0)
#else
#define COUNTS_CHECKED_FOLLOWER(server) \
  (server.voter_incarnations[read.follower_id] == read.incarnation)
#endif

#ifdef NO_BALLOT_COMPARISON
#define HAS_READ_BALLOT true
#else
#define HAS_READ_BALLOT (checked.published_ballot == read.ballot)
#endif

/* Read locks count only if the ballot is current when they are taken, whenever the read began. */
#ifdef MULTI_NODE
#define MAX_READ_BALLOT serving_ballot
#else
#define MAX_READ_BALLOT (serving_ballot - 1)
#endif

#define IS_ON_MAJORITY(count) \
  ((self.synced_length >= count) + (self.acknowledged_length[FIRST_PEER] >= count) + \
   (self.acknowledged_length[SECOND_PEER] >= count) >= 2)

inline truncate_log(new_length) {
  self.length = new_length;
  for (i : self.length .. MAX_RECORDS - 1) { self.log[i] = 0 }
  self.synced_length = (self.synced_length < self.length -> self.synced_length : self.length)
}

inline adopt_ballot(new_ballot) {
  self.ballot = new_ballot;
  self.is_primary = false;
  self.is_serving = false;
  self.is_following = false;
  self.has_stale_read = false;
  self.rejoin_length = 0;
  for (i : 0 .. 2) { self.acknowledged_length[i] = 0 }
#ifdef CLIENT_CHECK
  for (i : 0 .. 2) { self.voter_incarnations[i] = 0 }
#ifndef NO_TAG_BEFORE_PROMISE
  self.published_ballot = new_ballot;
#endif
#endif
  skip
}

inline append_record(record_ballot) {
  self.log[self.length] = record_ballot;
  self.length++
}

inline clear_reports() {
  for (i : 0 .. 2) {
    reports[i].is_present = false;
    reports[i].is_voter = false;
    reports[i].is_intact = false;
    reports[i].last_lsn = 0
  }
  skip
}

inline check_persisted_log() {
  for (i : 1 .. persisted_length) { assert(self.log[i - 1] == persisted_log[i - 1]) }
}

inline persist_records(count) {
  for (i : 1 .. count) {
    assert(i > persisted_length || persisted_log[i - 1] == self.log[i - 1]);
    persisted_log[i - 1] = self.log[i - 1]
  }
  persisted_length = (count > persisted_length -> count : persisted_length)
}

inline restart() {
  restart_count++;
#ifdef NO_TAG_WITHDRAWAL
  dead_ballots[id] = (self.incarnation == 1 -> self.published_ballot : dead_ballots[id]);
#endif
  truncate_log(self.synced_length);
  /* The stored ballot is only a hint, so the model forgets it. */
  adopt_ballot(0);
  self.has_current_ballot = false;
#ifdef CLIENT_CHECK
  self.incarnation++;
#endif
#ifndef NO_CATCH_UP
  self.is_voter = false
#endif
}

inline lose_disk() {
  disk_loss_count++;
  self.synced_length = 0;
  self.is_intact = false;
  restart()
}

#ifdef REPLACE
inline keep_replaced_process() {
  replaced.replica_id = id;
  replaced.incarnation = self.incarnation;
  replaced.ballot = self.published_ballot;
  for (i : 0 .. 2) {
    replaced.voter_incarnations[i] = (self.is_serving -> self.voter_incarnations[i] : 0)
  }
  skip
}
#endif

/* The steps between replica `id` and the primary `primary_id`. */
inline follow(primary_id) {
  if
  :: d_step { /* Lead, Follow and BeginLog. */
       primary.is_primary && KNOWS_BALLOT && primary.ballot >= self.ballot && !FOLLOWS(primary_id) ->
       adopt_ballot(primary.ballot);
       i = 0;
       do
       :: i < self.length && self.log[i] == primary.log[i] -> i++
       :: else -> break
       od;
       truncate_log(i);
       self.is_following = true;
       self.rejoin_length = (self.is_voter -> 0 : primary.length);
       primary.acknowledged_length[id] = 0;
#ifdef CLIENT_CHECK
       primary.voter_incarnations[id] = 0;
#endif
     }
  :: d_step { /* A batch. */
       FOLLOWS(primary_id) && self.length < primary.length ->
       append_record(primary.log[self.length])
     }
  :: d_step { /* A copy of the checkpoint begins, and a voter stays one. */
       FOLLOWS(primary_id) && self.length < persisted_length && self.length < primary.length ->
       truncate_log(0)
     }
  :: d_step { /* A heartbeat and its acknowledgment. */
       FOLLOWS(primary_id) && self.is_voter ->
       /* It confirms the reads that began before it. */
       assert(!primary.has_stale_read);
#ifdef CLIENT_CHECK
       primary.voter_incarnations[id] = self.incarnation;
#endif
       primary.acknowledged_length[id] = self.synced_length
     }
#ifdef REPLACE
  :: d_step { /* A learner with the same log replaces the follower, and is a voter at once. */
       FOLLOWS(primary_id) && self.is_voter && primary.ballot == manager_ballot &&
           restart_count < MAX_RESTARTS && replaced.incarnation == 0 ->
       restart_count++;
       keep_replaced_process();
       self.incarnation++;
#ifndef NO_PAIRING
       /* The primary has paired the two, and named neither in its voter set since. */
       primary.voter_incarnations[id] = 0
#endif
     }
#endif
  fi
}

proctype run_replica(byte id) {
end:
  do
  :: follow(FIRST_PEER)
  :: follow(SECOND_PEER)
  :: d_step { self.synced_length < self.length -> self.synced_length++ }
  :: d_step { /* The catch-up is complete (S14). */
       self.is_following && !self.is_voter && self.synced_length >= self.rejoin_length ->
       self.is_voter = true;
       self.is_intact = true;
       self.rejoin_length = 0
     }
  :: d_step { /* CurrentBallot. */
       manager_ballot > self.ballot ->
       adopt_ballot(manager_ballot);
       self.has_current_ballot = true
     }
  :: d_step { /* Report. */
       is_ballot_open && self.ballot == manager_ballot ->
       reports[id].is_present = true;
       reports[id].is_voter = self.is_voter;
       reports[id].is_intact = self.is_intact;
       reports[id].last_lsn = (self.is_intact -> LAST_LSN : 0)
     }
  :: d_step { /* Promote. */
       is_ballot_open && self.ballot == manager_ballot && self.is_intact &&
           reports[id].is_intact && reports[id].last_lsn == LAST_LSN &&
           (WINS_AMONG_VOTERS || WINS_AMONG_ALL) ->
       check_persisted_log();
       is_ballot_open = false;
       clear_reports();
       self.is_primary = true;
       self.is_voter = true;
       append_record(self.ballot)
     }
  :: d_step { /* The persisted position advances, but only to a record of this ballot. */
       self.is_primary && IS_ON_MAJORITY(self.length) ->
       persist_records(self.length)
     }
  :: d_step { /* The failure entry. */
       self.is_primary && !self.is_serving && self.ballot == manager_ballot &&
#ifndef NO_BALLOT_START
           IS_ON_MAJORITY(self.length) &&
#endif
           true ->
       persist_records(self.length);
       serving_ballot = self.ballot;
       self.is_serving = true
     }
  :: d_step {
       self.is_serving && write_count < MAX_WRITES ->
       write_count++;
       append_record(self.ballot)
     }
  :: d_step { /* A read that must not be answered. */
       self.is_serving && self.ballot != serving_ballot ->
       assert(!MAY_READ);
       self.has_stale_read = true
     }
#ifdef CLIENT_CHECK
  :: d_step { /* The primary answers the client's read without a confirmation. */
       self.is_serving && self.ballot == read.ballot && COUNTS_CHECKED_FOLLOWER(self) &&
           serving_ballot > read.ballot ->
       read.has_primary_reply = true
     }
#endif
#ifdef REPLACE
  :: d_step { /* The new process starts empty. A primary connects to it in place of the old one. */
       restart_count < MAX_RESTARTS && disk_loss_count < MAX_DISK_LOSSES && self.is_voter &&
           replaced.incarnation == 0 ->
       keep_replaced_process();
       lose_disk()
     }
  :: d_step { /* The old process confirms the reads of a primary that is still connected to it. */
       self.ballot == replaced.ballot && replaced.incarnation != 0 &&
           self.voter_incarnations[replaced.replica_id] == replaced.incarnation ->
#ifndef NO_PAIRING
       assert(!self.has_stale_read);
#endif
       skip
     }
#endif
  :: d_step { restart_count < MAX_RESTARTS -> restart() }
  :: d_step { /* A restart with an old disk. */
       restart_count < MAX_RESTARTS && disk_loss_count < MAX_DISK_LOSSES && self.synced_length > 0 ->
       disk_loss_count++;
       self.synced_length--;
       restart()
     }
  :: d_step { /* A restart with an empty disk. */
       restart_count < MAX_RESTARTS && disk_loss_count < MAX_DISK_LOSSES ->
       lose_disk()
     }
  od
}

/* The manager may start an election at any time, which also covers its own restart. */
proctype run_manager() {
end:
  do
  :: d_step {
       manager_ballot < MAX_BALLOT ->
       manager_ballot++;
       is_ballot_open = true;
       clear_reports()
     }
  od
}

#ifdef CLIENT_CHECK
inline begin_read(read_ballot, checked_id, checked_incarnation) {
  read.ballot = read_ballot;
  read.follower_id = checked_id;
  read.incarnation = checked_incarnation;
#ifdef NO_FRESH_REQUEST
  /* The reply to a request that preceded the read. Each first incarnation has had ballot 1. */
  read.has_follower_reply = read.ballot == 1 && read.incarnation == 1;
#endif
  skip
}

/* The two replies arrive in either order. A failed compare is a read too. */
proctype run_client() {
  byte ballot;
  byte id;
end_idle:
  atomic {
    MAX_READ_BALLOT > 0;
    select(ballot : 1 .. MAX_READ_BALLOT);
    select(id : 0 .. 2);
    if
    :: begin_read(ballot, id, replicas[id].incarnation)
    :: begin_read(ballot, id, 1)
    :: replaced.incarnation != 0 -> begin_read(ballot, replaced.replica_id, replaced.incarnation)
    fi;
    ballot = 0;
    id = 0
  }
end:
  do
  :: d_step {
       checked.incarnation == read.incarnation && HAS_READ_BALLOT ->
       read.has_follower_reply = true
     }
  :: d_step {
       read.incarnation == 1 && dead_ballots[read.follower_id] == read.ballot ->
       read.has_follower_reply = true
     }
  :: d_step { /* A replaced primary answers. */
       replaced.ballot == read.ballot && COUNTS_CHECKED_FOLLOWER(replaced) ->
       read.has_primary_reply = true
     }
  :: d_step {
       replaced.replica_id == read.follower_id && replaced.incarnation == read.incarnation &&
           replaced.ballot == read.ballot ->
       read.has_follower_reply = true
     }
  :: assert(!(read.has_primary_reply && read.has_follower_reply))
  od
}
#endif

/* By symmetry, replica 0 is the primary of ballot 1. */
init {
  atomic {
    d_step {
      for (i : 0 .. 2) {
        replicas[i].ballot = 1;
        replicas[i].has_current_ballot = true;
#ifdef CLIENT_CHECK
        replicas[i].incarnation = 1;
        replicas[i].published_ballot = 1;
#endif
        replicas[i].is_voter = true;
        replicas[i].is_intact = true
      }
      manager_ballot = 1;
      replicas[0].is_primary = true;
      replicas[0].log[0] = 1;
      replicas[0].length = 1
    }
    run run_manager();
#ifdef CLIENT_CHECK
    run run_client();
#endif
    run run_replica(0);
    run run_replica(1);
    run run_replica(2)
  }
}
