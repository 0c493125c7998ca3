/* The move of one of three replicas to a learner; see docs/moves.md.
 *
 * Each process learns the phases of the move after any delay, and deposed primaries run on. One
 * update stands for every record and read. The model checks that the primary of each later ballot
 * has a committed update, and that any one failure leaves an election and a commit possible.
 *
 * MANAGER_LOSS  The managers' state is reverted once.
 * EMPTY_DISK    One process restarts on an empty disk.
 * NO_*          Removes one rule, after which an assertion must fail.
 */
#ifndef MAX_BALLOT
#define MAX_BALLOT 3
#endif

#define SOURCE 2
#define DESTINATION 3
#define PROCESS_COUNT 4

#define COPYING 0
#define PAIRED 1
#define SWAPPED 2
#define ENDED 3

/* Sets of processes are bit masks. */
#define contains(set, process) (((set) >> (process)) & 1)
#define get_member(phase) ((phase) >= SWAPPED -> DESTINATION : SOURCE)
#if defined(NO_PAIRING)
#define is_paired(phase) false
#elif defined(NO_PAIRING_AFTER_SWAP)
#define is_paired(phase) ((phase) == PAIRED)
#else
#define is_paired(phase) ((phase) == PAIRED || (phase) == SWAPPED)
#endif
#define count_index(set, phase) \
  (is_paired(phase) -> contains(set, SOURCE) & contains(set, DESTINATION) \
                     : contains(set, get_member(phase)))
#define is_commit_quorum(set, phase) \
  (contains(set, 0) + contains(set, 1) + count_index(set, phase) >= 2)
#define is_election_quorum(set, phase) \
  (contains(set, 0) + contains(set, 1) + contains(set, get_member(phase)) >= 2)
/* A replica reports its ballot on the connection on which it confirms a sync. */
#define has_synced(process, phase) (phases[process] >= phase && ballots[process] <= manager_ballot)
#define has_old_majority_synced(phase) \
  (has_synced(0, phase) + has_synced(1, phase) + has_synced(SOURCE, phase) >= 2)
#ifdef NO_PAIRED_QUORUM
#define has_paired_quorum(primary) true
#else
#define has_paired_quorum(primary) is_commit_quorum(acknowledgments[primary], PAIRED)
#endif
#ifdef NO_SYNC_BEFORE_SWAP
#define is_pairing_synced true
#else
#define is_pairing_synced has_old_majority_synced(PAIRED)
#endif
#ifdef NO_SYNC_BEFORE_END
#define is_swap_synced true
#else
#define is_swap_synced has_old_majority_synced(SWAPPED)
#endif
#ifdef NO_END_BEFORE_PROMOTION
#define may_promote true
#else
#define may_promote (manager_phase != SWAPPED)
#endif
#ifdef NO_BALLOT_BEFORE_END
#define announced_ballot 0
#else
#define announced_ballot (manager_phase == ENDED -> end_ballot : 0)
#endif
#define get_log_rank(process) (2 * log_ballots[process] + has_update[process])

byte manager_phase = COPYING;
byte manager_ballot = 1;
/* The primary of this ballot has reported that a paired quorum has its log. */
byte reported_ballot;
/* This ballot precedes the end on every connection. */
byte end_ballot;
/* The managers have heard from a majority since they lost their state. */
bool is_confirmed = true;

byte phases[PROCESS_COUNT];
byte ballots[PROCESS_COUNT];
byte log_ballots[PROCESS_COUNT];
bool has_update[PROCESS_COUNT];
bool is_voter[PROCESS_COUNT];
bool is_primary[PROCESS_COUNT];
/* Of each primary: the processes that have acknowledged its whole log. */
byte acknowledgments[PROCESS_COUNT];

bool is_written, has_faulted;
byte commit_ballot;
/* The highest ballot whose primary started without the update. */
byte ballot_without_update;

inline raise_ballot(process, ballot) {
  if
  :: ballots[process] < ballot ->
     ballots[process] = ballot; is_primary[process] = false; acknowledgments[process] = 0
  :: else
  fi
}

