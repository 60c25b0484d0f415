/* The rules of a host's lease. See README.md.
 *
 * The first machine's daemon runs on, restarts, is suspended, and gets its answers late. Its one
 * client reads at will. A successor on another machine fences etcd and a pool of
 * three, waits, and serves. It may restart or lose its disk meanwhile. One pool node may lose its
 * fence, and etcd may be restored once. Any message may be lost, since no step has to be taken.
 */

#define TERM 2  /* In ticks of the first machine's clock, which may miss one tick. */
#define WAIT 3
#define NODES 3
#define ETCD NODES

/* -DWITHOUT=NAME takes one rule out. */
#define EACH_ANSWER_NEEDS_THE_LEASE 1
#define NEW_PROCESS_HAS_NO_LEASE 2
#define TERM_RUNS_FROM_THE_QUESTION 3
#define CLOCK_RUNS_WHILE_SUSPENDED 4
#define MAJORITY_RENEWS 5
#define ONLY_CAUGHT_UP_NODES_RENEW 6
#define RESTORED_ETCD_RENEWS_AFTER_A_ROLL_CALL 7
#define POOL_IS_FENCED_BEFORE_THE_WAIT 8
#define ETCD_IS_FENCED_AFTER_THE_POOL 9
#define WAIT_ALLOWS_FOR_A_SLOW_CLOCK 10
#define DISK_NOTES_THE_WAIT 11
#define ETCD_NOTES_THE_WAIT 12
#define FORGOTTEN_MOVE_MEANS_A_WAIT 13
#define POOL_IS_ASKED_TWICE 14
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define OBEYS(rule, condition) (WITHOUT == rule || (condition))

/* The pool nodes, and then etcd. */
bool is_fenced[NODES + 1];
byte catching_up = NODES;  /* The node that has lost its disk, if any. */
bool has_lost_a_node, was_restored;
bool etcd_names_successor, etcd_notes_wait;

/* The first machine. Each time is what is left of a term, by its clock. */
byte lease;
byte accepted[NODES];      /* By each node's last answer. */
bool is_asking;            /* One question at a time. */
byte asked_of, question;
bool is_accepted;          /* The answer is on its way. */
bool first_needs_roll_call, has_missed_a_tick;

bool is_reading, came_after_successor;

mtype = { off, fencing, outlasting, serving };
mtype successor = off;
bool disk_notes_wait, is_in_second_round;
bool has_fenced[NODES];
byte wait_left;

byte i;                    /* Cleared after each step. */

#define LOWER(time) time = (time > 0 -> time - 1 : 0)
#define MAX(a, b) (a > b -> a : b)
#define MIN(a, b) (a < b -> a : b)
#define OF_A_MAJORITY MAX(MIN(accepted[0], accepted[1]), MIN(MAX(accepted[0], accepted[1]), accepted[2]))
#define HAS_FENCED_A_MAJORITY (has_fenced[0] + has_fenced[1] + has_fenced[2] >= 2)
#define ANY_NODE_IS_FENCED (is_fenced[0] || is_fenced[1] || is_fenced[2])

inline first_clock_ticks() {
  LOWER(lease);
  LOWER(question);
  for (i : 0 .. NODES - 1) { LOWER(accepted[i]) }
  i = 0
}

inline begin_round(is_second) {
  for (i : 0 .. NODES - 1) { has_fenced[i] = false }
  i = 0;
  is_in_second_round = is_second
}

inline end_read() {
  is_reading = false;
  came_after_successor = false
}

/* With a new incarnation, which the first start takes, and any that has no rollback marker. */
inline start_successor(has_disk) {
  disk_notes_wait = (has_disk && disk_notes_wait && WITHOUT != DISK_NOTES_THE_WAIT) ||
                    successor == off ||
                    (!has_disk && etcd_notes_wait && WITHOUT != ETCD_NOTES_THE_WAIT) ||
                    (!has_disk && !etcd_names_successor && WITHOUT != FORGOTTEN_MOVE_MEANS_A_WAIT);
  if
  :: !has_disk -> is_fenced[ETCD] = true; etcd_names_successor = true; etcd_notes_wait = disk_notes_wait
  :: else
  fi;
  begin_round(false);
  wait_left = 0;
  successor = fencing
}

