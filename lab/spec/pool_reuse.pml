/* The rules for catalogs, fences and the reuse of gaps in pool segments. See README.md.
 *
 * One host has two pages. The pool has three nodes, and each starts with a copy of two segments of
 * one slot. The host's daemon may be succeeded, by one that recovers from the pool or by one that
 * starts on an earlier copy of the disk. The earlier daemon is never stopped. Any request may reach
 * only some of its nodes, and a refill may arrive after it has been given up.
 *
 * With -DMEMORY_GUEST the pages belong to a guest that notes their versions, and an overwrite waits
 * for no catalog. A daemon may then have an old version, which the guest must refuse.
 */

/* The bounds of an instance. Each counts over all daemons. */
#ifndef DAEMONS
#define DAEMONS 2
#endif
#ifndef WRITES
#define WRITES 1
#endif
#ifndef REFILLS
#define REFILLS 2
#endif
#ifndef CATALOGS
#define CATALOGS 2
#endif

/* -DWITHOUT=NAME takes one rule out. */
#define SWITCH_AFTER_TWO_COPIES 1
#define SWITCH_ONLY_IF_UNCHANGED 2
#define CATALOG_BEFORE_CHANGE 3
#define CATALOG_ON_TWO_NODES 4
#define CATALOG_BEFORE_REUSE 5
#define COUNTER_BEFORE_REUSE 6
#define REFILL_NAMES_ITS_BASE 7
#define REPAIR_RAISES_GENERATION 8
#define SUMMARY_OF_CATALOGS_GENERATION 9
#define NODES_REFUSE_EARLIER_EPOCHS 10
#define START_HEARS_ALL_BUT_ONE 11
#define CATALOG_BEFORE_SERVING 12
#define REFILL_RAISES_GENERATION 13
#define GUEST_CHECKS_VERSION 14
#define CATALOG_OMITS_DEAD_SLOTS 15
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define OBEYS(rule, condition) (WITHOUT == rule || (condition))

#ifdef MEMORY_GUEST
#define NOTES_VERSIONS true
#else
#define NOTES_VERSIONS false
#endif

/* A page is in slot 0, in slot 1, or one of these. */
#define LOCAL 2
#define LOST 3
#define NO_PAGE 2

/* Catalog numbers and generations are ordered by epoch first. A daemon's epoch is its index. */
#define SERIAL(epoch, count) (16 * (epoch) + (count))
#define EPOCH_OF(serial) ((serial) / 16)

typedef Copy { byte generation; byte page; byte version }
typedef Catalog { byte number; bool lists[2]; byte generation[2] }
typedef Node { byte fence; Catalog catalog; Copy copy[2] }
typedef Disk { byte place[2]; byte version[2]; byte generation[2] }
typedef Refill { byte slot; byte base; Copy contents }

typedef Daemon {
  Disk disk;
  bool serves;
  bool is_unlisted[2];   /* Two nodes have a catalog without the slot, and no later one has it. */
  bool is_on_record[2];  /* The commit that emptied the slot is known to a majority. */
}

Node node[3];
Daemon daemon[DAEMONS];
byte newest;
Disk disk_copy;          /* Of the first daemon's disk. */
bool has_disk_copy, is_disk_copy_old;
Refill earlier;          /* Holds `late` during a step. */
Refill late;             /* Given up, but still on its way. */
byte writes, refills, catalogs;
bool has_repaired;

/* What the promises are judged by. No daemon reads these. */
byte acknowledged[2];    /* A memory guest has this in its notes. */
bool is_settled[2];      /* The page must outlast the host's disk. */
bool was_written_by_newest[2];
bool is_on_disk_copy;    /* Until that daemon serves, the contents of either disk would be right. */

/* The choices of one step. They are cleared after it, so they add no states. */
byte d, p, s, a, b, i, n, base;
bool reaches_both, is_changed;

