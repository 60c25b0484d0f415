/* The rules of a host's ledger, as ledger.md states them.
 *
 * The host has one page. It may run on two machines at once, and start on its own disk, on an
 * earlier copy, or on an empty one. Pool nodes reboot, lose their disks with or without noticing,
 * join and leave. etcd may go back to the beginning. Any message may be lost, since no step has to
 * be taken.
 *
 * No read may give a version that is dead: one that was refused or overwritten, or that an earlier
 * daemon left unanswered and a later one has gone without. And the page may be lost only with the
 * disk that had its only copy.
 */

#ifndef NODES
#define NODES 3
#endif
#ifndef FIRST_SET
#define FIRST_SET (NODES > 4 -> 15 : ALL)  /* The other nodes may join it. */
#endif
#ifndef IN_POOL
#define IN_POOL (NODES > 0)  /* Where the page begins. */
#endif
#ifndef MEMORY_GUEST
#define MEMORY_GUEST 0  /* Otherwise the page is a swap disk's. */
#endif
#ifndef ONLY_EMPTY_DISKS
#define ONLY_EMPTY_DISKS 0
#endif
#ifndef IN_PIECES
#define IN_PIECES 0  /* Whether heads and catalogs travel apart. */
#endif
#ifndef RIVALS
#define RIVALS 0  /* Whether a daemon runs on while another starts. */
#endif
#ifndef RESTARTS
#define RESTARTS 0
#endif
#ifndef ERA
#define ERA 0  /* 1: etcd is restored. 2: it has a cold start on old disks.
                * 3: it is external, and nobody announces its restore.
                * 4: it goes back, and that is announced while the host starts. */
#endif
#ifndef CUT_SHORT
#define CUT_SHORT 0  /* Whether a start may end after its first commit. */
#endif
#ifndef RECENT_COPY
#define RECENT_COPY 0  /* Whether etcd's old disks have the last set that the first daemon numbered. */
#endif
#ifndef WATCHED
#define WATCHED 0  /* Whether the last node sees each root, as by rule 14. */
#endif

/* How often each of these may happen. */
#ifndef WRITES
#define WRITES 1
#endif
#ifndef MOVES
#define MOVES 0  /* To and from the pool, and reuses of the page's slot. */
#endif
#ifndef STARTS
#define STARTS 1
#endif
#ifndef PROPOSALS
#define PROPOSALS 0
#endif
#ifndef COPIES
#define COPIES 0  /* Of a catalog, from one node to another. */
#endif
#ifndef FAULTS
#define FAULTS 0  /* Of pool nodes, one for each at most. */
#endif
#ifndef DRAINS
#define DRAINS 0  /* In good order. A node that leaves by a fault hands nothing over. */
#endif
#ifndef UNNOTICED
#define UNNOTICED 0  /* If not 0, only so many disks are lost, and nobody notices. */
#endif
#ifndef ALSO_NOTICED
#define ALSO_NOTICED 0  /* Whether other disks may be lost all the same. */
#endif

/* -DWITHOUT=NAME takes one rule out. */
#define COMMIT_BEFORE_RECORD 1
#define REFUSAL_BEFORE_COMMIT 2
#define READ_AFTER_RECORD 3
#define MAJORITY_OF_THE_SET 4
#define DROP_ON_THREE 5
#define RECEIPT_NAMES_THE_BOOT 6
#define ROOT_LISTS_THE_DROPS 7
#define DISK_LISTS_THE_DROPS 8
#define ROOT_TAKES_THE_HEAD 9
#define BOTH_SETS_WHILE_IN_DOUBT 10
#define DISK_NOTES_THE_PROPOSAL 11
#define WITNESS_REFUSES_EARLIER_EPOCHS 12
#define ROOT_REFUSES_EARLIER_EPOCHS 13
#define ONLY_THE_SAME_BOOT_VOUCHES 14
#define ORDER_AFTER_A_LOST_MAJORITY 15
#define CATALOG_REACHES_THE_FLOOR 16
#define ORDER_FOR_OTHER_LAST_WRITES 17
#define RETURNING_DISK_TAKES_THE_CATALOG 18
#define HEAD_BEFORE_SERVING 19
#define CATALOG_BEFORE_SERVING 20
#define LEASE_ENDS_BEFORE_THE_FIRST_HEAD 21
#define CATALOG_BEFORE_REUSE 22
#define HEAD_BEFORE_REUSE 23
#define GUEST_CHECKS_VERSION 24
#define ROLL_CALL_IN_A_NEW_ERA 25
#define START_HEARS_ALL_IN_A_NEW_ERA 26
#define ORDER_AFTER_A_RESTORE 27
#define RETURNING_RECOVERED_DISK_IS_OLD 28
#define ORDER_FOR_AN_UNNAMED_CATALOG 29
#define ORDER_AFTER_THREE_LOSSES 30
#define BLIND_RECOVERY_NAMES_NO_CHANGE 31
#define FENCE_ON_TWO 32
#define RECOVERY_HEARS_ALL 33
#define ORDER_FOR_AN_UNSURE_PAIR 34
#define START_HEARS_THE_SET 35
#define ORDER_AFTER_A_LOST_PAIR 36
#define DISK_NOTES_THE_CATCH_UP 37
#define START_STAYS_IN_ITS_ERA 38
#define ROLL_CALL_NAMES_THE_BOOT 39
#define LEASE_NAMES_THE_BOOT 40
#define OLD_DISK_KEEPS_A_GUESTS_PAGES 41
#define DRAIN_HANDS_OVER_THE_HEAD 42
#define START_FINDS_THE_HANDED_HEAD 43
#define START_HEARS_EVERY_NODE 44
#define START_READS_AGAIN_AFTER_A_DRAIN 45
#define ORDER_BESIDE_A_LOST_MAJORITY 46
#define ORDER_FOR_A_FORGOTTEN_SET 47
#define BEQUEST_SHOWS_A_LATER_FENCE 48
#define ORDER_AFTER_A_COLD_START 49
#define LAPSED_LEASE_NEEDS_THE_POOL 50
#define START_KEEPS_ITS_EPOCH 51
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define HAS(rule) (WITHOUT != rule)
#define OBEYS(rule, condition) (WITHOUT == rule || (condition))

