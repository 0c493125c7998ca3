/*
 * The consensus of three managers (docs/managers.md), for the Spin model checker.
 *
 * A message is a step that the receiver takes while the sender's state allows it. Votes and
 * acknowledgments are copied, and may be counted after any delay, also after their sender restarts.
 * No step is ever required, which covers pauses and partitions.
 *
 * Checked: a state that a leader commits has every change that was committed before its last
 * change or its election, so no stored change is lost and two leaders never commit side by side.
 *
 * MOVE lets manager 3 replace manager 1, whose process may run on. LOST_DISK empties the disk at the
 * first restart, and allows only elections by voters or by all managers, unless ANY_MAJORITY is
 * defined. With REBUILD, manager 3 starts on an empty disk at the address of manager 1, whose process
 * may run on and be admitted again. Each NO_* macro removes one rule, and must make an assertion fail.
 */

#ifndef MAX_TERM
#define MAX_TERM 3
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 1
#endif
#ifndef LOST_DISK
#define ANY_MAJORITY
#endif
#if defined(MOVE) || defined(REBUILD)
#define MANAGER_COUNT 4
#else
#define MANAGER_COUNT 3
#endif

/* A state is a set of these changes. Within a term, a later state is a larger number. */
#define DATA_CHANGE 1
#define LIST_CHANGE 2
/* These give their shared address a new generation, first for manager 3 and then for manager 1. */
#define ADMISSION(index) ((index) == 3 -> 4 : 8)

typedef Copy {
  byte promised_term;
  byte term;
  byte changes;
  bool has_new_list;
}

Copy memory[MANAGER_COUNT];
Copy disk[MANAGER_COUNT];
bool is_voter[MANAGER_COUNT];
bool is_candidate[MANAGER_COUNT];
bool is_leader[MANAGER_COUNT];
/* Bit masks of managers, kept by a candidate or leader. */
byte vote_mask[MANAGER_COUNT];
byte voter_mask[MANAGER_COUNT];
byte restarted_mask[MANAGER_COUNT];
byte admitted_mask[MANAGER_COUNT];
byte acknowledged_mask[MANAGER_COUNT];
/* What was committed when the leader's present commit began. */
byte required_changes[MANAGER_COUNT];
/* Only with REBUILD: the leader has committed its present state. */
bool has_committed_state[MANAGER_COUNT];

byte used_term_mask;
byte committed_changes;
byte proposed_changes;
byte restart_count;

#define BIT(index) (1 << (index))
#define COUNT(mask) (((mask) & 1) + ((mask) >> 1 & 1) + ((mask) >> 2 & 1) + ((mask) >> 3 & 1))
#define POSITION(copy) (16 * copy.term + copy.changes)
#ifdef REBUILD
#define IS_STARTED(index) (index != 3 || memory[index].term != 0)
#define IS_PEER(peer, self) (peer == self || peer % 2 == 0 || self % 2 == 0)
#else
/* The new manager starts only after another one uses the new list. */
#define IS_STARTED(index) (index != 3 || memory[index].has_new_list)
#define IS_PEER(peer, self) \
  (IS_STARTED(peer) && memory[peer].has_new_list == memory[self].has_new_list)
#endif
#define GENERATION(index) (memory[index].changes >> 2)
#if defined(REBUILD) && !defined(NO_MANAGER_GENERATIONS)
#define IS_CURRENT(peer, self) \
  (peer % 2 == 0 || (IS_STARTED(peer) && GENERATION(peer) == GENERATION(self)))
#else
#define IS_CURRENT(peer, self) true
#endif
#ifdef NO_STORED_GENERATION
#define IS_ADMISSION_STORED(self) true
#else
#define IS_ADMISSION_STORED(self) has_committed_state[self]
#endif
#define IS_ADMITTED(peer, self) \
  (IS_CURRENT(peer, self) || (GENERATION(self) == (peer == 3 -> 1 : 3) && IS_ADMISSION_STORED(self)))
#define HAS_PROMISED(peer, self) \
  (IS_PEER(peer, self) && memory[peer].promised_term == memory[self].promised_term)
