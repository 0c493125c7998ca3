/*
 * The poll of the clients before a restart (docs/recovery.md), for the Spin model checker.
 *
 * Time advances in steps of 50 ms, and the node's last replica registers at time 0. One client is
 * the only witness, and that replica relays the poll once the client has connected to it. The client
 * has no server at first, or its connection to the leader fails at any time: silently, or with a
 * reset, which only the leader may receive. That connection may lead through another replica, which
 * reports its end to the leader.
 *
 * Checked: the client has answered when the restart continues. Each NO_* macro removes one rule, and
 * must make the assertion fail.
 */

#define ATTEMPT_TIME 45       /* witness_attempt_timeout */
#define RECONNECT_TIME 8      /* client_reconnect_timeout */
#define REPLY_TIME 10         /* client_reply_timeout */
#define SILENCE_TIME 70       /* After this, a client beside a silent leader tries all replicas. */
#define CONNECT_TIME 7        /* The longest handshake. */
#define RECONNECTION_DELAY(attempt_count) ((attempt_count) * ATTEMPT_TIME + RECONNECT_TIME)

#ifdef NO_RECONNECTION_DELAY
#define FIRST_POLL_TIME RECONNECT_TIME
#else
#define FIRST_POLL_TIME RECONNECTION_DELAY(1)
#endif
#ifdef NO_FURTHER_ATTEMPT
#define SECOND_POLL_DELAY RECONNECTION_DELAY(1)
#else
#define SECOND_POLL_DELAY RECONNECTION_DELAY(2)
#endif
#ifdef NO_LOST_SUBSCRIPTION
#define LOSS_INTERVAL 0
#elif defined(NO_UNNOTICED_RESET)
#define LOSS_INTERVAL RECONNECTION_DELAY(1)
#else
#define LOSS_INTERVAL RECONNECTION_DELAY(2)
#endif

/* The timers count down to 0. */
byte poll_timer = FIRST_POLL_TIME; /* Until the next poll may start. */
byte reply_timer;
byte loss_timer;                   /* While it runs, a poll is incomplete from its start. */
byte connect_timer;                /* The client reaches the replica when it expires, or sooner. */

bit is_subscribed = true; /* In the leader's view. */
bit is_link_intact = true, is_relayed, has_answered;
bit is_polling, is_poll_incomplete, is_repeated, has_restarted;

#define COUNT_DOWN(timer) timer = timer - (timer > 0)
#define IS_CLIENT_REACHABLE (is_link_intact || is_relayed)

inline close_subscription() {
  is_subscribed = false;
  loss_timer = LOSS_INTERVAL;
  is_poll_incomplete = is_poll_incomplete || is_polling
}

active proctype run_poll() {
  if
  :: d_step { is_subscribed = false; is_link_intact = false; connect_timer = ATTEMPT_TIME + CONNECT_TIME }
  :: skip
  fi;
end:
  do
  :: d_step { /* Time passes, unless a step is due. */
       !has_restarted && (IS_CLIENT_REACHABLE || connect_timer > 0) &&
           !(is_polling && (reply_timer == 0 || (IS_CLIENT_REACHABLE && !has_answered))) ->
       COUNT_DOWN(poll_timer);
       COUNT_DOWN(reply_timer);
       COUNT_DOWN(loss_timer);
       COUNT_DOWN(connect_timer)
     }
  :: d_step { is_link_intact -> is_link_intact = false; connect_timer = SILENCE_TIME + CONNECT_TIME }
  :: d_step { is_link_intact -> is_link_intact = false; connect_timer = ATTEMPT_TIME + CONNECT_TIME; close_subscription() }
  :: d_step { is_subscribed && !is_link_intact -> close_subscription() }
  :: d_step { !IS_CLIENT_REACHABLE -> is_relayed = true; connect_timer = 0 }
  :: d_step { is_polling && IS_CLIENT_REACHABLE -> has_answered = true }
  :: d_step { /* Other nodes and reconnecting clients may postpone a poll for any time. */
       !has_restarted && !is_polling && poll_timer == 0 ->
       is_polling = true;
       is_poll_incomplete = loss_timer > 0;
       reply_timer = REPLY_TIME;
       poll_timer = SECOND_POLL_DELAY
     }
  :: d_step { /* Every peer that the servers know has replied, or the poll has timed out. */
       is_polling && (has_answered || reply_timer == 0 && !IS_CLIENT_REACHABLE || !(is_subscribed || is_relayed)) ->
       is_polling = false;
       reply_timer = 0;
#ifndef NO_SECOND_POLL
       is_poll_incomplete = is_poll_incomplete || (is_subscribed && !has_answered);
#endif
       has_restarted = is_repeated || !is_poll_incomplete;
       is_repeated = true;
       assert(!has_restarted || has_answered)
     }
  od
}