#define ME daemon[d]
#define IS_GAP(slot) (ME.disk.place[0] != slot && ME.disk.place[1] != slot)
#define IS_REPORTED(slot) (IS_GAP(slot) && (WITHOUT != CATALOG_OMITS_DEAD_SLOTS || ME.is_unlisted[slot]))
#define ADMITS(at, epoch) OBEYS(NODES_REFUSE_EARLIER_EPOCHS, epoch >= node[at].fence)
#define HAS_RECORD(at) (node[at].copy[daemon[newest].disk.place[p]].page == p && \
                        node[at].copy[daemon[newest].disk.place[p]].version == acknowledged[p])
#define IS_CURRENT(at) (daemon[newest].disk.version[at] == acknowledged[at])
#define IS_ACCEPTED(at) (!NOTES_VERSIONS || OBEYS(GUEST_CHECKS_VERSION, IS_CURRENT(at)))

inline choose_bit(x) { if :: x = 0 :: x = 1 fi }
inline choose_node(x) { if :: x = 0 :: x = 1 :: x = 2 fi }
inline choose_pair() { choose_node(a); if :: b = (a + 1) % 3 :: b = (a + 2) % 3 fi }
inline choose_daemon() { if :: d = newest :: newest > 0 -> d = newest - 1 fi }
inline assign_copy(to, from) {
  to.generation = from.generation; to.page = from.page; to.version = from.version
}
inline assign_disk(to, from) {
  for (i : 0 .. 1) {
    to.place[i] = from.place[i]; to.version[i] = from.version[i];
    to.generation[i] = from.generation[i]
  }
}

inline forget_disk_copy() {
  has_disk_copy = false; is_disk_copy_old = false;
  for (i : 0 .. 1) { disk_copy.place[i] = 0; disk_copy.version[i] = 0; disk_copy.generation[i] = 0 }
}

inline commit() { is_disk_copy_old = is_disk_copy_old || (has_disk_copy && d == 0) }

/* An earlier daemon acknowledges writes too, so the newest may not serve what they replaced. */
inline overwrite() {
  writes++;
  printf("daemon %d overwrites page %d\n", d, p);
  ME.disk.place[p] = LOCAL;
  ME.disk.version[p] = writes;
  if
  :: d == newest -> acknowledged[p] = writes; was_written_by_newest[p] = true
  :: d != newest && !was_written_by_newest[p] -> acknowledged[p] = writes
  :: else
  fi;
  is_settled[p] = is_settled[p] && d != newest && !NOTES_VERSIONS;
  commit()
}

inline swap_out() {
  choose_daemon(); choose_bit(p);
  if
  :: ME.serves && (NOTES_VERSIONS || ME.disk.place[p] >= LOCAL ||
                   OBEYS(CATALOG_BEFORE_CHANGE, ME.is_unlisted[ME.disk.place[p]])) -> overwrite()
  :: else
  fi
}

inline store_catalog(at) {
  if
  :: ADMITS(at, d) ->
     n++;
     if
     :: SERIAL(d, catalogs) > node[at].catalog.number ->
        node[at].catalog.number = SERIAL(d, catalogs);
        for (i : 0 .. 1) {
          node[at].catalog.lists[i] = !IS_REPORTED(i) && i != s;
          node[at].catalog.generation[i] = ME.disk.generation[i]
        }
     :: else
     fi
  :: else
  fi
}

/* The catalog withholds slot `s`, if that is one, for a change that is waiting. */
inline publish() {
  catalogs++;
  choose_daemon(); choose_node(a); b = (a + 1) % 3; choose_bit(reaches_both);
  if :: s = LOCAL :: !IS_GAP(0) -> s = 0 :: !IS_GAP(1) -> s = 1 fi;
  d_step {
    printf("daemon %d sends a catalog to %d nodes from node %d on, withholding %d\n",
           d, 1 + reaches_both, a, s);
    store_catalog(a);
    if :: reaches_both -> store_catalog(b) :: else fi;
    reaches_both = n > 0 && OBEYS(CATALOG_ON_TWO_NODES, n == 2);
    ME.serves = ME.serves || reaches_both;
    for (i : 0 .. 1) {
      ME.is_unlisted[i] = (IS_REPORTED(i) || i == s) && (ME.is_unlisted[i] || reaches_both);
      if
      :: ME.disk.place[i] < LOCAL && ME.disk.place[i] == s -> is_settled[i] = false
      :: ME.disk.place[i] < LOCAL && ME.disk.place[i] != s && reaches_both && d == newest ->
         is_settled[i] = IS_ACCEPTED(i)
      :: else
      fi
    }
  }
}