/* -DNEVER=NAME claims that something does not happen. */
#define AN_ORDER 1
#define AN_OVERWRITE_WITHOUT_THE_POOL 2
#define A_RECOVERY_FROM_A_NEW_SET 3
#define A_DISK_THAT_COMES_BACK 4
#ifndef NEVER
#define NEVER 0
#endif

/* -DTRY=NAME shortens a wait in a way that was rejected. */
#define ALL_NODES_BUT_ONE 1
#define ONLY_THE_ROOTS_SET 2
#define NO_ROLL_CALL_UNDER_A_LEASE 3
#ifndef TRY
#define TRY 0
#endif

#define ALL ((1 << NODES) - 1)
#define ONE(n) (1 << (n))
#define SIZE(m) (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1) + ((m) >> 4 & 1))
#define LOST 7            /* In place of a version. */
#define FIRST(epoch) ((epoch) * 8)  /* Commits, heads and catalogs share these numbers. */

/* A node has one fault at most, so one bit for each node stands for its boot id, and one for its
 * disk id. */
typedef Set { byte nodes; byte boots; byte disks }
#define COPY_SET(a, b) a.nodes = b.nodes; a.boots = b.boots; a.disks = b.disks
#define CLEAR_SET(a) a.nodes = 0; a.boots = 0; a.disks = 0
#define IS_POOL_OF_TWO(set) (FIRST_SET == 3 && set.nodes == 3)
#define QUORUM(set) (SIZE(set.nodes) / 2 + 1)

typedef Head {
  byte number; byte change; byte catalog; byte floor; bit is_open_ended; bit machine;
  byte stands_in_for  /* The last run before the recoveries, unless it is open-ended. */
}
#define COPY_HEAD(a, b) a.number = b.number; a.change = b.change; a.floor = b.floor; \
  a.catalog = b.catalog; a.is_open_ended = b.is_open_ended; a.machine = b.machine; \
  a.stands_in_for = b.stands_in_for
#define CLEAR_HEAD(a) a.number = 0; a.change = 0; a.floor = 0; a.catalog = 0; \
  a.is_open_ended = 0; a.machine = 0; a.stands_in_for = 0
#define FIRST_HEAD(a) CLEAR_HEAD(a); a.number = FIRST(1); a.change = FIRST(1); a.floor = FIRST(1); \
  a.catalog = FIRST(1); a.is_open_ended = 1

typedef Disk {
  Head head;
  byte version; bit in_pool;
  bit is_recovered;  /* It has changed nothing since a recovery. */
  bit is_overtaken;  /* It has yet to take the catalog. */
  byte dropped   /* A bit for each version whose pool copy it has given up. */
}
#define COPY_DISK(a, b) COPY_HEAD(a.head, b.head); a.version = b.version; a.in_pool = b.in_pool; \
  a.is_recovered = b.is_recovered; a.is_overtaken = b.is_overtaken; a.dropped = b.dropped
#define CLEAR_DISK(a) CLEAR_HEAD(a.head); a.version = 0; a.in_pool = 0; a.is_recovered = 0; \
  a.is_overtaken = 0; a.dropped = 0

/* etcd */
bit era, has_gone_back;
byte root_epoch = 1; Set root_set; Head root_head; byte root_dropped; bit root_era;

/* The pool */
Head heads[NODES + 1]; byte catalogs[NODES + 1]; byte fences[NODES + 1];
byte listing;  /* The nodes whose catalogs list the slot. */
byte rebooted, emptied, left, drained;
#if DRAINS
Head handed[NODES]; byte handed_by[NODES]; byte had_later_fence;
#define FORGET_HANDED(n) CLEAR_HEAD(handed[n]); handed_by[n] = 0
#else
#define FORGET_HANDED(n) skip
#endif
byte slot;     /* The version that it holds. */

mtype = { off, reading, publishing, serving };
typedef Daemon {
  mtype phase = off; byte epoch; bit era; bit has_lease; bit is_unanswered;
  Set set; Set proposed;
  byte has_head; byte has_catalog;  /* By their receipts. */
  byte boots; byte disks;           /* In each node's last answer. */
  /* What a start has read. */
  byte heard; Head top; byte catalog; bit is_listed; byte root_catalog; byte dropped; bit root_era;
  byte handed_by
}
Daemon daemons[2]; Disk disks[2]; Disk copy;
#define me daemons[d]
#define disk disks[d]
#define other daemons[1 - d]

