// Makes changes to the same page take effect in the order of their arrival. A change waits only for
// earlier ones, so there is no deadlock. The list is as short as the requests in flight.
#pragma once

#include <algorithm>
#include <list>

#include "base/ids.h"
#include "io/signal.h"

namespace tierswap::nbd {

class ChangeOrder {
 public:
  explicit ChangeOrder(Loop& loop) : left_(loop) {}

  // A change's place in the order, from its making to its destruction.
  class PageLocation {
   public:
    PageLocation(ChangeOrder& order, PageRange pages)
        : order_(order), position_(order.changes_.insert(order.changes_.end(), pages)) {}
    PageLocation(const PageLocation&) = delete;
    ~PageLocation() {
      order_.changes_.erase(position_);
      order_.left_.notify();
    }

    Task<> turn() const {
      const auto overlaps = [mine = *position_](PageRange other) {
        return other.first < mine.end() && mine.first < other.end();
      };
      while (std::any_of(order_.changes_.begin(), position_, overlaps)) {
        co_await order_.left_.wait();
      }
    }

   private:
    ChangeOrder& order_;
    std::list<PageRange>::iterator position_;
  };

 private:
  std::list<PageRange> changes_;
  Signal left_;
};

}  // namespace tierswap::nbd
