// A memory guest that keeps touching random pages, for tests that compare stalls.
#pragma once

#include "sim/run/test_script.h"

namespace tierswap::sim {

class Workload {
 public:
  struct Shape {
    uint32_t pages = 0;  // It uses the first so many.
    Duration pause{};    // Between accesses.
    bool stores = false;
  };

  Workload(World& world, Tenant& guest, Shape shape) : world_(world) {
    running_.spawn(access_loop(guest, shape));
  }

  void restart_count() {
    since_ = world_.now();
    waited_ = {};
  }
  double stall() const { return seconds(waited_) / seconds(world_.now() - since_); }

 private:
  Task<> access_loop(Tenant& guest, Shape shape) {
    for (;; co_await world_.loop.sleep(shape.pause)) {
      std::optional<ContentId> content;
      if (shape.stores) content = draw_content(world_.random(), guest.behavior.dense);
      const Time start = world_.now();
      co_await guest.memory().access(world_.random().below(shape.pages), content);
      waited_ += world_.now() - start;
    }
  }

  World& world_;
  Time since_ = world_.now();
  Duration waited_{};
  Scope running_;
};

}  // namespace tierswap::sim
