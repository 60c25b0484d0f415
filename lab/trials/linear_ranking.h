#include <bits/stdc++.h>
#include "knob.h"
namespace tierswap {
inline float lg(float x) { return (std::bit_cast<int>(x) - 0x3f800000) * (1.f / (1 << 23)); }
struct Hz final : ResidentSet {
  enum St : uint8_t { none, absent, arrived, used, watched };
  static constexpr int NR = 512;
  struct P {
    float last = 0, sc = 0, gap = 0, unm = 0;
    uint16_t rank = 0;
    St st = none;
    bool pf = 0;
  };
  struct B {
    uint32_t res = 0;
    float t = 0, u = 0;
  };
  uint32_t N, BP, res = 0, hand = 0, sb = 0, left = 0;
  int th = 0;
  std::vector<P> p;
  std::vector<B> b;
  uint32_t cnt[NR]{};
  float now = 0, credit = 0;
  Hz(uint32_t n) : N(n), BP(std::clamp(std::bit_floor(n / 32), 8U, 512U)), p(n), b(n / BP + 1) {}
  void setr(P& a, int r) {
    cnt[a.rank]--;
    cnt[a.rank = r]++;
  }
  void use(P& a, bool pf) {
    a.sc += pf ? KN(PI, .1) : 1;
    a.gap += (lg(std::min(now - a.unm, 4.f) + KN(GE, .03)) - a.gap) * std::min(1.f, KN(GW, .6));
    a.last = a.unm = now;
    a.pf = pf;
  }
  void add(PageNo q, float cr) {
    P& a = p[q];
    a.st = arrived;
    cnt[a.rank = NR - 1]++;
    res++;
    b[q / BP].res++;
    credit = std::min(credit + cr * KN(_LOOKS, 16), res / 8.f + BP);
  }
  void insert(PageNo q, Need n) override {
    P& a = p[q];
    if (a.st > absent) return;
    now += 1.f / std::max(res + 1, N / 2);
    bool pf = n == Need::prefetch;
    if (a.st == none)
      a.unm = a.last = now, a.gap = lg(KN(G0, .15));
    else
      use(a, pf);
    add(q, pf ? .5 : 1);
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
    left = 0;
  }
  void restore(PageNo q) override {
    if (p[q].st > absent) return;
    use(p[q], 0);
    add(q, .3);
    p[q].st = used;
  }
  std::optional<PageNo> evict() override {
    if (!res) return {};
    if (!left) {
      th = 0;
      left = cnt[0];
    }
    while (left <= res / KN(CAND, 32)) left += cnt[++th];
    left--;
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
    credit -= std::max(b[sb].res, BP / 4);
    return {sb * BP, std::min(BP, N - sb * BP)};
  }
  std::vector<PageRange> on_scanned(PageRange r, const std::vector<bool>& t) override {
    using namespace std;
    left = 0;
    B& k = b[r.first / BP];
    float keep = exp2((k.t - now) / KN(HL, 2));
    k.t = now;
    uint32_t na = 0, nu = 0;
    float s[513][3];
    s[0][0] = s[0][1] = s[0][2] = 0;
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
      float v[3] = {min(now - a.last, KN(NCAP, 2)), min(a.sc, KN(SCAP, 1.5)), 1.f * a.pf};
      for (int j = 0; j < 3; j++) s[i + 1][j] = s[i][j] + v[j];
    }
    bool un = now - k.u >= KN(RND, .25) || na > 2 * nu + BP * KN(ARB, .125);
    if (un) k.u = now;
    vector<PageRange> out;
    bool open = 0;
    float reg = 0;
    for (int i = 0; i < n; i++) {
      P& a = p[r.first + i];
      auto mean = [&](int w, int j) {
        int lo = max(0, i + 2 - w), hi = min(n, i + 2 + w);
        return (s[hi][j] - s[lo][j]) / (hi - lo);
      };
      if (i % 4 == 0)
        reg = -KN(NA, 1) * mean(max(2.f, KN(W1, 12)), 0) +
              KN(NS, .6) * sqrt(mean(max(2.f, KN(W3, 12)), 1)) -
              KN(NP, 1.5) * mean(max(2.f, KN(W2, 96)), 2);
      if (a.st <= absent) continue;
      if (un && a.st != watched) {
        if (now - a.last >= (a.pf ? KN(THP, .02)
                                  : KN(TH, .2) + KN(THS, .05) * max(0.f, a.sc - KN(THO, 1)) *
                                                     max(0.f, -a.gap - KN(THG, 2)))) {
          a.st = watched, a.unm = now;
          if (!open) out.push_back({r.first + i, 0});
          out.back().count = r.first + i + 1 - out.back().first;
          open = 1;
        } else
          open = 0;
      }
      if (a.st != watched) {
        setr(a, NR - 1);
        continue;
      }
      setr(a, clamp<int>(
                  300 + 24 * (reg - KN(OA, .6) * min(now - a.last, 4.f) +
                              KN(OS, .1) * lg(1 + a.sc) - KN(OP, .4) * a.pf - KN(OG, .25) * a.gap -
                              KN(OW, .25) * lg(min(now - a.unm, 4.f) + KN(WE, .05))),
                  0, NR - 2));
    }
    return out;
  }
};
}  // namespace tierswap
