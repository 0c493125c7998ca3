/*
 * Two machines with the address of one replica, under two managers that both lead (docs/recovery.md),
 * for the Spin model checker.
 *
 * Process NEW starts on an empty directory at the address of process OLD, which keeps running. The
 * rebuilt host also had a manager, so nothing orders managers 0 and 1, and each may take every other
 * node's voters for a proof that it is current. A manager's step is one exchange with an arbitrary
 * set of processes.
 *
 * With COPY, NEW starts on a copy of the directory of OLD instead, and votes once it has advanced
 * its generation and the others know that. With UNSEEN_COPY it votes at once, like any restarted
 * process, and an assertion fails.
 *
 * A manager may delay a generation for any time, and a process that lacks one counts nowhere.
 *
 * Faults: MAX_RESTARTS restarts of replicas on their own disks. With LOST_PROMISE, a restart also
 * loses each promised ballot of which the replica has no record, as after a revert or if an election
 * counted unsynced promises. Only a current manager can repair that, so an assertion then fails.
 *
 * Safety: a primary commits only if its log has every acknowledged record. Each NO_* macro removes
 * one rule, and must make an assertion fail.
 */

#ifndef MAX_RESTARTS
#define MAX_RESTARTS 2
#endif
#ifndef MAX_BALLOT
#define MAX_BALLOT 3
#endif
#ifndef MAX_GENERATIONS
#define MAX_GENERATIONS 2
#endif

#define OLD 2
#define NEW 3
#define CONTAINS(set, id) (((set) >> (id)) & 1)
#define COUNT(set) (CONTAINS(set, 0) + CONTAINS(set, 1) + CONTAINS(set, 2) + CONTAINS(set, 3))
#define MAX(left, right) ((left) > (right) -> (left) : (right))
/* A generation is 4 * count + bits. The bits are 1 or 2, or 3 for the join of two with one count. */
#define NEXT(generation, bits) (((generation) | 3) + 1 + (bits))
/* JOIN ignores the order of the bits, so their first user takes 1. */
#ifdef NO_JOIN
#define IS_CANONICAL(number) true
#else
#define IS_CANONICAL(number) ((number) % 4 == 1 || CONTAINS(used_generation_set, (number) - 1))
#endif
#define IS_UNUSED(number) (generation_count < MAX_GENERATIONS && IS_CANONICAL(number) && \
                           !CONTAINS(used_generation_set, number))
#ifdef NO_JOIN
#define JOIN(left, right) MAX(left, right)
#else
#define JOIN(left, right) ((left) != (right) && (left) / 4 == (right) / 4 -> (left) | 3 : MAX(left, right))
#endif
#define RANK(id) (4 * replicas[id].log_ballot + replicas[id].log)

/* All generations are those of the directories at the shared address. */
typedef Replica {
  /* On disk. A log is a set of two records. */
  unsigned log : 2;
  unsigned log_ballot : 2;
  unsigned own_generation : 4;
  unsigned highest_generation : 4;
  unsigned ballot : 2;
  /* In memory. */
  unsigned generation : 4;
  bit is_primary;
  bit is_voter;
  bit is_confirmed;
  /* The processes that are connected to this primary. A connection is checked only once. */
  unsigned follower_set : 4;
}

typedef Manager {
  unsigned ballot : 2;
  unsigned generation : 4;
  bit is_ballot_confirmed;
}

Replica replicas[4];
Manager managers[2];

byte latest_ballot = 1;
byte acknowledged_records, restart_count, generation_count;
short used_generation_set, known_generation_set = 1;

hidden byte contact_set, i, j, member_set, voter_set, best_id, has_quorum;

#define self replicas[id]
#define peer replicas[peer_id]
#define manager managers[id]

#ifdef NO_DIRECTORY_GENERATIONS
#define NEEDS_FENCE(id) (replicas[id].log_ballot == 0)
#else
#define NEEDS_FENCE(id) \
  (replicas[id].log_ballot == 0 || replicas[id].generation != replicas[id].own_generation)
#endif

inline end_term(replica_id) {
  replicas[replica_id].is_primary = false;
  replicas[replica_id].follower_set = 0
}

inline disconnect(replica_id) {
  for (j : 0 .. NEW) { replicas[j].follower_set = replicas[j].follower_set & ~(1 << replica_id) }
  skip
}

inline raise_ballot(replica_id, new_ballot) {
  if
  :: replicas[replica_id].ballot < new_ballot ->
     replicas[replica_id].ballot = new_ballot;
     end_term(replica_id);
     disconnect(replica_id)
  :: else
  fi
}

/* Registers contact_set with manager `id`. Sets member_set, voter_set and has_quorum. */
inline exchange_state() {
  for (i : 0 .. NEW) {
    if
    :: CONTAINS(contact_set, i) ->
       manager.ballot = MAX(manager.ballot, replicas[i].ballot);
       manager.generation = JOIN(manager.generation, replicas[i].highest_generation)
    :: else
    fi
  }
  member_set = 0;
  voter_set = 0;
  for (i : 0 .. NEW) {
    if
    :: CONTAINS(contact_set, i) &&
       (i < OLD || (replicas[i].generation == manager.generation && (i == OLD || manager.generation || replicas[i].log_ballot))) ->
       member_set = member_set | (1 << i);
       voter_set = voter_set | (replicas[i].is_voter << i);
       replicas[i].highest_generation = manager.generation;
       raise_ballot(i, manager.ballot)
    :: else
    fi
  }
  known_generation_set = known_generation_set | (((member_set & 3) == 3) << manager.generation);
  has_quorum = COUNT(voter_set) >= 2 || COUNT(member_set) == 3;
  manager.is_ballot_confirmed = manager.is_ballot_confirmed || has_quorum
}

