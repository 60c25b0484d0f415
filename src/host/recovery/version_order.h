// Orders the versions of one VM's pages, as far as a disk can tell. Each run of the daemon counts a
// VM's versions up from a point that follows from the run's random *seed*, and the disk lists the
// seeds of its last runs. So no version is issued twice, even if the disk has gone back in time.
#pragma once

#include <map>
#include <optional>

#include "base/ids.h"
#include "format/host.pb.h"

namespace tierswap {

// Gives `next` the seeds of `earlier`, and one of its own. A run that has changed nothing has left
// no version on this disk, so its seed makes way.
void add_version_seed(const pb::HostChange::StartState& earlier, bool was_unchanged, uint64_t seed,
                      pb::HostChange::StartState& next);
// What the present run's versions of that VM count on from.
uint64_t version_base(const pb::HostChange::StartState& state, VmId vm);

class VersionOrder {
 public:
  VersionOrder(const pb::HostChange::StartState& state, VmId vm);

  // False if the two are of different runs, and the disk does not know both.
  bool is_later(Version one, Version other) const;

 private:
  std::optional<int> run_of(Version version) const;

  std::map<uint64_t, int> runs_;  // By their bases.
};

}  // namespace tierswap
