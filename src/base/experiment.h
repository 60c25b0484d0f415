// An experiment: designs of the fault path take turns by the clock.
#pragma once
#include <chrono>
#include <cstdlib>
#include <functional>
#include <sstream>
#include <string>
#include <vector>
namespace tierswap::experiment {
inline const std::vector<std::string>& designs() {
  static const auto* all = [] {
    auto* found = new std::vector<std::string>;
    const char* list = std::getenv("DESIGNS");
    std::istringstream in(list ? list : "-");
    for (std::string one; in >> one;) found->push_back(one);
    return found;
  }();
  return *all;
}
constexpr uint64_t kTurn = 170'000'000;
inline size_t design_at(uint64_t ns) {
  uint64_t x = ns / kTurn / designs().size() * 0x9e3779b97f4a7c15;
  x = (x ^ x >> 31) * 0xbf58476d1ce4e5b9;
  return (ns / kTurn + (x >> 40)) % designs().size();
}
inline bool has(char flag) {
  return designs()[design_at(std::chrono::steady_clock::now().time_since_epoch().count())].contains(flag);
}
inline thread_local bool is_poller = false;
inline thread_local std::function<void()> wake_early;
}
