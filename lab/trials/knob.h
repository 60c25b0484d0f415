#pragma once
#include <cstdlib>
#include <map>
#include <mutex>
#include <string>
inline std::map<std::string, double>& knobs() {
  static std::map<std::string, double> m;
  return m;
}
inline double* knob(const char* n, double d) {
  static std::mutex m;
  std::scoped_lock l(m);
  return &knobs().try_emplace(n, getenv(n) ? atof(getenv(n)) : d).first->second;
}
#define KN(n, d)                          \
  ([] {                                   \
    static const double* v = knob(#n, d); \
    return *v;                     \
  }())