/* A swap of the root whose answer was lost, and which etcd may yet apply. */
byte late_epoch; Set late_set; Head late_head; byte late_dropped; bit late_era;

/* The checks' own. */
byte dead, last_version, guest_version, earlier_versions[2];
bit may_be_lost = !IN_POOL; bit had_other_disk, only_etcd_knew;
byte writes, moves, starts, proposals, copies, unnoticed;
hidden byte i; hidden byte is_old; hidden byte kept; hidden byte is_kept_later;

#define COUNTED(set, nodes_) SIZE(set.nodes & (nodes_) & \
  (HAS(RECEIPT_NAMES_THE_BOOT) -> ~(set.boots ^ me.boots) : ALL))
#define IN_DOUBT (me.proposed.nodes != 0 && HAS(BOTH_SETS_WHILE_IN_DOUBT))
#define NEEDED(set) (QUORUM(set) - !HAS(MAJORITY_OF_THE_SET))
#define IS_MAJORITY(nodes_) (COUNTED(me.set, nodes_) >= NEEDED(me.set) && \
  (!IN_DOUBT || COUNTED(me.proposed, nodes_) >= NEEDED(me.proposed)))
#define THREE (2 + HAS(DROP_ON_THREE))
#define CATALOG_ON_THREE (COUNTED(me.set, me.has_catalog) >= THREE && \
  (!IN_DOUBT || COUNTED(me.proposed, me.has_catalog) >= THREE))
/* A start's own roll call gives it its first lease, and only a later start ends that. */
#define HAS_LAPSED (me.phase == serving && !me.has_lease && me.epoch <= STARTS)
#define OWNS_ROOT (OBEYS(ROOT_REFUSES_EARLIER_EPOCHS, root_epoch <= me.epoch) && \
  OBEYS(ROLL_CALL_IN_A_NEW_ERA, me.era == era) && \
  OBEYS(LAPSED_LEASE_NEEDS_THE_POOL, ERA != 3 || NODES == 0 || !HAS_LAPSED))
#define ACCEPTS(n) (n < NODES && !(left & ONE(n)) && \
  OBEYS(WITNESS_REFUSES_EARLIER_EPOCHS, fences[n % (NODES + 1)] <= me.epoch))
#define ACCEPTING (ACCEPTS(0) | ACCEPTS(1) << 1 | ACCEPTS(2) << 2 | ACCEPTS(3) << 3 | ACCEPTS(4) << 4)
#define ENDS_ROLL_CALL(set) (COUNTED(set, ACCEPTING & ~(me.boots ^ rebooted)) >= \
  (IS_POOL_OF_TWO(set) && ERA == 2 -> 1 : NEEDED(set)))
#if DRAINS
#define HEIR_OF(n) (ACCEPTS(n) && handed[n % NODES].number < FIRST(me.epoch + 1) -> handed_by[n % NODES] : 0)
#define BEQUEATHED ((HEIR_OF(0) | HEIR_OF(1) | HEIR_OF(2) | HEIR_OF(3) | HEIR_OF(4)) & ~had_later_fence)
#else
#define BEQUEATHED 0
#endif
#define HEARS_EVERY_NODE (NODES > 0 && (ACCEPTING | left) == ALL && \
  SIZE(me.set.nodes & (left & ~BEQUEATHED | (me.set.disks ^ emptied))) < 2)
/* Without a pool, each run numbers its empty set anew, and its disk notes that. Only the order after
 * each cold start meets a recent copy. It is left out otherwise, since it would hide the first rule. */
#define MAY_BE_REPLACED (NODES == 0 && ((RECENT_COPY && HAS(ORDER_AFTER_A_COLD_START)) || \
  (HAS(ORDER_FOR_A_FORGOTTEN_SET) && disk.head.number >= FIRST(1 + RECENT_COPY))))
/* The last daemon needs no record, since nobody would read it. */
#define IS_LAST (me.epoch > STARTS && !(RIVALS && ERA) && ERA != 4)
#define AWAITS_ANNOUNCEMENT (ERA == 4 && has_gone_back && !era)
#define IS_RECORDING ((me.phase == publishing || me.phase == serving) && !IS_LAST)

/* ---- The checks ---- */

inline observe() {
  assert(!(dead & ONE(disk.version)));
  dead = dead | (ONE(disk.version) - 1) | (earlier_versions[d] & ~ONE(disk.version))
}

inline read_page() {
  if
  :: disk.version == LOST
  :: disk.version != LOST && MEMORY_GUEST ->
     assert(disk.version == guest_version || HAS(GUEST_CHECKS_VERSION));
     assert(disk.version == guest_version || had_other_disk)
  :: else -> observe()
  fi;
  assert(!disk.in_pool || slot == disk.version || other.epoch > me.epoch || !me.has_lease)
}

/* ---- A running host ---- */

