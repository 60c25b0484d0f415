#include <bits/stdc++.h>
#include "knob.h"
namespace tierswap {
inline float lg(float x) { return (std::bit_cast<int>(x) - 0x3f800000) * (1.f / (1 << 23)); }
struct Hz final : ResidentSet {
  enum St : uint8_t { none, absent, arrived, used, watched };
  static constexpr int NA = 12, NF = 7, NR = 512;
  struct P {
    float last = 0, sc = 0;
    uint16_t rank = 0;
    St st = none;
    uint8_t f = 0;
  };
  struct G {
    float e = 0, x = 0;
  };
  struct B {
    uint32_t res = 0, looks = 0;
    float t = 0;
  };
  uint32_t N, BP, res = 0, hand = 0, sb = 0;
  std::vector<P> p;
  std::vector<G> g;
  std::vector<B> b;
  uint32_t cnt[NR]{};
  float now = 0, rt = 0, credit = 0, upd = -1, updr = 0, owed = 0;
  G c[NF][NA];
  float hz[NF][NA], ix[NF][NA];
  Hz(uint32_t n)
      : N(n), BP(std::clamp(std::bit_floor(n / 32), 8U, 512U)), p(n), g(n / 4 + 2), b(n / BP + 1) {
    update();
  }
  static float edge(int a) { return (std::exp2(a * .5f) - 1) / KN(AG, 8); }
  int ab(P& a) { return std::min<int>(NA - 1, 2 * lg(1 + (now - a.last) * KN(AG, 8))); }
  void update() {
    float k = std::exp2((updr - rt) / KN(CT, 1));
    upd = now;
    updr = rt;
    auto pr = [&](int f, int a) {
      return (f == 0   ? KN(P0, 1)
              : f == 1 ? KN(P1, .5)
                       : std::pow(KN(PFQ, 1.5), f - 2.f)) /
             std::pow(edge(a) + KN(PA, .3), KN(PP, 1));
    };
    float E = 10, X = 10;
    for (int f = 0; f < NF; f++)
      for (int a = 0; a < NA; a++) {
        c[f][a].e *= k;
        c[f][a].x *= k;
        E += c[f][a].e;
        X += c[f][a].x * pr(f, a);
      }
    for (int f = 0; f < NF; f++) {
      for (int a = 0; a < NA; a++)
        hz[f][a] = (c[f][a].e + KN(CP, 30)) / (c[f][a].x + KN(CP, 30) / (pr(f, a) * E / X));
      for (int a = 0; a < NA; a++) {
        float e = 0, x = 0, s = 1, best = 0;
        for (int z = a; z < NA; z++) {
          float d = (edge(z + 1) - edge(z)) * (z == a ? .5 : 1), h = hz[f][z], l = h + KN(DISC, 1),
                q = 1 - std::exp(-l * d);
          x += s * q / l;
          e += s * q / l * h;
          s *= 1 - q;
          best = std::max(best, e / x);
        }
        ix[f][a] = std::log2(best * X / E) + KN(MIX, .3) * std::log2(pr(f, a));
      }
    }
  }
  void setr(P& a, int r) {
    cnt[a.rank]--;
    cnt[a.rank = r]++;
  }
  void use(PageNo q, float w, float wg, float inc) {
    P& a = p[q];
    c[a.f][ab(a)].e += w;
    g[q / 4].e += wg * wt(hz[a.f][ab(a)]);
    a.sc = a.sc * std::exp2((a.last - now) / KN(HL, 2)) + inc;
    a.last = now;
    a.f = 2 + std::min<int>(NF - 3, KN(FS, 2) * lg(std::max(a.sc, 1.f)));
  }
  float wt(float h) { return 1 / (1 + h * KN(HW, .3)); }
  void add(PageNo q, float cr) {
    P& a = p[q];
    a.st = arrived;
    cnt[a.rank = NR - 1]++;
    res++;
    b[q / BP].res++;
    credit = std::min(credit + cr * std::ceil(KN(LOOKS, 4)), res / 8.f + BP);
  }
  void insert(PageNo q, Need n) override {
    P& a = p[q];
    if (a.st > absent) return;
    now += 1.f / std::max(res + 1, N / 8);
    bool pf = n == Need::prefetch;
    if (a.st == none)
      a.last = now, a.f = 0;
    else {
      rt += 1.f / (res + 1);
      use(q, pf ? KN(PE, .4) : 1, pf ? KN(PEG, .3) : 1, pf ? KN(PI, .5) : KN(MI, 1));
      if (pf) a.f = 1;
    }
    add(q, pf ? KN(SP, 1.5) : KN(SM, 3));
    if (now - upd > 1. / 32) update();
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
    use(q, 1, 1, 1);
    add(q, KN(SR, 2));
    p[q].st = used;
  }
  std::optional<PageNo> evict() override {
    if (!res) return {};
    int th = 0;
    for (uint32_t n = cnt[0]; n <= res / KN(CAND, 32);) n += cnt[++th];
    for (;;) {
      hand = (hand + 1) % N;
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
    credit -= std::max(b[sb].res, BP / 4);
    return {sb * BP, std::min(BP, N - sb * BP)};
  }
  bool on_scanned(PageRange r, const std::vector<bool>& t) override {
    B& k = b[r.first / BP];
    float dt = rt - k.t;
    k.t = rt;
    float keep = std::exp2(-dt / KN(TAU, 1));
    int g0 = r.first / 4, g1 = (r.end() + 3) / 4;
    for (int i = g0; i < g1; i++) g[i].e *= keep, g[i].x *= keep;
    uint32_t na = 0, nu = 0;
    ++k.looks;
    for (uint32_t i = 0; i < r.count; i++) {
      PageNo q = r.first + i;
      P& a = p[q];
      if (a.st == watched || a.st == absent) {
        bool hit = a.st == watched && t[i];
        float d = hit ? dt / 2 : dt;
        int z = ab(a);
        c[a.f][z].x += d;
        g[q / 4].x += d * hz[a.f][z] * wt(hz[a.f][z]);
        if (hit) {
          use(q, 1, 1, 1 + KN(TTF, .5) / k.looks);
          a.st = used;
        }
      }
      na += a.st == arrived;
      nu += a.st == used;
    }
    bool un = k.looks >= KN(LOOKS, 4) || na > KN(ARR, 2) * nu + BP * KN(ARB, .125);
    if (un) k.looks = 0;
    G s[129];
    for (int i = g0; i < g1; i++) s[i - g0 + 1] = {s[i - g0].e + g[i].e, s[i - g0].x + g[i].x};
    int n = g1 - g0;
    float rb = (s[n].e + KN(PB, 10)) / (s[n].x + KN(PB, 10)), bo[128];
    for (int i = 0; i < n; i++) {
      auto up = [&](int w, float pr, float m) {
        int lo = std::max(0, i - w), hi = std::min(n, i + w + 1);
        return (s[hi].e - s[lo].e + pr) / (s[hi].x - s[lo].x + pr / m);
      };
      bo[i] =
          KN(BETA, .7) *
          std::clamp(lg(up(0, KN(PG, 4), up(KN(W2, 2), KN(PN, 6), up(KN(W1, 8), KN(PM, 5), rb)))),
                     -KN(LO, 3), KN(HI, 2));
    }
    for (uint32_t i = 0; i < r.count; i++) {
      P& a = p[r.first + i];
      if (a.st <= absent) continue;
      if (un) a.st = watched;
      setr(a, a.st != watched ? NR - 1
                              : std::clamp<int>(300 + 24 * (ix[a.f][ab(a)] + bo[i / 4] -
                                                            KN(LIN, .5) * lg(1 + now - a.last)),
                                                0, NR - 2));
    }
    return un;
  }
};
}  // namespace tierswap
