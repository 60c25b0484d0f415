#pragma once
#include <unistd.h>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <mutex>
#include <string>
#define KNOB(name, d) ([]{ static const double v = getenv(name) ? atof(getenv(name)) : (d); return v; }())
inline void kcount(const char* name, double n) {
  static const char* path = getenv("KLOG");
  if (!path) return;
  static std::mutex m; static std::map<std::string,double> c; static auto last = std::chrono::steady_clock::now();
  std::scoped_lock l(m); c[name] += n;
  if (std::chrono::steady_clock::now() - last < std::chrono::seconds(5)) return;
  last = std::chrono::steady_clock::now();
  FILE* f = fopen(path, "a"); std::string s = std::to_string(getpid());
  for (auto& [k,v] : c) s += " " + k + "=" + std::to_string((long)v);
  fprintf(f, "%s\n", s.c_str()); fclose(f); c.clear();
}
#include <functional>
#include <optional>
inline std::mutex g_segments;
inline std::function<std::optional<std::string>(const std::string&)> g_fast;