inline commit(is_change) {
  disk.head.number++; me.has_head = 0;
  if
  :: is_change -> disk.head.change = disk.head.number; disk.head.is_open_ended = 1; disk.is_recovered = 0;
     disk.head.stands_in_for = 0
  :: else
  fi
}

inline leave_pool() {
  may_be_lost = 1;
  if
  :: disk.in_pool ->
     disk.in_pool = 0; disk.head.catalog = disk.head.number; me.has_catalog = 0;
     disk.dropped = (MEMORY_GUEST -> 0 : disk.dropped | ONE(disk.version))
  :: else
  fi
}

inline write_page() {
  writes++; last_version++;
  commit(true); leave_pool(); disk.version = last_version;
  if
  :: MEMORY_GUEST -> guest_version = last_version
  :: else -> me.is_unanswered = 1
  fi; skip
}

inline acknowledge() {
  if
  :: me.is_unanswered -> observe(); assert(NEVER != AN_OVERWRITE_WITHOUT_THE_POOL || me.has_catalog != 0)
  :: else
  fi;
  me.is_unanswered = 0
}

inline note_answer(n) {
  if
  :: (me.boots ^ rebooted) & ONE(n) ->
     me.has_head = me.has_head & ~ONE(n); me.has_catalog = me.has_catalog & ~ONE(n)
  :: else
  fi;
  me.boots = me.boots | (rebooted & ONE(n)); me.disks = me.disks | (emptied & ONE(n));
  fences[n] = (fences[n] > me.epoch -> fences[n] : me.epoch)
}

inline send_head(n) {
  note_answer(n);
  if
  :: disk.head.number >= heads[n].number -> COPY_HEAD(heads[n], disk.head)
  :: else
  fi;
  me.has_head = me.has_head | ONE(n)
}

inline send_catalog(n) {
  note_answer(n);
  if
  :: disk.head.catalog > catalogs[n] ->
     catalogs[n] = disk.head.catalog; listing = listing & ~ONE(n) | disk.in_pool << n
  :: else
  fi;
  me.has_catalog = me.has_catalog | ONE(n);
  disk.head.floor = (SIZE(me.has_catalog) >= 2 -> disk.head.catalog : disk.head.floor);
  disk.dropped = (CATALOG_ON_THREE -> 0 : disk.dropped)
}

inline forget_late_swap() {
  late_epoch = 0; CLEAR_SET(late_set); CLEAR_HEAD(late_head); late_dropped = 0; late_era = 0
}

inline write_root() {
  only_etcd_knew = only_etcd_knew ||
    (ERA == 2 && NODES > 0 && !(IS_MAJORITY(me.has_head) && SIZE(me.has_catalog) >= 2)) ||
    (ERA == 3 && SIZE(me.has_catalog) < 2 && !WATCHED);
#if WATCHED
  COPY_HEAD(heads[NODES - 1], disk.head);
#endif
  if
  :: me.proposed.nodes != 0 -> COPY_SET(me.set, me.proposed); CLEAR_SET(me.proposed)
  :: else
  fi;
  if
  :: HAS(ROOT_TAKES_THE_HEAD) -> COPY_HEAD(root_head, disk.head)
  :: else
  fi;
  disk.dropped = (disk.head.floor == disk.head.catalog -> 0 : disk.dropped);
  root_epoch = me.epoch; root_era = era; COPY_SET(root_set, me.set);
  root_dropped = (HAS(ROOT_LISTS_THE_DROPS) -> disk.dropped : 0);
  forget_late_swap()
}

inline propose(chosen) {
  proposals++;
  me.proposed.nodes = chosen; me.proposed.boots = me.boots & (chosen); me.proposed.disks = me.disks & (chosen);
  if
  :: OWNS_ROOT ->
     late_epoch = me.epoch; late_era = era; COPY_SET(late_set, me.proposed); COPY_HEAD(late_head, disk.head);
     late_dropped = disk.dropped
  :: else
  fi; skip
}

/* The rollback marker confirms the disk, so the daemon loses only what was not on it. */
inline restart() {
  me.has_lease = 0; me.has_head = 0; me.has_catalog = 0;
  if
  :: !HAS(DISK_NOTES_THE_PROPOSAL) -> CLEAR_SET(me.proposed)
  :: else
  fi;
  disk.dropped = (HAS(DISK_LISTS_THE_DROPS) -> disk.dropped : 0)
}

/* ---- A start without a rollback marker ---- */

inline forget_evidence(it) {
  it.heard = 0; CLEAR_HEAD(it.top); it.catalog = 0; it.is_listed = 0; it.root_catalog = 0; it.dropped = 0;
  it.root_era = 0; it.handed_by = 0
}

inline stop(it) {
  forget_evidence(it);
  it.phase = off; it.epoch = 0; it.era = 0; it.has_lease = 0; it.is_unanswered = 0;
  CLEAR_SET(it.set); CLEAR_SET(it.proposed); it.has_head = 0; it.has_catalog = 0; it.boots = 0; it.disks = 0
}

