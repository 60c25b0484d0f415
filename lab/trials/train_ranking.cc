#include "load.h"
#include "model/model_guest.cc"
constexpr int F = 24, Hn = 16;
using X = array<float, F>;
float LK = KN(LK, .05);
struct Net {
  float w[F][Hn], b[Hn]{}, o[Hn], ob = 0;
  Net() {
    mt19937 r;
    normal_distribution<float> d(0, .2);
    for (auto& a : w)
      for (auto& x : a) x = d(r);
    for (auto& x : o) x = d(r);
  }
  float z(const X& x, float* h) {
    float z = ob, s[Hn];
    copy_n(b, Hn, s);
    for (int i = 0; i < F; i++)
      for (int j = 0; j < Hn; j++) s[j] += w[i][j] * x[i];
    for (int j = 0; j < Hn; j++) {
      h[j] = max(s[j], LK * s[j]);
      z += o[j] * h[j];
    }
    return z;
  }
  void t(const X& x, float y, float lr) {
    float h[Hn], g[Hn];
    float e = (y - 1 / (1 + expf(-z(x, h)))) * lr;
    ob += e;
    for (int j = 0; j < Hn; j++) {
      g[j] = e * o[j] * (h[j] > 0 ? 1 : LK);
      o[j] += e * h[j];
      b[j] += g[j];
    }
    for (int i = 0; i < F; i++)
      for (int j = 0; j < Hn; j++) w[i][j] += g[j] * x[i];
  }
} net;
vector<pair<X, float>> ds;
minstd_rand rng;
vector<uint32_t> up;
size_t cur, tot;
double H;
bool usenet, collect;
inline float lg(float x) { return (std::bit_cast<int>(x) - 0x3f800000) * (1.f / (1 << 23)); }
struct Nz final : ResidentSet {
  enum St : uint8_t { none, absent, arrived, used, watched };
  static constexpr int NR = 512;
  struct P {
    float last = 0, sc = 0, gap = 4, unm = 0;
    uint16_t rank = 0;
    St st = none;
    bool pf = 0;
  };
  struct B {
    uint32_t res = 0, looks = 0;
    float t = 0;
  };
  uint32_t N, BP, res = 0, hand = 0, sb = 0;
  vector<P> p;
  vector<B> b;
  uint32_t cnt[NR]{};
  float now = 0, credit = 0, ga[4]{};
  Nz(uint32_t n) : N(n), BP(clamp(bit_floor(n / 32), 8U, 512U)), p(n), b(n / BP + 1) {}
  void setr(P& a, int r) {
    cnt[a.rank]--;
    cnt[a.rank = r]++;
  }
  void use(P& a, bool pf) {
    a.sc += !pf;
    a.gap = now - a.unm;
    a.last = a.unm = now;
    a.pf = pf;
  }
  void add(PageNo q, float cr) {
    P& a = p[q];
    a.st = arrived;
    cnt[a.rank = NR - 1]++;
    res++;
    b[q / BP].res++;
    credit = min(credit + cr * KN(LOOKS, 6), res / 8.f + BP);
  }
  void insert(PageNo q, Need n) override {
    P& a = p[q];
    if (a.st > absent) return;
    now += 1.f / max(res + 1, N / 2);
    bool pf = n == Need::prefetch;
    if (a.st == none)
      a.unm = a.last = now;
    else
      use(a, pf);
    add(q, pf ? KN(SP, 1.5) : KN(SM, 3));
  }
  void rem(PageNo q) {
    cnt[p[q].rank]--;
    res--;
    b[q / BP].res--;
    p[q].st = absent;
  }
  void erase(PageNo q) override {
    if (p[q].st > absent) rem(q);
    p[q] = {};
  }
  void restore(PageNo q) override {
    if (p[q].st > absent) return;
    use(p[q], 0);
    add(q, KN(SR, 1));
    p[q].st = used;
  }
  optional<PageNo> evict() override {
    if (!res) return {};
    int th = 0;
    for (uint32_t n = cnt[0]; n <= res / KN(CAND, 32);) n += cnt[++th];
    for (;;) {
      if (++hand == N) hand = 0;
      if (p[hand].st > absent && p[hand].rank <= th) {
        rem(hand);
        return hand;
      }
    }
  }
  bool wants_scan() const override { return credit > 0 && res; }
  PageRange next_scan() override {
    do sb = (sb + 1) % b.size();
    while (!b[sb].res);
    credit -= max(b[sb].res, BP / 4);
    return {sb * BP, min(BP, N - sb * BP)};
  }
  bool on_scanned(PageRange r, const vector<bool>& t) override {
    B& k = b[r.first / BP];
    float keep = exp2((k.t - now) / KN(HL, 2));
    k.t = now;
    uint32_t na = 0, nu = 0;
    ++k.looks;
    static float s[513][5];
    int n = r.count;
    for (int i = 0; i < n; i++) {
      P& a = p[r.first + i];
      a.sc *= keep;
      if (a.st == watched && t[i]) {
        use(a, 0);
        a.st = used;
      }
      na += a.st == arrived && a.pf;
      nu += a.st == used;
      float ag = now - a.last, e = a.st != none;
      float v[5] = {e * min(ag, 2.f), e * min(a.sc, 1.5f), e * a.pf,
                    e * (a.sc > 0 && !a.pf) * max(0.f, 1 - ag * KN(RC, 4)), e};
      for (int j = 0; j < 5; j++) s[i + 1][j] = s[i][j] + v[j];
    }
    for (int j = 0; j < 4; j++) ga[j] += (s[n][j] - ga[j] * s[n][4]) / N * 2;
    bool un = k.looks >= KN(LOOKS, 6) || na > 2 * nu + BP * KN(ARB, .125);
    if (un) k.looks = 0;
    uint32_t K = KN(K, 0);
    for (int i = 0; i < n; i++) {
      P& a = p[r.first + i];
      if (a.st <= absent) continue;
      if (un && a.st != watched) a.st = watched, a.unm = now;
      if (a.st != watched) {
        setr(a, NR - 1);
        continue;
      }
      X x{};
      int m = 0;
      x[m++] = min(now - a.last, 2.f);
      x[m++] = lg(1 + a.sc);
      x[m++] = a.pf;
      x[m++] = a.gap == 4 ? 0 : lg(min(a.gap, 2.f) + .03f) / 3;
      x[m++] = a.gap == 4;
      x[m++] = lg(min(now - a.unm, 2.f) + .05f) / 3;
      for (int w : {2, 12, 96}) {
        int lo = max(0, i - w), hi = min(n, i + w + 1);
        for (int j = 0; j < 4; j++) {
          float v = (s[hi][j] - s[lo][j]) / (s[hi][4] - s[lo][4]);
          x[m++] = j & 1 ? 2 * (sqrt(v) - sqrt(ga[j])) : j ? v : 2 * (v - ga[0]);
        }
      }
      for (int j = 0; j < 4; j++) x[m++] = j & 1 ? sqrt(ga[j]) : ga[j];
      if (K)
        for (int j = 0; j < F; j++)
          if (K >> j & 1) x[j] = 0;
      float h[Hn];
      setr(a, clamp<int>(usenet ? 300 + 30 * net.z(x, h) : 1 + now * 64 - 64 * (now - a.last), 0,
                         NR - 2));
      if (collect && cur > N && cur + H < tot && rng() % 32 == 0) {
        auto u = up[r.first + i];
        ds.push_back({x, u == ~0u ? 0 : exp(-(u - cur * 1.) / H)});
      }
    }
    return un;
  }
};
struct Pol : Policy {
  unique_ptr<Policy> h = make_policy("heat");
  unique_ptr<Ranking> make_ranking() override { return {}; }
  unique_ptr<ResidentSet> make_resident_set(uint32_t n) override { return make_unique<Nz>(n); }
  unique_ptr<Prefetcher> make_prefetcher(uint32_t n, IsAbsent a) override {
    return h->make_prefetcher(n, a);
  }
};
struct R {
  double miss = 0, pref = 0, minor = 0, wr = 0;
  void operator+=(R o) {
    miss += o.miss;
    pref += o.pref;
    minor += o.minor;
    wr += o.wr;
  }
};
struct J {
  string set, n;
  AccessSchedule s;
  Duration w;
  double in = 0;
};
vector<J> S;
R score(J& j, const SwapLog& l) {
  R r;
  j.in = 1;
  for (auto& e : l) {
    using enum Swap::Kind;
    j.in += e.kind == demand || e.kind == prefetch;
    if (e.time >= j.w) {
      r.miss += e.is_fault();
      r.pref += e.kind == prefetch;
      r.minor += e.kind == minor;
      r.wr += e.kind == out_changed;
    }
  }
  return r;
}
int main(int c, char** v) {
  *knob("_HZ", 0) = 0;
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
        if (!gs.insert(g.group_index).second) continue;
        S.push_back({a, n,
                     sched(g, f.starts_with("vms") ? 1.1 : 1.05, sc->duration * (m == 'L' ? 4 : 1)),
                     sc->warmup * (m == 'L' ? 3 : 1)});
      }
  }
  for (auto& j : S) score(j, page_guest(j.s, *make_policy("heat")));
  for (int ep = 0; ep < 3; ep++) {
    usenet = ep;
    collect = ep < 2;
    map<string, R> by;
    for (auto& j : S) {
      auto& A = j.s.accesses;
      tot = A.size();
      vector<uint32_t> nx(tot);
      up.assign(j.s.pages, ~0u);
      for (size_t i = tot; i--;) nx[i] = exchange(up[A[i].page], i);
      H = min(KN(H, .3) * j.s.resident_limit / j.in, .4) * (tot - j.s.pages);
      Pol P;
      ModelGuest g(j.s, P);
      for (cur = 0; cur < tot; cur++) {
        up[A[cur].page] = nx[cur];
        g.perform(A[cur]);
      }
      by[j.set + " " + j.n] += score(j, g.take_log());
    }
    if (ep < 2)
      for (size_t k = 0; k < 3000000; k++) {
        auto& d = ds[rng() % ds.size()];
        net.t(d.first, d.second, .01 * (1 - k / 3e6));
      }
    else
      for (auto& [n, r] : by)
        printf("%s %.1f p%.0f m%.0f w%.0f\n", n.c_str(), r.miss / 1e3, r.pref / 1e3, r.minor / 1e3,
               r.wr / 1e3);
  }
  if (LK == 1) {
    FILE* f = fopen("lin", "a");
    for (int i = 0; i < F; i++) {
      float z = 0;
      for (int j = 0; j < Hn; j++) z += net.o[j] * net.w[i][j];
      fprintf(f, "%d:%.2f ", i, z);
    }
    fputs("\n", f);
  }
}