/* Every start hears one of the majority that has the counter, so an older copy is of no more use. */
inline record_counter() {
  choose_daemon();
  if
  :: ADMITS(0, d) + ADMITS(1, d) + ADMITS(2, d) >= 2 ->
     printf("daemon %d records its counter\n", d);
     ME.is_on_record[0] = IS_GAP(0); ME.is_on_record[1] = IS_GAP(1);
     if :: is_disk_copy_old -> forget_disk_copy() :: else fi
  :: else
  fi
}

inline deliver_refill(at) {
  if
  :: ADMITS(at, EPOCH_OF(late.contents.generation)) &&
     OBEYS(REFILL_NAMES_ITS_BASE, node[at].copy[late.slot].generation == late.base) &&
     OBEYS(REFILL_RAISES_GENERATION, late.contents.generation > late.base) ->
     printf("node %d puts page %d into slot %d\n", at, late.contents.page, late.slot);
     assign_copy(node[at].copy[late.slot], late.contents);
     n++
  :: else
  fi
}

inline forget_late_refill() {
  late.slot = 0; late.base = 0;
  late.contents.generation = 0; late.contents.page = 0; late.contents.version = 0
}

/* Moves a page into a gap: a demotion, or a compaction if it is in the other slot. */
inline refill() {
  choose_daemon(); choose_bit(p); choose_bit(s); choose_node(a); b = (a + 1) % 3;
  base = node[a].copy[s].generation;
  if
  :: ME.serves && ME.disk.place[p] != LOST && IS_GAP(s) && base >= ME.disk.generation[s] &&
     OBEYS(CATALOG_BEFORE_REUSE, ME.is_unlisted[s]) &&
     OBEYS(COUNTER_BEFORE_REUSE, ME.is_on_record[s]) ->
     refills++;
     earlier.slot = late.slot; earlier.base = late.base;
     assign_copy(earlier.contents, late.contents);
     late.slot = s; late.base = base; late.contents.generation = SERIAL(d, refills);
     late.contents.page = p; late.contents.version = ME.disk.version[p];
     if
     :: skip  /* It is given up before it has arrived anywhere. */
     :: deliver_refill(a);
        if :: deliver_refill(b) :: skip fi;
        if
        :: ME.disk.place[p] == LOCAL && writes < WRITES -> overwrite(); is_changed = true
        :: skip
        fi;
        if
        :: n > 0 && OBEYS(SWITCH_AFTER_TWO_COPIES, n == 2) &&
           OBEYS(SWITCH_ONLY_IF_UNCHANGED, !is_changed) ->
           printf("daemon %d switches page %d to slot %d\n", d, p, s);
           ME.disk.place[p] = s; ME.disk.version[p] = late.contents.version;
           ME.disk.generation[s] = late.contents.generation;
           ME.is_unlisted[s] = false; ME.is_on_record[s] = false;
           commit()
        :: else
        fi;
        late.slot = earlier.slot; late.base = earlier.base;
        assign_copy(late.contents, earlier.contents)
     fi;
     earlier.slot = 0; earlier.base = 0;
     earlier.contents.generation = 0; earlier.contents.page = 0; earlier.contents.version = 0
  :: else
  fi
}

inline repair() {
  choose_pair(); choose_bit(s);
  if
  :: OBEYS(REPAIR_RAISES_GENERATION, node[a].copy[s].generation > node[b].copy[s].generation) ->
     printf("node %d copies slot %d to node %d\n", a, s, b);
     assign_copy(node[b].copy[s], node[a].copy[s]);
     has_repaired = true
  :: else
  fi
}

/* The nodes are alike, so the first successor may as well hear nodes 0 and 1. */
inline choose_nodes_to_hear() {
  if :: newest == 0 -> a = 0; b = 1 :: else -> choose_pair() fi;
  if :: WITHOUT == START_HEARS_ALL_BUT_ONE -> b = a :: else fi
}