/* The epoch is above every one that a node has seen, which the start has asked beforehand. */
inline take_epoch() {
  stop(me); starts++; forget_late_swap();
  if
  :: !RIVALS -> stop(other)
  :: else
  fi;
  if
  :: starts == STARTS -> CLEAR_DISK(copy)
  :: else
  fi;
  if
  :: starts == STARTS && !RIVALS -> CLEAR_DISK(disks[1 - d]); writes = WRITES; moves = MOVES; proposals = PROPOSALS
  :: else
  fi;
  root_epoch = starts + 1;
  me.phase = reading; me.epoch = root_epoch; me.era = era; me.root_era = root_era;
  COPY_SET(me.set, root_set); COPY_HEAD(me.top, root_head);
  me.root_catalog = root_head.catalog; me.dropped = root_dropped;
  earlier_versions[d] = ONE(last_version + 1) - 1
}

inline fence_and_read(n) {
  note_answer(n); me.heard = me.heard | ONE(n);
  i = (heads[n].floor > me.top.floor -> heads[n].floor : me.top.floor);
  if
  :: heads[n].number > me.top.number -> COPY_HEAD(me.top, heads[n])
  :: else
  fi;
#if DRAINS
  me.handed_by = me.handed_by | handed_by[n];
  i = (handed[n].floor > i -> handed[n].floor : i);
  if
  :: handed[n].number > me.top.number -> COPY_HEAD(me.top, handed[n])
  :: else
  fi;
#endif
  if
  :: catalogs[n] > me.catalog -> me.catalog = catalogs[n]; me.is_listed = listing >> n & 1
  :: else
  fi;
  me.top.floor = i
}

#define VOUCHING SIZE(me.set.nodes & me.heard & \
  (HAS(ONLY_THE_SAME_BOOT_VOUCHES) -> ~(me.set.boots ^ me.boots) : ALL))
#define HAS_HEARD(nodes_) (((nodes_) & ~me.heard & ~left) == 0)
#define IS_NEW_ERA (me.root_era != me.era)
#define LACKS_A_HANDED_HEAD (me.set.nodes & left & ~me.handed_by)
#define HAS_HEARD_ENOUGH (TRY == ALL_NODES_BUT_ONE -> SIZE(me.heard | left) + 1 >= NODES : \
  (TRY == ONLY_THE_ROOTS_SET -> HAS_HEARD(me.set.nodes) : \
  (IS_NEW_ERA && HAS(START_HEARS_ALL_IN_A_NEW_ERA) -> HAS_HEARD(ALL) : \
  ((VOUCHING + QUORUM(me.set) > SIZE(me.set.nodes) && OBEYS(FENCE_ON_TWO, !IS_POOL_OF_TWO(me.set))) || \
   HAS_HEARD((LACKS_A_HANDED_HEAD && HAS(START_FINDS_THE_HANDED_HEAD) -> ALL : me.set.nodes))))))
#define EMPTIED_WITNESSES (me.heard & (me.set.disks ^ me.disks))
#define LOST_WITNESSES SIZE(me.set.nodes & (left | EMPTIED_WITNESSES))
#define LOST_HEADS SIZE(me.set.nodes & (left & ~(me.handed_by & ~(me.set.disks ^ emptied)) | EMPTIED_WITNESSES))
#define HAS_LOST_A_MAJORITY (LOST_HEADS >= QUORUM(me.set))
/* The root names the first boots of the nodes outside its set. */
#define UNSURE (SIZE(me.set.nodes & (me.heard | left)) - VOUCHING + \
  ((ALL & ~me.set.nodes & (me.boots | left | ~me.heard)) != 0))
#define IS_BEHIND (disk.head.number < me.top.number || disk.is_overtaken)
#define HAS_LATER_WRITES (IS_BEHIND && disk.head.change > me.top.change)
#define IS_RECOVERABLE (me.is_listed && (me.catalog > me.root_catalog || !(me.dropped & ONE(slot))))

inline take_pool_copy() {
  /* The record that has taken its place would pass for current. */
  assert(slot != LOST || me.epoch < root_epoch);
  disk.in_pool = 1; disk.version = slot; disk.dropped = 0
}