#define IS_CHANGING_LIST(self) ((memory[self].changes & LIST_CHANGE) && !memory[self].has_new_list)
#define CONFIRMS_TERM(peer, self) \
  (peer != self && (admitted_mask[self] & BIT(peer)) && HAS_PROMISED(peer, self))

#ifdef NO_STORED_VOTE
#define IS_VOTE_STORED(peer) true
#else
#define IS_VOTE_STORED(peer) (disk[peer].promised_term == memory[peer].promised_term)
#endif
#ifdef NO_LATEST_STATE
#define MAY_VOTE_FOR(peer, self) true
#else
#define MAY_VOTE_FOR(peer, self) (POSITION(memory[peer]) <= POSITION(memory[self]))
#endif
#ifdef NO_ADMISSION
#define IS_TERM_CONFIRMED(self) true
#else
#define IS_TERM_CONFIRMED(self) \
  (CONFIRMS_TERM(0, self) || CONFIRMS_TERM(1, self) || CONFIRMS_TERM(2, self) || \
   CONFIRMS_TERM(MANAGER_COUNT - 1, self))
#endif
#ifdef NO_EXCLUSION
#define COUNTS_FOR_COMMIT(peer, self) true
#else
#define COUNTS_FOR_COMMIT(peer, self) (peer != 1 || !IS_CHANGING_LIST(self))
#endif
#ifdef NO_TERM_JUMP
#define TERM(self, number) (number)
#else
#define TERM(self, number) ((number) + MAX_TERM * memory[self].has_new_list)
#endif
#ifdef ANY_MAJORITY
#define HAS_QUORUM(self) (COUNT(vote_mask[self]) >= 2)
#else
#define HAS_QUORUM(self) (COUNT(voter_mask[self]) >= 2 || COUNT(vote_mask[self]) == 3)
#endif

inline assign_copy(destination, source) {
  destination.promised_term = source.promised_term;
  destination.term = source.term;
  destination.changes = source.changes;
  destination.has_new_list = source.has_new_list
}

inline end_term(index) {
  is_candidate[index] = false;
  is_leader[index] = false;
  vote_mask[index] = 0;
  voter_mask[index] = 0;
  restarted_mask[index] = 0;
  admitted_mask[index] = 0;
  acknowledged_mask[index] = 0;
  has_committed_state[index] = false;
  required_changes[index] = 0
}

/* Whatever manager `index` hears of the restarted manager from now on has a new incarnation. */
inline forget_incarnation(index) {
  admitted_mask[index] = admitted_mask[index] & ~BIT(_pid);
#ifndef NO_FRESH_VOTES
  restarted_mask[index] = restarted_mask[index] | (is_candidate[index] << _pid)
#endif
}

inline start_commit(change) {
  memory[_pid].changes = memory[_pid].changes | change;
  proposed_changes = proposed_changes | change;
  acknowledged_mask[_pid] = 0;
  has_committed_state[_pid] = false;
  required_changes[_pid] = committed_changes
}

/* The random incarnation in a term orders it arbitrarily among the terms that it has not heard of. */
inline start_election(number) {
  d_step {
    IS_STARTED(_pid) && number <= MAX_TERM && !(used_term_mask & BIT(number)) &&
        TERM(_pid, number) > memory[_pid].promised_term;
    used_term_mask = used_term_mask | BIT(number);
    end_term(_pid);
    is_candidate[_pid] = true;
    memory[_pid].promised_term = TERM(_pid, number)
  }
}

