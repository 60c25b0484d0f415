// What simulated computers share: the clock, the random numbers, the network and etcd. It must
// outlive them, so declare it first. Everything in a simulation runs on one thread.
//
//   sim::World world;
//   sim::Computer computer(world, "host/0", 4 * kMiB);
//   Journal journal(computer.machine(), state, options);
//   Result<> opened = world.run(journal.open());
#pragma once

#include "base/task.h"
#include "sim/etcd.h"
#include "sim/fabric.h"

namespace tierswap::sim {

class World {
 public:
  explicit World(uint64_t seed = 1);
  ~World() { loop.kill(); }

  Time now() const { return scheduler.now(); }
  Random& random() { return scheduler.random(); }

  void run_for(Duration time) {
    run_until([] { return false; }, time);
  }

  // False if the condition does not hold within the limit.
  bool run_until(const auto& condition, Duration limit = 60s) {
    const Time end = now() + limit;
    while (!condition()) {
      if (!scheduler.step(end)) return condition();
    }
    return true;
  }

  // Gives the result of a Task or a Future, which must end within the limit.
  template <class Awaitable>
  auto run(Awaitable awaitable, Duration limit = 600s) {
    std::optional<ResultOf<Awaitable>> result;
    Scope scope;
    scope.spawn(store(std::move(awaitable), result));
    if (!run_until([&] { return result.has_value(); }, limit)) broken("the task ends in time");
    return std::move(*result);  // NOLINT(bugprone-unchecked-optional-access)
  }

  Scheduler scheduler;
  Process loop{scheduler, "world"};  // For what belongs to no computer. It never stops.
  Fabric fabric{loop, scheduler.random()};
  Etcd etcd{loop, scheduler.random()};

 private:
  template <class Awaitable>
  using Yield = decltype(std::declval<Awaitable>().await_resume());
  template <class Awaitable>
  using ResultOf = std::conditional_t<std::is_void_v<Yield<Awaitable>>, Done, Yield<Awaitable>>;

  template <class Awaitable>
  static Task<> store(Awaitable awaitable, std::optional<ResultOf<Awaitable>>& result) {
    if constexpr (std::is_void_v<Yield<Awaitable>>) {
      co_await awaitable;
      result.emplace();
    } else {
      result.emplace(co_await awaitable);
    }
  }
};

}  // namespace tierswap::sim