/* A host that would wait for an order stops here, since the order states its own risk. */
inline judge(is_cut_short) {
  is_old = disk.head.number < me.top.number &&
    (disk.head.change < me.top.change || (disk.is_recovered && HAS(RETURNING_RECOVERED_DISK_IS_OLD)));
  if
  :: ((ERA == 1 || ERA == 4) && IS_NEW_ERA && HAS(ORDER_AFTER_A_RESTORE)) ||
     (IS_NEW_ERA && MAY_BE_REPLACED) ||
     ((ERA == 3 || IS_NEW_ERA) && is_old && UNSURE >= 2 && HAS(ORDER_FOR_AN_UNSURE_PAIR)) ||
     ((ERA == 3 || IS_NEW_ERA) && !is_old && LOST_HEADS >= 2 && HAS(ORDER_AFTER_A_LOST_PAIR)) ||
     (!is_old && HAS_LOST_A_MAJORITY && HAS(ORDER_AFTER_A_LOST_MAJORITY)) ||
     ((IS_BEHIND -> LOST_WITNESSES : LOST_HEADS) + IS_NEW_ERA >= 3 && HAS(ORDER_AFTER_THREE_LOSSES)) ||
     (IS_BEHIND && HAS_LOST_A_MAJORITY && SIZE(me.set.nodes) - VOUCHING >= 3 &&
      HAS(ORDER_AFTER_THREE_LOSSES) && HAS(ORDER_BESIDE_A_LOST_MAJORITY)) ||
     (HAS_LATER_WRITES && !me.top.is_open_ended && me.top.stands_in_for != disk.head.number / 8 &&
      HAS(ORDER_FOR_OTHER_LAST_WRITES)) ||
     (IS_BEHIND && !is_old && disk.dropped && me.catalog > me.top.catalog && HAS(ORDER_FOR_AN_UNNAMED_CATALOG)) ||
     (NODES > 0 && IS_BEHIND && me.catalog < me.top.floor && HAS(CATALOG_REACHES_THE_FLOOR)) ->
     assert(NEVER != AN_ORDER || !HAS_HEARD(ALL));
     stop(me)
  :: else ->
     if
     :: is_old ->
        assert(had_other_disk);
        kept = (MEMORY_GUEST && disk.head.number != 0 && !disk.in_pool -> disk.version : LOST);
        is_kept_later = kept != LOST && kept > slot && HAS(OLD_DISK_KEEPS_A_GUESTS_PAGES);
        CLEAR_DISK(disk); disk.is_recovered = 1;
        disk.version = (HAS(OLD_DISK_KEEPS_A_GUESTS_PAGES) -> kept : LOST);
        disk.head.change = me.top.change; disk.head.is_open_ended = me.top.is_open_ended;
        disk.head.stands_in_for = (me.top.is_open_ended || me.top.stands_in_for -> me.top.stands_in_for : me.top.number / 8);
        if
        :: HAS_LOST_A_MAJORITY && HAS(BLIND_RECOVERY_NAMES_NO_CHANGE) ->
           disk.head.change = 1; disk.head.is_open_ended = 0; disk.head.stands_in_for = 0
        :: else
        fi;
        if
        :: IS_RECOVERABLE && !is_kept_later ->
           take_pool_copy();
           assert(NEVER != A_RECOVERY_FROM_A_NEW_SET || me.set.nodes == FIRST_SET || left == 0)
        :: else -> assert(may_be_lost)
        fi;
        assert(kept != guest_version || disk.version == kept)
     :: else ->
        assert(NEVER != A_DISK_THAT_COMES_BACK || !HAS_LATER_WRITES);
        if
        :: !is_cut_short && IS_BEHIND && IS_RECOVERABLE && !MEMORY_GUEST && HAS(RETURNING_DISK_TAKES_THE_CATALOG) ->
           disk.head.change = (disk.version == slot -> disk.head.change : FIRST(me.epoch));
           take_pool_copy()
        :: else
        fi;
        disk.is_overtaken = is_cut_short && IS_BEHIND && HAS(DISK_NOTES_THE_CATCH_UP);
        disk.head.is_open_ended = 0; disk.head.stands_in_for = 0
     fi;
     other.has_lease = other.has_lease &&
       (is_cut_short || me.top.machine == d || !HAS(LEASE_ENDS_BEFORE_THE_FIRST_HEAD));
     disk.head.number = FIRST(me.epoch); disk.head.machine = d; disk.head.floor = me.top.floor;
     disk.head.catalog = disk.head.number;
     forget_evidence(me);
     me.phase = (is_cut_short -> off : (HAS(HEAD_BEFORE_SERVING) && !IS_LAST -> publishing : serving))
  fi; skip
}

/* Only to save states: once no start or roll call is left to read them, the records do not matter. */
inline forget_records() {
  if
  :: starts == STARTS && daemons[0].phase != reading && daemons[1].phase != reading && !(DRAINS && RIVALS) ->
     for (i : 0 .. NODES) { CLEAR_HEAD(heads[i]); catalogs[i] = 0 }
     listing = 0; CLEAR_HEAD(root_head); CLEAR_SET(root_set); root_dropped = 0;
     CLEAR_DISK(copy); forget_late_swap(); may_be_lost = 0
  :: else
  fi; skip
}

#define STEP(guard, action) :: d_step { guard -> action; forget_records() }
#define WITH_NODE(n) \
  STEP(IS_RECORDING && ACCEPTS(n) && !IN_PIECES, send_head(n); send_catalog(n)) \
  STEP(IS_RECORDING && ACCEPTS(n) && IN_PIECES, send_head(n)) \
  STEP(IS_RECORDING && ACCEPTS(n) && IN_PIECES, send_catalog(n)) \
  STEP(me.phase == reading && ACCEPTS(n) && !(me.heard & ONE(n)), fence_and_read(n))
#define MAY_PROPOSE (me.phase == serving && !IS_LAST && proposals < PROPOSALS && me.proposed.nodes == 0)
#define MAY_MOVE (me.phase == serving && moves < MOVES)
#define MAY_START (starts < STARTS)
#define MAY_JUDGE (me.phase == reading && HAS_HEARD_ENOUGH && me.era == era && \
  OBEYS(RECOVERY_HEARS_ALL, ERA != 3 || !IS_BEHIND || HAS_HEARD(ALL)) && \
  OBEYS(START_HEARS_THE_SET, ERA != 3 || IS_BEHIND || \
        HAS_HEARD((HAS(START_HEARS_EVERY_NODE) -> ALL : me.set.nodes))) && \
  OBEYS(FENCE_ON_TWO, NODES == 0 || SIZE(me.heard) >= 2))