active proctype world() {
end:
  do
  :: atomic { true ->
       LOWER(wait_left);
       if
       :: first_clock_ticks()
       :: !has_missed_a_tick -> has_missed_a_tick = true
       :: WITHOUT == CLOCK_RUNS_WHILE_SUSPENDED
       fi }

  /* The first daemon renews its lease. */
  :: atomic { !is_asking -> is_asking = true; question = TERM; select(asked_of : 0 .. NODES) }
  :: atomic { is_asking && !is_accepted && !is_fenced[asked_of] &&
              (asked_of == ETCD -> OBEYS(RESTORED_ETCD_RENEWS_AFTER_A_ROLL_CALL, !first_needs_roll_call)
                                 : OBEYS(ONLY_CAUGHT_UP_NODES_RENEW, asked_of != catching_up)) ->
       is_accepted = true }
  :: atomic { is_asking ->
       question = (WITHOUT == TERM_RUNS_FROM_THE_QUESTION -> TERM : question);
       if
       :: !is_accepted
       :: is_accepted && (asked_of == ETCD || WITHOUT == MAJORITY_RENEWS) -> lease = MAX(lease, question)
       :: else -> accepted[asked_of] = question; lease = MAX(lease, OF_A_MAJORITY)
       fi;
       is_asking = false; is_accepted = false; asked_of = 0; question = 0 }
  :: atomic { first_needs_roll_call && !ANY_NODE_IS_FENCED -> first_needs_roll_call = false }
  :: atomic { !is_asking ->  /* It restarts. */
       lease = (WITHOUT == NEW_PROCESS_HAS_NO_LEASE -> TERM : 0);
       for (i : 0 .. NODES - 1) { accepted[i] = 0 }
       i = 0;
       end_read() }

  /* Its client. A read that arrived before the successor served may still give the older page. */
  :: atomic { !is_reading -> is_reading = true; came_after_successor = (successor == serving) }
  :: atomic { is_reading && OBEYS(EACH_ANSWER_NEEDS_THE_LEASE, lease > 0) ->
       assert(!came_after_successor);
#ifdef REACH
       assert(successor != outlasting);  /* Fails, which shows that reads are answered at all. */
#endif
       end_read() }

  /* The successor. */
  :: atomic { successor == off -> start_successor(false) }
  :: atomic { successor == fencing || successor == outlasting ->
       if
       :: start_successor(true)
       :: start_successor(false)
       fi }
  :: atomic { successor == fencing ->
       select(i : 0 .. NODES - 1);
       is_fenced[i] = true;
       has_fenced[i] = (i != catching_up);
       i = 0 }
  :: atomic { successor == fencing && HAS_FENCED_A_MAJORITY && !is_in_second_round -> begin_round(true) }
  :: atomic { successor == fencing &&
              OBEYS(POOL_IS_FENCED_BEFORE_THE_WAIT,
                    HAS_FENCED_A_MAJORITY && OBEYS(POOL_IS_ASKED_TWICE, is_in_second_round)) ->
       if
       :: WITHOUT == ETCD_IS_FENCED_AFTER_THE_POOL
       :: else -> is_fenced[ETCD] = true; etcd_names_successor = true; etcd_notes_wait = disk_notes_wait
       fi;
       wait_left = (!disk_notes_wait -> 0 : (WITHOUT == WAIT_ALLOWS_FOR_A_SLOW_CLOCK -> TERM : WAIT));
       begin_round(false);
       successor = outlasting }
  :: atomic { successor == outlasting && wait_left == 0 -> successor = serving }

  /* Faults of the others. A node catches up from its peers and from etcd. */
  :: atomic { !has_lost_a_node ->
       has_lost_a_node = true;
       select(catching_up : 0 .. NODES - 1);
       is_fenced[catching_up] = false }
  :: atomic { catching_up < NODES ->
       is_fenced[catching_up] = ANY_NODE_IS_FENCED || is_fenced[ETCD];
       catching_up = NODES }
  :: atomic { !was_restored ->
       was_restored = true;
       is_fenced[ETCD] = false; etcd_names_successor = false; etcd_notes_wait = false;
       first_needs_roll_call = true }
  od
}
