/*
 * Two directories that take turns at one replica's address (docs/recovery.md, "Watermarks"), for
 * the Spin model checker. restart.pml has the elections among the copies that pass.
 *
 * Safety: once the managers know that a directory has served, an earlier one passes only after it
 * has caught up, or has been confirmed by a quorum that does not need it. Liveness: the directory
 * that was the last voter passes, and so does one whose successor never voted while the node served.
 * Each NO_* macro removes one rule, and must make an assertion fail.
 */

#define MAX_GENERATION 5

/* By directory. */
byte synced_generations[2];
bit has_records[2];

/* The running process. */
bit directory, is_confirmed, is_voter;
byte own_generation = 1, issued_generation = 1;

byte latest_generation = 1, served_generation;
bit has_quorum, is_serving; /* Without this replica. */

/* Only the assertions read these. */
bit is_known_as_former[2];
bit may_be_former[2];

#ifdef NO_SERVED_GENERATION
#define IS_FORMER false
#elif defined(NO_VOTE_BEFORE_SUPERSESSION)
#define IS_FORMER (has_records[directory] && !is_voter && own_generation < latest_generation)
#else
#define IS_FORMER (has_records[directory] && !is_voter && own_generation < served_generation)
#endif
#ifdef NO_QUORUM_FOR_CONFIRMATION
#define MAY_CONFIRM true
#else
#define MAY_CONFIRM (!IS_FORMER || has_quorum)
#endif
#ifdef NO_SYNCED_GENERATION
#define IS_SYNCED true
#else
#define IS_SYNCED (synced_generations[directory] == own_generation)
#endif
#ifdef NO_SERVING_NODE
#define MAY_RECORD true
#else
#define MAY_RECORD is_serving
#endif

inline start_process(new_directory) {
  directory = new_directory;
  is_confirmed = false;
  is_voter = false;
  own_generation = synced_generations[directory];
  latest_generation = latest_generation + (own_generation != latest_generation);
  issued_generation = latest_generation
}

active proctype run_replica() {
  d_step { synced_generations[0] = 1; has_records[0] = true; may_be_former[1] = true }
end:
  do
  :: d_step { latest_generation < MAX_GENERATION -> start_process(0) }
  :: d_step { latest_generation < MAX_GENERATION -> start_process(1) }
  :: d_step { has_quorum = !has_quorum; is_serving = false }
  :: d_step { is_serving = has_quorum }
  :: d_step {
       !is_confirmed && MAY_CONFIRM ->
       is_confirmed = true;
       own_generation = issued_generation;
       is_known_as_former[directory] = is_known_as_former[directory] && !has_quorum
     }
  :: d_step { synced_generations[directory] = own_generation }
  :: d_step { /* The catch-up ends. */
       is_confirmed && has_quorum ->
       is_voter = true;
       has_records[directory] = true;
       is_known_as_former[directory] = false
     }
  :: d_step { is_voter && is_serving -> may_be_former[1 - directory] = true }
  :: d_step { /* The managers get a report. */
       is_voter && IS_SYNCED && MAY_RECORD ->
       served_generation = own_generation;
       is_known_as_former[1 - directory] = true;
       may_be_former[1 - directory] = may_be_former[1 - directory] || is_serving;
       may_be_former[directory] = false
     }
  :: d_step {
       has_records[directory] && !is_voter ->
       assert(IS_FORMER || !is_known_as_former[directory]);
       assert(!IS_FORMER || may_be_former[directory])
     }
  od
}
