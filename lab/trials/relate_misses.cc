#include "load.h"
int main(int c, char** v) {
  *knob("ONCE", 0) = 1;
  *knob("_HZ", 0) = 0;
  for (int i = 1; i < c; i++) {
    auto* sc = new Scenario(*load_scenario(v[i]));
    auto* w = new Workload(std::move(*Workload::load(*sc)));
    set<string> seen;
    for (auto& g : w->guests()) {
      string n = g.group->trace.stem().stem();
      if (!seen.insert(n).second) continue;
      auto s = sched(g, 1.05, 60s);
      auto l = page_guest(s, *make_policy("heat"));
      vector<long> pos(s.pages);
      long t = 0;
      for (; t < s.pages; t++) pos[s.accesses[t].page] = t;
      deque<pair<long, long>> rec;
      map<string, double> h;
      double m = 0;
      Duration lt{};
      map<pair<long, long>, int> dl;
      for (auto& e : l) {
        if (e.kind == Swap::Kind::prefetch) pos[e.page] = t++;
        if (e.kind != Swap::Kind::demand) continue;
        m++;
        long da = 1e9, dl_ = 1e9;
        bool d = 0;
        for (auto [p, q] : rec)
          da = min(da, labs(p - e.page)), dl_ = min(dl_, labs(q - pos[e.page]));
        if (rec.size()) {
          long p = rec.back().first;
          d = dl[{p / 64, e.page - p}]++ > 0;
        }
        h[da == 1     ? "a1"
          : da == 2   ? "a2"
          : da <= 4   ? "a4"
          : da <= 8   ? "a8"
          : dl_ <= 1  ? "l1"
          : dl_ <= 2  ? "l2"
          : dl_ <= 4  ? "l4"
          : dl_ <= 16 ? "l9"
          : da <= 64  ? "a99"
          : d         ? "delta"
                      : "z"]++;
        h["burst"] += e.time - lt < 100us;
        lt = e.time;
        rec.push_back({e.page, pos[e.page]});
        if (rec.size() > 4) rec.pop_front();
        pos[e.page] = t++;
      }
      printf("%-13s", n.c_str());
      for (auto& [k, x] : h) printf(" %s %.1f", k.c_str(), 100 * x / m);
      puts("");
    }
  }
}
