#include <algorithm>

#include "bench/report/report.h"

namespace tierswap {

// Like the stall itself, each part is the unweighted mean of the guests'.
std::vector<StallCauseReport> split_stall(const GuestProcesses& guests,
                                          const std::vector<GuestReport>& reports,
                                          const std::function<bool(const GuestSpec&)>& counts) {
  std::vector<StallCauseReport> causes;
  for (const WaitCauseName& name : kWaitCauses) causes.push_back({name});
  double counted = 0;
  for (const GuestSpec& guest : guests.specs()) {
    const double wall_time = seconds(reports[guest.index].wall_time);
    if (wall_time == 0 || !counts(guest)) continue;
    ++counted;
    for (size_t cause = 0; cause < causes.size(); ++cause) {
      const CauseTally& tally = guests.tally(guest).causes[cause];
      causes[cause].stall += seconds(tally.stalled) / wall_time;
      causes[cause].total += tally;
    }
  }
  std::erase_if(causes, [](const StallCauseReport& cause) { return cause.total.waits == 0; });
  for (StallCauseReport& cause : causes) cause.stall /= counted;
  std::ranges::sort(causes, std::greater(), &StallCauseReport::stall);
  return causes;
}

}  // namespace tierswap
