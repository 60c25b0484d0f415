#include <bits/stdc++.h>
#include "bench/workload.h"
#include "knob.h"
#include "model/model_guest.h"
using namespace tierswap;
using namespace std;
// No loop: warm by recency of the first half, then play on.
inline AccessSchedule sched(const GuestSpec& g, double more, Duration end) {
  auto s = schedule_of(g.replay, g.group->resident / 4096 * more, end);
  if (!KN(ONCE, 0)) return s;
  auto& all = g.replay.trace->accesses;
  size_t cut = all.size() * (.4 + .2 * (g.index * 37 % 10) / 10);
  vector<size_t> last(s.pages);
  for (size_t i = 0; i < cut; i++) last[all[i].page] = i + 1;
  vector<PageNo> o(s.pages);
  iota(o.begin(), o.end(), 0);
  ranges::stable_sort(o, {}, [&](PageNo p) { return last[p]; });
  s.accesses.clear();
  Duration t{};
  for (auto p : o) s.accesses.push_back({t += 40us, p, Op::write});
  for (size_t i = cut; i < all.size(); i++) {
    auto w = t + chrono::duration_cast<Duration>((all[i].time - all[cut].time) / g.replay.speed);
    if (w > end) break;
    s.accesses.push_back({w, all[i].page, all[i].op});
  }
  return s;
}