/* Either machine would do for another disk, so it goes to the one that does not run the latest daemon. */
#define IS_SPARE (me.epoch < other.epoch || (me.epoch == other.epoch && d))

proctype host(bit d) {
end:
  do
#if NODES > 0
  WITH_NODE(0) WITH_NODE(1)
#endif
#if NODES > 2
  WITH_NODE(2)
#endif
#if NODES > 3
  WITH_NODE(3)
#endif
#if NODES > 4
  WITH_NODE(4)
#endif
  STEP(me.phase == serving && writes < WRITES, write_page())
  STEP(me.is_unanswered && (IS_LAST || (IS_MAJORITY(me.has_head) && disk.dropped == 0)), acknowledge())
  STEP(me.phase == serving && OWNS_ROOT && !IS_LAST, write_root(); acknowledge())
  STEP(me.is_unanswered && !HAS(REFUSAL_BEFORE_COMMIT), dead = dead | ONE(disk.version); me.is_unanswered = 0)
  STEP(me.phase == serving && (OWNS_ROOT || IS_MAJORITY(ACCEPTING & ~(me.boots ^ rebooted))), me.has_lease = 1)
  STEP(me.phase == serving && ERA == 3 && root_epoch <= me.epoch && HEARS_EVERY_NODE, me.has_lease = 1)
  STEP(me.phase == serving && !HAS(LEASE_NAMES_THE_BOOT) && ACCEPTING == ALL && emptied == 0, me.has_lease = 1)
  STEP(me.phase == serving && (me.has_lease || MEMORY_GUEST) && OBEYS(READ_AFTER_RECORD, !me.is_unanswered),
       read_page())

  STEP(MAY_MOVE && disk.in_pool, moves++; commit(true); leave_pool())
  STEP(MAY_MOVE && !disk.in_pool && disk.version != LOST && slot == LOST && disk.dropped == 0,
       moves++; commit(false); slot = disk.version; disk.in_pool = 1; disk.head.catalog = disk.head.number;
       me.has_catalog = 0)
  STEP(MAY_MOVE && !disk.in_pool && slot != LOST && OBEYS(HEAD_BEFORE_REUSE, IS_MAJORITY(me.has_head)) &&
       OBEYS(CATALOG_BEFORE_REUSE, CATALOG_ON_THREE || (root_epoch == me.epoch && root_head.floor == disk.head.catalog)) &&
       disk.head.change > FIRST(me.epoch), moves++; slot = LOST)

  /* The same nodes in their present boots, or the last four that have not left. */
  STEP(MAY_PROPOSE, propose(me.set.nodes))
  STEP(MAY_PROPOSE, propose(ALL & ~left & ~(NODES > 4 && left == 0)))
  /* Unless the announcement is late, the other rules must hold without this one. */
  STEP(IS_RECORDING && me.era != era && OBEYS(START_STAYS_IN_ITS_ERA, ERA != 4 || me.phase == serving) &&
       ((ENDS_ROLL_CALL(me.set) && (!IN_DOUBT || ENDS_ROLL_CALL(me.proposed))) || HEARS_EVERY_NODE),
       me.era = era)
  STEP(me.phase == serving && !HAS(ROLL_CALL_NAMES_THE_BOOT) &&
       SIZE(me.set.nodes & ACCEPTING & ~emptied) >= QUORUM(me.set), me.era = era)
  STEP(me.phase == serving && NODES == 0 && ERA == 2 && (me.has_lease || !MAY_BE_REPLACED), me.era = era)
  STEP(me.phase == serving && TRY == NO_ROLL_CALL_UNDER_A_LEASE && me.has_lease, me.era = era)
  STEP(me.phase == serving && RESTARTS, restart())

  STEP(MAY_START && disk.head.number != 0 && !ONLY_EMPTY_DISKS, take_epoch())
  STEP(MAY_START && copy.head.number == 0 && !ONLY_EMPTY_DISKS, COPY_DISK(copy, disk))
  STEP(MAY_START && IS_SPARE, COPY_DISK(disk, copy); had_other_disk = 1; take_epoch())
  STEP(MAY_START && IS_SPARE, CLEAR_DISK(disk); had_other_disk = 1; take_epoch())
  /* A power cut undoes commits whose heads have left. */
  STEP(MAY_START && starts == 0 && d == 0 && copy.head.number != 0 && !HAS(COMMIT_BEFORE_RECORD),
       COPY_DISK(disk, copy); take_epoch())
  STEP(MAY_JUDGE, judge(false))
#if CUT_SHORT
  STEP(MAY_JUDGE && MAY_START, judge(true))
#endif
  /* Where an era shows that etcd has gone back, the other rules must hold without the epoch's. */
  STEP(me.phase == publishing && OWNS_ROOT && !AWAITS_ANNOUNCEMENT &&
       OBEYS(START_KEEPS_ITS_EPOCH, ERA != 3 || root_epoch >= me.epoch) &&
       OBEYS(CATALOG_BEFORE_SERVING, NODES == 0 || SIZE(me.has_catalog) >= 2),
       write_root(); me.phase = serving)
  od
}

