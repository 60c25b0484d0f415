#include "io/linux/etcd_failover.h"

#include "io/linux/tuning.h"

namespace tierswap {

Duration EtcdFailover::timeout(Kind kind, Time now) const {
  const bool turns_early = kind == Kind::read && members_ > 1 && now >= busy_until_;
  return turns_early ? tuning::kEtcdReadTimeout : tuning::kEtcdSlowCallTimeout;
}

void EtcdFailover::note_answer(size_t member, Kind kind, Time asked, Time now) {
  const Duration took = now - asked;
  if (kind != Kind::change && took > tuning::kBusyEtcdAnswerTime)
    busy_until_ = now + tuning::kBusyEtcdTime;
  // That member may be the only slow one.
  const bool was_late = kind == Kind::read && took > tuning::kEtcdReadTimeout;
  preferred_ = was_late ? after(member) : member;
}

}  // namespace tierswap
