// A deleter for large tables, which would hold up the loop while their memory is given back. The
// pointer must be dropped on the loop, and the object's destructor must use nothing but the object.
#pragma once

#include <memory>

#include "io/loop.h"

namespace tierswap {

class WorkerDeleter {
 public:
  explicit WorkerDeleter(Loop& loop) : loop_(&loop) {}

  template <class T>
  void operator()(T* object) const {
    std::ignore = loop_->offload([owned = std::unique_ptr<T>(object)] {});
  }

 private:
  Loop* loop_;
};

template <class T>
using DeletedOnWorker = std::unique_ptr<T, WorkerDeleter>;

template <class T>
DeletedOnWorker<T> deleted_on_worker(Loop& loop, std::unique_ptr<T> object) {
  return {object.release(), WorkerDeleter(loop)};
}

}  // namespace tierswap
