// A client of etcd that tells how long each of its calls took. It belongs to its loop.
#pragma once

#include <functional>

#include "io/key_value.h"
#include "replay/run_clock.h"

namespace tierswap {

class TimedEtcd final : public KeyValue {
 public:
  using OnCall = std::function<void(const char* kind, Duration took)>;

  TimedEtcd(std::unique_ptr<KeyValue> etcd, OnCall on_call)
      : etcd_(std::move(etcd)), on_call_(std::move(on_call)) {}

  Task<Result<Value>> get(std::string key) override {
    return timed("etcd's reads", etcd_->get(std::move(key)));
  }
  Task<Result<std::map<std::string, std::string>>> list(std::string prefix) override {
    return timed("etcd's reads", etcd_->list(std::move(prefix)));
  }
  Task<Result<>> swap(std::string key, Value expected, Value desired) override {
    return timed("etcd's swaps",
                 etcd_->swap(std::move(key), std::move(expected), std::move(desired)));
  }
  Task<Result<>> swap_while(Guard /*guard*/, std::string /*key*/, Value /*expected*/,
                            Value /*desired*/) override {
    broken("only an operator's key may guard a swap");
  }
  OperatorKey& operator_key() override { return etcd_->operator_key(); }

 private:
  template <class T>
  Task<T> timed(const char* kind, Task<T> call) {
    const Time began = real_now();
    T result = co_await call;
    on_call_(kind, real_now() - began);
    co_return result;
  }

  std::unique_ptr<KeyValue> etcd_;
  OnCall on_call_;
};

}  // namespace tierswap