inline adopt_state(process) {
  manager_phase = (phases[process] > manager_phase -> phases[process] : manager_phase);
  manager_ballot = (ballots[process] > manager_ballot -> ballots[process] : manager_ballot)
}

inline check_state() {
  assert(commit_ballot == 0 || ballot_without_update <= commit_ballot);
  for (first : 0 .. PROCESS_COUNT - 1) {
    second = 15 & ~(1 << first);
#ifdef NO_RUNNING_SOURCE
    second = (manager_phase >= SWAPPED -> second & ~(1 << SOURCE) : second);
#else
    second = (manager_phase == ENDED -> second & ~(1 << SOURCE) : second);
#endif
    assert(is_commit_quorum(second, manager_phase) && is_election_quorum(second, manager_phase))
  }
  first = 0; second = 0
}

active proctype run_move() {
  byte first, second;
  atomic {
    for (first : 0 .. SOURCE) { ballots[first] = 1; log_ballots[first] = 1; is_voter[first] = true }
    if :: first = 0 :: first = SOURCE fi;
    is_primary[first] = true; acknowledgments[first] = 7; first = 0
  }
  do
  :: atomic {
    if :: first = 0 :: first = 1 :: first = 2 :: first = 3 fi;
    if :: second = 0 :: second = 1 :: second = 2 :: second = 3 fi;
    if
    :: is_primary[first] && !is_written ->
       is_written = true; has_update[first] = true; acknowledgments[first] = 1 << first
    :: is_primary[first] && first != second && ballots[second] <= ballots[first] ->
       raise_ballot(second, ballots[first]);
       log_ballots[second] = ballots[first]; has_update[second] = has_update[first];
       is_voter[second] = true;
       acknowledgments[first] = acknowledgments[first] | 1 << second
    :: is_primary[first] && has_update[first] && commit_ballot == 0 &&
       is_commit_quorum(acknowledgments[first], phases[first]) ->
       commit_ballot = ballots[first]

    /* A process exchanges its membership with the managers. */
    :: adopt_state(first); second = announced_ballot; raise_ballot(first, second);
       phases[first] = manager_phase
    :: is_primary[first] && phases[first] == PAIRED && has_paired_quorum(first) ->
       reported_ballot = ballots[first]

    :: manager_phase == COPYING && is_confirmed -> manager_phase = PAIRED
    :: manager_phase == PAIRED && is_confirmed && reported_ballot == manager_ballot && is_pairing_synced ->
       manager_phase = SWAPPED
    :: manager_phase == SWAPPED && is_swap_synced ->
       manager_phase = ENDED; end_ballot = manager_ballot

    /* Two voters elect `first`. */
    :: is_voter[first] && is_voter[second] && get_log_rank(first) >= get_log_rank(second) ->
       adopt_state(first); adopt_state(second);
       if
       :: is_election_quorum(1 << first | 1 << second, manager_phase) &&
          may_promote && manager_ballot < MAX_BALLOT ->
          manager_ballot++; is_confirmed = true;
          raise_ballot(first, manager_ballot); raise_ballot(second, manager_ballot);
          phases[first] = manager_phase; log_ballots[first] = manager_ballot;
          is_primary[first] = true; acknowledgments[first] = 1 << first;
          if
          :: !has_update[first] && manager_ballot > ballot_without_update ->
             ballot_without_update = manager_ballot
          :: else
          fi
       :: is_election_quorum(1 << first | 1 << second, manager_phase) -> is_confirmed = true
       :: else
       fi
#ifdef MANAGER_LOSS
    :: !has_faulted ->
       has_faulted = true; is_confirmed = false;
       manager_phase = COPYING; manager_ballot = 1; reported_ballot = 0
#endif
#ifdef EMPTY_DISK
    :: !has_faulted ->
       has_faulted = true;
       is_voter[first] = false; is_primary[first] = false; has_update[first] = false;
       log_ballots[first] = 0; acknowledgments[first] = 0;
       ballots[first] = manager_ballot; phases[first] = manager_phase
#endif
    fi;
    d_step { check_state() }
  }
  od
}
