// Says which member of etcd a client asks first, and how long it waits for a read. A member works
// on a read even after its caller has turned to the next. So if all are only busy, an early turn
// multiplies their load and keeps them late (journal/bugs/2995). A slow answer shows that they are
// busy, and silence does not.
//
// It is a plain value with no thread of its own.
#pragma once

#include "base/units.h"

namespace tierswap {

class EtcdFailover {
 public:
  enum class Kind : uint8_t { read, long_read, change };

  EtcdFailover(size_t members, size_t preferred) : members_(members), preferred_(preferred) {}

  size_t preferred() const { return preferred_; }
  Duration timeout(Kind kind, Time now) const;

  void note_answer(size_t member, Kind kind, Time asked, Time now);
  void note_failure(size_t member) { preferred_ = after(member); }

 private:
  size_t after(size_t member) const { return (member + 1) % members_; }

  size_t members_;
  size_t preferred_;
  Time busy_until_ = Time::min();
};

}  // namespace tierswap