inline exchange_message(peer) {
  if
  :: d_step {
       is_candidate[_pid] && IS_PEER(peer, _pid) && MAY_VOTE_FOR(peer, _pid) &&
           memory[peer].promised_term < memory[_pid].promised_term;
       end_term(peer);
       memory[peer].promised_term = memory[_pid].promised_term
     }
  :: d_step {
       is_candidate[_pid] && HAS_PROMISED(peer, _pid) && IS_VOTE_STORED(peer) && IS_CURRENT(peer, _pid) &&
           !(restarted_mask[_pid] & BIT(peer));
       vote_mask[_pid] = vote_mask[_pid] | BIT(peer);
#ifdef LOST_DISK
       voter_mask[_pid] = voter_mask[_pid] | (is_voter[peer] << peer);
       admitted_mask[_pid] = admitted_mask[_pid] | BIT(peer);
#endif
       if
       :: HAS_QUORUM(_pid) ->
          is_candidate[_pid] = false;
          is_leader[_pid] = true;
          vote_mask[_pid] = 0;
          voter_mask[_pid] = 0;
          memory[_pid].term = memory[_pid].promised_term;
          start_commit(0)
       :: else
       fi
     }
  :: d_step {
       is_leader[_pid] && peer != _pid && IS_PEER(peer, _pid) && IS_ADMITTED(peer, _pid) &&
#ifdef LOST_DISK
           ((admitted_mask[_pid] & BIT(peer)) || IS_TERM_CONFIRMED(_pid)) &&
#endif
           memory[peer].promised_term <= memory[_pid].promised_term;
#ifdef LOST_DISK
       admitted_mask[_pid] = admitted_mask[_pid] | BIT(peer);
#endif
       end_term(peer);
       assign_copy(memory[peer], memory[_pid])
     }
  :: d_step {
       is_leader[_pid] && HAS_PROMISED(peer, _pid) && POSITION(disk[peer]) == POSITION(memory[_pid]) &&
           COUNTS_FOR_COMMIT(peer, _pid);
       acknowledged_mask[_pid] = acknowledged_mask[_pid] | BIT(peer);
       if
       :: COUNT(acknowledged_mask[_pid]) >= 2 ->
          assert((required_changes[_pid] & ~memory[_pid].changes) == 0);
          committed_changes = committed_changes | memory[_pid].changes;
#ifdef REBUILD
          has_committed_state[_pid] = true;
#endif
          acknowledged_mask[_pid] = 0;
          required_changes[_pid] = committed_changes;
          if
          :: IS_CHANGING_LIST(_pid) -> end_term(_pid); memory[_pid].has_new_list = (_pid != 1)
          :: else
          fi
       :: else
       fi
     }
  :: d_step {
       memory[peer].has_new_list && !memory[_pid].has_new_list && _pid != 1;
       end_term(_pid);
       memory[_pid].has_new_list = true
     }
  fi
}

active [MANAGER_COUNT] proctype Manager() {
end:
  do
  :: start_election(1)
  :: start_election(2)
  :: start_election(3)
  :: start_election(4)
  :: exchange_message(0)
  :: exchange_message(1)
  :: exchange_message(2)
#ifdef REBUILD
  :: exchange_message(3)
  :: d_step { is_leader[_pid] && _pid % 2 == 0 && !(proposed_changes & ADMISSION(3));
              start_commit(ADMISSION(3)) }
  :: d_step { is_leader[_pid] && _pid % 2 == 0 && GENERATION(_pid) == 1 && !(proposed_changes & ADMISSION(1));
              start_commit(ADMISSION(1)) }
#endif
#ifdef MOVE
  :: exchange_message(3)
  :: d_step { is_leader[_pid] && _pid != 1 && !(proposed_changes & LIST_CHANGE);
              start_commit(LIST_CHANGE);
#ifdef NO_LIST_COMMIT
              end_term(_pid);
              memory[_pid].has_new_list = true
#endif
     }
#endif
  :: d_step { is_leader[_pid] && !IS_CHANGING_LIST(_pid) && !(proposed_changes & DATA_CHANGE);
              start_commit(DATA_CHANGE) }
  :: d_step {
#ifndef ANY_MAJORITY
       is_voter[_pid] = is_voter[_pid] || disk[_pid].term != memory[_pid].term;
#endif
       assign_copy(disk[_pid], memory[_pid])
     }
  :: d_step {
       restart_count < MAX_RESTARTS;
#ifdef LOST_DISK
       if
       :: restart_count == 0 ->
          disk[_pid].promised_term = 0; disk[_pid].term = 0; disk[_pid].changes = 0
       :: else
       fi;
       forget_incarnation(0);
       forget_incarnation(1);
       forget_incarnation(2);
#endif
       restart_count++;
       end_term(_pid);
       is_voter[_pid] = false;
       assign_copy(memory[_pid], disk[_pid])
     }
  od
}