#define MAY_FAIL(n) (n < NODES && (starts < STARTS || RIVALS) && \
  SIZE(rebooted | left & ~drained) < FAULTS && !((rebooted | left) & ONE(n)))
#define REBOOT(n) rebooted = rebooted | ONE(n)
#define FAULTS_OF(n) \
  STEP(MAY_FAIL(n), REBOOT(n)) \
  STEP(MAY_FAIL(n) && unnoticed < UNNOTICED, REBOOT(n); unnoticed++; FIRST_HEAD(heads[n]); \
       catalogs[n] = FIRST(1); listing = listing & ~ONE(n) | IN_POOL << n; fences[n] = 0; FORGET_HANDED(n)) \
  STEP(MAY_FAIL(n) && (!UNNOTICED || ALSO_NOTICED), REBOOT(n); emptied = emptied | ONE(n); CLEAR_HEAD(heads[n]); \
       catalogs[n] = 0; listing = listing & ~ONE(n); fences[n] = 0; FORGET_HANDED(n)) \
  STEP(MAY_FAIL(n) && !UNNOTICED && SIZE(left) + 2 < NODES, left = left | ONE(n))

#if DRAINS
inline hand_over(from, to) {
  if
  :: handed[from].number > handed[to].number -> COPY_HEAD(handed[to], handed[from])
  :: else
  fi;
  if
  :: heads[from].number > handed[to].number -> COPY_HEAD(handed[to], heads[from])
  :: else
  fi;
  if
  :: catalogs[from] > catalogs[to] ->
     catalogs[to] = catalogs[from]; listing = listing & ~ONE(to) | (listing >> from & 1) << to
  :: else
  fi;
  handed_by[to] = handed_by[to] | handed_by[from] | ONE(from)
}

inline drain(n, one, another) {
  left = left | ONE(n); drained = drained | ONE(n);
  had_later_fence = had_later_fence | (FIRST(fences[n]) > heads[n].number && HAS(BEQUEST_SHOWS_A_LATER_FENCE)) << n;
  if
  :: HAS(START_READS_AGAIN_AFTER_A_DRAIN) -> daemons[0].heard = 0; daemons[1].heard = 0
  :: else
  fi;
  if
  :: HAS(DRAIN_HANDS_OVER_THE_HEAD) -> hand_over(n, one); hand_over(n, another)
  :: else
  fi; skip
}
#define DRAIN(n, one, another) \
  STEP(SIZE(drained) < DRAINS && !(left & (ONE(n) | ONE(one) | ONE(another))), drain(n, one, another))
#endif

#define COPY_CATALOG(from, to) STEP(copies < COPIES && catalogs[from] > catalogs[to], \
  copies++; catalogs[to] = catalogs[from]; listing = listing & ~ONE(to) | (listing >> from & 1) << to)

init {
  d_step {
    for (i : 0 .. NODES) {
      if
      :: FIRST_SET & ONE(i) -> FIRST_HEAD(heads[i]); catalogs[i] = FIRST(1); fences[i] = 1
      :: else
      fi
    }
    listing = (IN_POOL -> FIRST_SET : 0); slot = (IN_POOL -> 0 : LOST);
    root_set.nodes = FIRST_SET; FIRST_HEAD(root_head);
    FIRST_HEAD(disks[0].head); disks[0].in_pool = IN_POOL;
    daemons[0].phase = serving; daemons[0].epoch = 1; daemons[0].has_lease = 1;
    daemons[0].set.nodes = FIRST_SET; daemons[0].has_head = FIRST_SET; daemons[0].has_catalog = FIRST_SET
  }
  atomic { run host(0); run host(1) }
end:
  do
#if NODES > 0
  FAULTS_OF(0) FAULTS_OF(1) COPY_CATALOG(0, 1) COPY_CATALOG(1, 0)
#endif
#if NODES > 2
  COPY_CATALOG(0, 2) COPY_CATALOG(2, 0) COPY_CATALOG(1, 2) COPY_CATALOG(2, 1)
#endif
#if NODES > 2 && (FAULTS > 2 || PROPOSALS > 0)  /* Otherwise all nodes are alike. */
  FAULTS_OF(2)
#endif
#if NODES > 4
  FAULTS_OF(4)
#endif
#if DRAINS
  DRAIN(0, 1, 2)
#endif
#if DRAINS && NODES > 4
  DRAIN(1, 3, 4) DRAIN(2, 3, 4)
#endif
  STEP(late_epoch != 0,
       root_epoch = late_epoch; root_era = late_era; COPY_SET(root_set, late_set); COPY_HEAD(root_head, late_head);
       root_dropped = late_dropped; forget_late_swap())
  /* Where nothing shows that etcd has gone back, it must not take the only record of a write. */
  STEP(ERA && !has_gone_back && !only_etcd_knew,
       has_gone_back = 1; era = ERA < 3;
       root_epoch = 1; CLEAR_SET(root_set); root_set.nodes = FIRST_SET; FIRST_HEAD(root_head);
       root_dropped = 0; forget_late_swap())
  STEP(AWAITS_ANNOUNCEMENT, era = 1)
  od
}
