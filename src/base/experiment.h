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
inline thread_local unsigned __int128 flags = 0;
inline thread_local uint64_t turn = 0;
inline thread_local bool is_slow = false;
inline thread_local int hops = 0;
inline thread_local bool was_elsewhere = false;
inline void refresh() {
  const uint64_t ns = std::chrono::steady_clock::now().time_since_epoch().count();
  if (turn == ns / kTurn) return;
  turn = ns / kTurn, flags = 0;
  for (const char flag : designs()[design_at(ns)]) flags |= static_cast<unsigned __int128>(1) << flag;
}
inline bool has(char flag) { return flags >> flag & 1; }
inline thread_local bool is_poller = false;
inline thread_local std::function<void()> wake_early;
}
