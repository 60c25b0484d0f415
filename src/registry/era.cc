#include "registry/era.h"

namespace tierswap {

// Each member of a new cluster reports that it is new, which counts only once. An emptied member
// cannot tell whether the era that it finds is from before its loss, so its report always counts.
pb::Era next_era(const pb::Era& last, EraCause cause, uint64_t random) {
  pb::Era era = last;
  era.set_id(random | 1);
  if (cause >= EraCause::emptied || (cause == EraCause::new_cluster && last.restore() == 0)) {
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