inline confirm_replicas() {
  for (i : 0 .. NEW) {
    if
    :: CONTAINS(member_set, i) && manager.is_ballot_confirmed &&
       (!NEEDS_FENCE(i) || (member_set & 3) == 3) ->
       replicas[i].is_confirmed = true;
       replicas[i].own_generation = replicas[i].generation
    :: else
    fi
  }
  skip
}

inline elect_primary() {
  if
  :: has_quorum ->
     latest_ballot++;
     manager.ballot = latest_ballot;
     best_id = 255;
     for (i : 0 .. NEW) {
       if
       :: CONTAINS(member_set, i) -> raise_ballot(i, latest_ballot)
       :: else
       fi;
       if
       :: CONTAINS((COUNT(voter_set) >= 2 -> voter_set : member_set), i) &&
          (best_id == 255 || RANK(i) >= RANK(best_id)) -> best_id = i
       :: else
       fi
     }
     replicas[best_id].is_primary = true;
     replicas[best_id].is_voter = true;
     replicas[best_id].log_ballot = latest_ballot;
     confirm_replicas()
  :: else
  fi
}

/* The generations of two managers have a random order. A superseded process counts as restarted. */
inline issue_generation(peer_id, bits) {
  d_step {
    IS_UNUSED(NEXT(JOIN(manager.generation, peer.highest_generation), bits)) &&
        (peer.log_ballot == 0 || peer.own_generation != JOIN(manager.generation, peer.highest_generation)) ->
    manager.generation = NEXT(JOIN(manager.generation, peer.highest_generation), bits);
    generation_count++;
    used_generation_set = used_generation_set | (1 << manager.generation);
    peer.generation = manager.generation;
    peer.highest_generation = manager.generation;
    peer.is_voter = false;
    peer.is_confirmed = false;
    end_term(peer_id);
    disconnect(peer_id)
  }
}

/* Both others have had this generation at some time. Only the process knows the next one at first. */
inline advance_generation(bits) {
  d_step {
    id >= OLD && self.is_confirmed && CONTAINS(known_generation_set, self.generation) &&
        self.highest_generation == self.generation && IS_UNUSED(NEXT(self.generation, bits)) ->
    self.generation = NEXT(self.generation, bits);
    generation_count++;
    used_generation_set = used_generation_set | (1 << self.generation);
    self.own_generation = self.generation;
    self.highest_generation = self.generation
  }
}

/* Process peer_id gets the log of primary `id`, and commits a record with it if `commits`. */
inline replicate(peer_id, commits) {
  d_step {
    self.is_primary && id + peer_id != OLD + NEW && peer.ballot <= self.ballot && peer.is_confirmed &&
        (peer_id < OLD || CONTAINS(self.follower_set, peer_id) ||
         JOIN(peer.generation, self.highest_generation) == peer.generation) &&
        (!commits || acknowledged_records < 3) ->
    if
    :: commits ->
       assert(self.log == acknowledged_records);
       acknowledged_records = 2 * acknowledged_records + 1;
       self.log = acknowledged_records
    :: else
    fi;
    raise_ballot(peer_id, self.ballot);
    /* A primary has one connection per address. */
    self.follower_set = (peer_id < OLD -> self.follower_set : self.follower_set & 3) | (1 << peer_id);
    peer.log = self.log;
    peer.log_ballot = self.log_ballot;
    peer.is_voter = true
  }
}

inline decide(set) {
  if
  :: d_step { contact_set = set; exchange_state(); confirm_replicas() }
  :: d_step { latest_ballot < MAX_BALLOT -> contact_set = set; exchange_state(); elect_primary() }
  fi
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
  :: advance_generation(1)
  :: advance_generation(2)
#if defined(COPY) || defined(UNSEEN_COPY)
  :: d_step {
       id == NEW && self.log_ballot == 0 && self.generation == 0 &&
           replicas[0].highest_generation == replicas[OLD].own_generation &&
           replicas[1].highest_generation == replicas[OLD].own_generation &&
           IS_UNUSED(NEXT(replicas[OLD].own_generation, 1)) ->
       self.log = replicas[OLD].log;
       self.log_ballot = replicas[OLD].log_ballot;
       self.ballot = replicas[OLD].ballot;
       self.generation = replicas[OLD].own_generation;
#ifdef COPY
       self.generation = NEXT(self.generation, 1);
       generation_count++;
       used_generation_set = used_generation_set | (1 << self.generation);
       replicas[0].highest_generation = self.generation;
       replicas[1].highest_generation = self.generation;
#endif
       self.own_generation = self.generation;
       self.highest_generation = self.generation
     }
#endif
  :: d_step {
       restart_count < MAX_RESTARTS && self.log_ballot != 0 ->
       restart_count++;
       end_term(id);
       disconnect(id);
#ifdef LOST_PROMISE
       self.ballot = self.log_ballot;
#endif
       self.generation = self.own_generation;
#ifdef NO_STORED_GENERATIONS
       self.highest_generation = self.own_generation;
#endif
       self.is_voter = false;
       self.is_confirmed = false
     }
  od
}

proctype run_manager(byte id) {
end:
  do
  :: decide(1)
  :: decide(2)
  :: decide(4)
  :: decide(8)
  :: decide(1 + 2)
  :: decide(1 + 4)
  :: decide(2 + 4)
  :: decide(1 + 8)
  :: decide(2 + 8)
  :: decide(1 + 2 + 4)
  :: decide(1 + 2 + 8)
  :: issue_generation(OLD, 1)
  :: issue_generation(OLD, 2)
  :: issue_generation(NEW, 1)
  :: issue_generation(NEW, 2)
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
    managers[0].is_ballot_confirmed = true;
    for (id : 0 .. NEW) { run run_replica(id) }
    run run_manager(0);
    run run_manager(1)
  }
}
