/* The rules for sending a catalog as a difference, or in parts. See README.md.
 *
 * pool_reuse.pml takes it for granted that a node stores a catalog whole or not at all. This model
 * checks that: whatever a node shows under a number is what the host made under that number.
 *
 * A catalog has two entries, and a part carries one. There are two senders. One is the host, and the
 * other is a pool node that has some earlier catalog. They send to a third node, which may lose its
 * draft or its disk. Any message may be lost, or arrive after it has been given up.
 */

#ifndef CATALOGS
#define CATALOGS 4
#endif
#define ENTRIES 2
#define HISTORY 2  /* How many catalogs back a sender remembers which entries changed. */

/* -DWITHOUT=NAME takes one rule out. */
#define DRAFT_IS_HIDDEN 1
#define PART_CARRIES_CHANGES 2
#define PART_FOLLOWS_THE_LAST 3
#define DIFFERENCE_NEEDS_ITS_BASE 4
#define HISTORY_REACHES_THE_BASE 5
#define NUMBER_ONLY_RISES 6
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define OBEYS(rule, condition) (WITHOUT == rule || (condition))

/* An entry's value is the number of the catalog that last changed it. Entries are named from 1. */
typedef Catalog { byte number; byte entry[ENTRIES + 1] }
typedef Sender { byte number; byte base; byte after }
typedef Update { byte base; byte after; byte up_to; Catalog contents }  /* 0: not carried. */

Catalog made[CATALOGS + 1];
Sender sender[2];        /* The first is the host. */
Update update, late;
Catalog held, draft;
byte draft_up_to;

/* The choices of one step. They are cleared after it, so they add no states. */
byte s, i, before;

#define ME sender[s]

inline assign_catalog(to, from) {
  to.number = from.number;
  for (i : 1 .. ENTRIES) { to.entry[i] = from.entry[i] }
}
inline assign_update(to, from) {
  to.base = from.base; to.after = from.after; to.up_to = from.up_to;
  assign_catalog(to.contents, from.contents)
}
inline clear_update(it) { it.base = 0; it.after = 0; it.up_to = 0; assign_catalog(it.contents, made[0]) }
inline discard_draft() { assign_catalog(draft, made[0]); draft_up_to = 0 }

inline make_catalog() {
  ME.number++;
  assign_catalog(made[ME.number], made[ME.number - 1]);
  made[ME.number].number = ME.number;
  for (i : 1 .. ENTRIES) {
    if :: made[ME.number].entry[i] = ME.number :: ME.number > 1 fi
  }
}

/* Without a base it is the first part, with a base and `after` a later one, and else a difference. */
inline make_update() {
  if
  :: !OBEYS(HISTORY_REACHES_THE_BASE, ME.base + HISTORY >= ME.number) -> ME.base = 0; ME.after = 0
  :: else
  fi;
  update.base = ME.base; update.after = ME.after;
  update.contents.number = ME.number;
  for (i : 1 .. ENTRIES) {
    if
    :: (ME.base == 0 || ME.after > 0) && i == ME.after + 1 ->
       update.contents.entry[i] = made[ME.number].entry[i];
       update.up_to = (i < ENTRIES -> i : 0)
    :: ME.base > 0 && (ME.after == 0 || (i <= ME.after && WITHOUT != PART_CARRIES_CHANGES)) &&
       made[ME.number].entry[i] > ME.base && made[ME.number].entry[i] + HISTORY > ME.number ->
       update.contents.entry[i] = made[ME.number].entry[i]
    :: else
    fi
  }
  ME.base = ME.number; ME.after = update.up_to
}

inline apply(catalog) {
  if :: update.base == 0 -> assign_catalog(catalog, made[0]) :: else fi;
  catalog.number = update.contents.number;
  for (i : 1 .. ENTRIES) {
    if :: update.contents.entry[i] > 0 -> catalog.entry[i] = update.contents.entry[i] :: else fi
  }
}

inline receive() {
  printf("the node gets catalog %d, on base %d, after entry %d\n",
         update.contents.number, update.base, update.after);
  before = held.number;
  if
  :: !OBEYS(NUMBER_ONLY_RISES, update.contents.number > held.number)
  :: else ->
     if
     :: update.base > 0 && update.after == 0 &&
        OBEYS(DIFFERENCE_NEEDS_ITS_BASE, update.base <= held.number) -> apply(held)
     :: update.base == 0 ||
        (update.after > 0 && update.after == draft_up_to &&
         OBEYS(PART_FOLLOWS_THE_LAST, update.base == draft.number)) ->
        apply(draft);
        draft_up_to = update.up_to;
        if :: OBEYS(DRAFT_IS_HIDDEN, update.up_to == 0) -> assign_catalog(held, draft) :: else fi;
        if :: update.up_to == 0 -> discard_draft() :: else fi
     :: else
     fi
  fi;
  assert(held.number >= before)
}

/* A sender goes on whether or not the node took the update, so it may believe in any base. */
inline send() {
  make_update();
  if :: receive() :: assign_update(late, update) fi
}

active proctype pool() {
  do
  :: atomic {
       if :: s = 0 :: s = 1 fi;
       if
       :: s == 0 && ME.number < CATALOGS -> make_catalog()
       :: s == 1 && ME.number < sender[0].number -> ME.number = sender[0].number
       :: ME.number > 0 -> send()
       :: ME.base = 0; ME.after = 0
       :: late.contents.number > 0 -> assign_update(update, late); clear_update(late); receive()
       :: discard_draft()
       :: printf("the node loses its disk\n"); discard_draft(); assign_catalog(held, made[0])
       fi;
       d_step {
         for (i : 1 .. ENTRIES) { assert(held.entry[i] == made[held.number].entry[i]) }
         clear_update(update);
         s = 0; i = 0; before = 0
       }
     }
  od
}