inline take_over() {
  newest++;
  d = newest;
  printf("daemon %d fences nodes %d and %d\n", d, a, b);
  node[a].fence = d; node[b].fence = d;
  forget_disk_copy();
  is_on_disk_copy = false;
  ME.serves = WITHOUT == CATALOG_BEFORE_SERVING;
  was_written_by_newest[0] = false; was_written_by_newest[1] = false
}

/* The host has lost its disk. It takes each listed slot's owner from some node's summary. */
inline recover() {
  choose_nodes_to_hear();
  take_over();
  if :: node[b].catalog.number > node[a].catalog.number -> a = b :: else fi;
  ME.disk.place[0] = LOST; ME.disk.place[1] = LOST;
  for (s : 0 .. 1) {
    ME.disk.generation[s] = node[a].catalog.generation[s];
    if
    :: node[a].catalog.lists[s] ->
       choose_node(n);
       do
       :: OBEYS(SUMMARY_OF_CATALOGS_GENERATION,
                node[n].copy[s].generation >= ME.disk.generation[s]) -> break
       :: else -> n = (n + 1) % 3
       od;
       p = node[n].copy[s].page;
       if
       :: p != NO_PAGE && ME.disk.place[p] == LOST ->
          ME.disk.place[p] = s; ME.disk.version[p] = node[n].copy[s].version
       :: else
       fi
    :: else
    fi
  }
  for (p : 0 .. 1) { assert(!is_settled[p] || (ME.disk.place[p] != LOST && IS_ACCEPTED(p))) }
}

/* No node knows better, so the copy counts as the current disk. All of its records must be there. */
inline start_on_disk_copy() {
  printf("the next daemon starts on the copy of the disk\n");
  assign_disk(daemon[1].disk, disk_copy);
  choose_nodes_to_hear();
  take_over();
  is_on_disk_copy = true;
  for (p : 0 .. 1) {
    if :: !NOTES_VERSIONS -> acknowledged[p] = ME.disk.version[p] :: else fi;
    is_settled[p] = false; was_written_by_newest[p] = true
  }
}

inline check_promises() {
  for (p : 0 .. 1) {
    assert(newest > 0 || IS_ACCEPTED(p));  /* Only a new daemon may cost the guest a page. */
    if
    :: daemon[newest].serves && daemon[newest].disk.place[p] != LOST && IS_ACCEPTED(p) ->
       assert(IS_CURRENT(p));
       if
       :: daemon[newest].disk.place[p] != LOCAL ->
          assert(HAS_RECORD(0) + HAS_RECORD(1) + HAS_RECORD(2) >= 2)
       :: else
       fi
    :: else
    fi
  }
}

/* Page 0 has settled in slot 0. Page 1 is local, and slot 1 is a gap that may be filled. */
inline set_up() {
  for (n : 0 .. 2) {
    node[n].copy[1].page = NO_PAGE;
    node[n].catalog.lists[0] = true
  }
  ME.disk.place[1] = LOCAL;
  ME.serves = true; ME.is_unlisted[1] = true; ME.is_on_record[1] = true;
  is_settled[0] = true;
  n = 0
}

active proctype cluster() {
  d_step { set_up() }
  do
  :: atomic {
       if
       :: writes < WRITES -> swap_out()
       :: catalogs < CATALOGS -> publish()
       :: refills < REFILLS -> refill()
       :: record_counter()
       :: !has_repaired -> repair()
       :: late.contents.generation > 0 -> choose_node(a); deliver_refill(a); forget_late_refill()
       :: newest == 0 && !has_disk_copy ->
          printf("the disk is copied\n"); has_disk_copy = true; assign_disk(disk_copy, ME.disk)
       :: newest == 0 && has_disk_copy -> start_on_disk_copy()
       :: newest + 1 < DAEMONS && (daemon[newest].serves || !is_on_disk_copy) -> recover()
       fi;
       d_step {
         check_promises();
         d = 0; p = 0; s = 0; a = 0; b = 0; i = 0; n = 0; base = 0;
         reaches_both = false; is_changed = false
       }
     }
  od
}
