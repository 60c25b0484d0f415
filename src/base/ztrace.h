#pragma once
#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <unistd.h>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
struct ZRec {
  int64_t t[12];
  int32_t v[8];
};
inline thread_local ZRec zcur;
inline thread_local int zmode;
inline int64_t znow() { return std::chrono::steady_clock::now().time_since_epoch().count(); }
inline void zmark(int i) { zcur.t[i] = znow(); }
inline void zflush(const char* kind) {
  static thread_local ZRec* at = nullptr;
  static thread_local ZRec* end = nullptr;
  static thread_local bool init = false;
  if (!init) {
    init = true;
    if (const char* d = getenv("ZT")) {
      char p[200];
      snprintf(p, 200, "%s/%s-%d", d, kind, gettid());
      int fd = open(p, O_RDWR | O_CREAT, 0644);
      size_t n = zmode & 64 ? 900000 : 60000;
      (void)!ftruncate(fd, n * sizeof(ZRec));
      at = (ZRec*)mmap(0, n * sizeof(ZRec), 3, MAP_SHARED | MAP_POPULATE, fd, 0);
      memset(at, 0, n * sizeof(ZRec));
      end = at + n;
      close(fd);
    }
  }
  if (at != end) *at++ = zcur;
  zcur = {};
}
#include <functional>
#include <vector>
inline thread_local std::function<void()> zhook;
inline void zrun() {
  if (zhook) {
    auto h = std::move(zhook);
    zhook = nullptr;
    h();
  }
}

inline void zpick() {
  static const std::vector<int> m = [] {
    std::vector<int> v;
    char* s = getenv("ZM");
    while (s && *s) {
      v.push_back(strtol(s, &s, 10));
      if (*s) ++s;
    }
    if (v.empty()) v.push_back(0);
    return v;
  }();
  zmode = m[znow() / 370000000 % m.size()];
  zcur.v[4] = zmode;
}
