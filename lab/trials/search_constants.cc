#include "load.h"
struct R {
  double miss = 0, pref = 0, minor = 0, wr = 0;
  void operator+=(R o) {
    miss += o.miss;
    pref += o.pref;
    minor += o.minor;
    wr += o.wr;
  }
  double cost() { return miss + .15 * pref + .05 * minor + .1 * wr; }
};
struct J {
  string set, n;
  AccessSchedule s;
  Duration w;
};
vector<J> S;
map<string, R> ev(bool v) {
  map<string, R> o, by;
  for (auto& j : S) {
    R r;
    for (auto& e : page_guest(j.s, *make_policy("heat"))) {
      using enum Swap::Kind;
      if (e.time >= j.w) {
        r.miss += e.is_fault();
        r.pref += e.kind == prefetch;
        r.minor += e.kind == minor;
        r.wr += e.kind == out_changed;
      }
    }
    o[j.set] += r;
    by[j.set + " " + j.n] += r;
  }
  if (v)
    for (auto& [n, r] : KN(_V, 0) ? by : o)
      printf("%s %.1f p%.0f m%.0f w%.0f%s", n.c_str(), r.miss / 1e3, r.pref / 1e3, r.minor / 1e3,
             r.wr / 1e3, KN(_V, 0) ? "\n" : "; ");
  fflush(stdout);
  return o;
}
int main(int c, char** v) {
  for (int i = 1; i < c; i++) {
    string a = v[i];
    char m = a[0] == '1' || a[0] == 'L' ? a[0] : 0;
    *knob("ONCE", 0) = m == '1';
    string f = a.substr(m != 0);
    auto* sc = new Scenario(*load_scenario("workloads/" + f + ".toml"));
    auto* w = new Workload(std::move(*Workload::load(*sc)));
    set<string> seen;
    set<int> gs;
    for (auto& g : w->guests())
      if (g.host == 0) {
        string n = g.group->trace.stem().stem();
        if (m == 'L' && !seen.insert(n).second) continue;
        if (!gs.insert(g.group_index).second && KN(_FEW, 1)) continue;
        S.push_back({a, n,
                     sched(g, f.starts_with("vms") ? 1.1 : 1.05, sc->duration * (m == 'L' ? 4 : 1)),
                     sc->warmup * (m == 'L' ? 3 : 1)});
      }
  }
  knobs().extract("ONCE");
  auto b = ev(1);
  if (!KN(_TUNE, 0)) return 0;
  puts("");
  auto obj = [&] {
    double t = 0;
    for (auto& [n, r] : ev(0)) {
      double x = r.cost() / b[n].cost();
      t += x + max(0., x - 1.03);
    }
    return t / b.size();
  };
  double best = 1;
  for (int round = 0; round < KN(_TUNE, 0); round++) {
    for (auto& [n, x] : knobs()) {
      if (n[0] == '_' || x == 0) continue;
      if (getenv("_ONLY") && !strstr(getenv("_ONLY"), ("," + n + ",").c_str())) continue;
      for (double f : {1.7, 1 / 1.7}) {
        bool ok = 0;
        for (int k = 0; k < 4; k++) {
          x *= f;
          double o = obj();
          if (o < best - .001) {
            printf("%s=%.3g %.4f\n", n.c_str(), x, o);
            fflush(stdout);
            best = o;
            ok = 1;
          } else {
            x /= f;
            break;
          }
        }
        if (ok) break;
      }
    }
    for (auto& [n, x] : knobs())
      if (n[0] != '_') printf("%s=%.3g ", n.c_str(), x);
    puts("");
    ev(1);
    puts("");
  }
}
