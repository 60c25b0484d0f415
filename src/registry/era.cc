#include "registry/era.h"

namespace tierswap {

// Each member that starts with an empty disk reports that, but it counts as a restore only once.
pb::Era next_era(const pb::Era& last, EraCause cause, uint64_t random) {
  pb::Era era = last;
  era.set_id(random | 1);
  if (cause == EraCause::restore || (cause != EraCause::cold_start && last.restore() == 0)) {
    era.set_restore(era.id());
    era.set_is_new_cluster(cause == EraCause::new_cluster);
  }
  return era;
}

pb::RollCall roll_call_in(const pb::Era& era) {
  pb::RollCall note;
  note.set_era(era.id());
  note.set_restore(era.restore());
  return note;
}

}  // namespace tierswap
