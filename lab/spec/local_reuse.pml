/* The rules for reusing the gaps between live records on local NVM. See README.md.
 *
 * One sector holds three records. Two pages are written again and again, into its gaps or to some
 * other extent. The disk takes whole sectors, so filling a gap writes its neighbours again. The
 * power may fail during a commit, a start may undo the last one, the cleaner may misread a record,
 * and a fault thread reads without any lock.
 */

#ifndef WRITES
#define WRITES 4
#endif

/* -DWITHOUT=NAME takes one rule out. */
#define DEATH_IS_DURABLE_BEFORE_REUSE 1
#define LATER_COMMIT_BEFORE_REUSE 2
#define SWEEP_ONLY_A_CLOSED_EXTENT 3
#define GAP_KEEPS_ITS_NEIGHBOURS 4
#define NEIGHBOURS_ARE_AUTHENTICATED 5
#define GAPS_SHARE_NO_SECTOR 6
#define READ_AUTHENTICATES_VERSION 7
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define OBEYS(rule, condition) (WITHOUT == rule || (condition))

/* A record is its version, since no two writes have the same one. */
#define GARBAGE 0
#define ELSEWHERE 3

typedef Table { byte place[2]; byte version[2] }
typedef Sector { byte record[3] }

Sector disk;
Table durable;      /* As of the last durable commit. */
Table undone;     /* As of the one before, to which a start may go back. */
Table next;       /* With the changes of the next commit. */
Sector next_data;
bool next_has_data;

bool is_gap[3];   /* Found by the last sweep, and not filled since. */
Sector edges[3];  /* Each gap's own memory of the sector. */
bool is_waiting;  /* The gaps open with the next commit. */

byte located_place = ELSEWHERE, located_version;  /* By the fault thread. */
byte writes = 2;

byte p, g, i;     /* Cleared after each step. */

#define USES(table, at) (table.place[0] == at || table.place[1] == at)
#define IS_LIVE(at) (WITHOUT == DEATH_IS_DURABLE_BEFORE_REUSE -> USES(next, at) : USES(durable, at))
#define HAS_GAPS (is_gap[0] || is_gap[1] || is_gap[2])

inline choose_page() { if :: p = 0 :: p = 1 fi }
inline assign_table(to, from) {
  for (i : 0 .. 1) { to.place[i] = from.place[i]; to.version[i] = from.version[i] }
}
inline assign_sector(to, from) { for (i : 0 .. 2) { to.record[i] = from.record[i] } }
inline clear_sector(sector) { for (i : 0 .. 2) { sector.record[i] = GARBAGE } }

inline close_extent() {
  for (g : 0 .. 2) { is_gap[g] = false; clear_sector(edges[g]) }
  is_waiting = false
}

inline open_gap() {
  is_gap[g] = true;
  assign_sector(edges[g], disk);
  if
  :: skip
  :: /* The read gave wrong bytes for a neighbour. */
     if
     :: WITHOUT == NEIGHBOURS_ARE_AUTHENTICATED -> edges[g].record[(g + 1) % 3] = GARBAGE
     :: else -> is_gap[g] = false; clear_sector(edges[g])
     fi
  fi
}

inline sweep() {
  for (g : 0 .. 2) {
    if
    :: !IS_LIVE(g) && OBEYS(GAPS_SHARE_NO_SECTOR, !HAS_GAPS) -> open_gap()
    :: skip
    fi
  }
  is_waiting = HAS_GAPS && WITHOUT != LATER_COMMIT_BEFORE_REUSE
}

inline fill_gap() {
  is_gap[g] = false;
  if
  :: WITHOUT == GAP_KEEPS_ITS_NEIGHBOURS -> clear_sector(next_data)
  :: else -> assign_sector(next_data, edges[g])
  fi;
  clear_sector(edges[g]);
  next_data.record[g] = writes;
  next_has_data = true
}

inline swap_out() {
  choose_page();
  writes++;
  if
  :: g = ELSEWHERE
  :: !is_waiting && is_gap[0] -> g = 0; fill_gap()
  :: !is_waiting && is_gap[1] -> g = 1; fill_gap()
  :: !is_waiting && is_gap[2] -> g = 2; fill_gap()
  fi;
  next.place[p] = g; next.version[p] = writes
}

inline write_data() {
  if :: next_has_data -> assign_sector(disk, next_data) :: else fi
}

inline end_commit() { clear_sector(next_data); next_has_data = false }

inline commit() {
  write_data();
  assign_table(undone, durable); assign_table(durable, next);
  end_commit();
  is_waiting = false
}

/* The next commit's data may be on the disk without its frames. */
inline lose_power() {
  if :: write_data() :: skip fi;
  if :: assign_table(durable, undone) :: skip fi;
  assign_table(undone, durable); assign_table(next, durable);
  end_commit();
  close_extent();
  located_place = ELSEWHERE; located_version = 0
}

inline read_located() {
  if
  :: OBEYS(READ_AUTHENTICATES_VERSION, disk.record[located_place] == located_version) ->
     assert(disk.record[located_place] == located_version)
  :: else
  fi;
  located_place = ELSEWHERE; located_version = 0
}

inline check_promises() {
  for (p : 0 .. 1) {
    assert(durable.place[p] == ELSEWHERE || disk.record[durable.place[p]] == durable.version[p])
  }
}

active proctype host() {
  d_step {
    for (p : 0 .. 1) { durable.place[p] = p; durable.version[p] = p + 1; disk.record[p] = p + 1 }
    assign_table(undone, durable); assign_table(next, durable);
    p = 0; i = 0
  }
  do
  :: atomic {
       if
       :: writes < 2 + WRITES -> swap_out()
       :: true -> commit()
       :: true -> lose_power()
       :: !HAS_GAPS && OBEYS(SWEEP_ONLY_A_CLOSED_EXTENT, !next_has_data) -> sweep()
       :: close_extent()
       :: choose_page(); located_place = durable.place[p]; located_version = durable.version[p]
       :: located_place != ELSEWHERE -> read_located()
       fi;
       d_step { check_promises(); p = 0; g = 0; i = 0 }
     }
  od
}
