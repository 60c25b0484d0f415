// A blocking connection in the simulator, where no thread can block. receive() returns at once, and
// its continuation runs later on the process, which drops it if the process is killed.
#pragma once

#include <deque>

#include "io/network.h"
#include "sim/process.h"

namespace tierswap::sim {

class BlockingSocket final : public BlockingConnection {
 public:
  BlockingSocket(Process& process, std::unique_ptr<Connection> connection)
      : process_(process), connection_(std::move(connection)) {
    connection_->start({.on_message =
                            [this](Bytes message) {
                              received_.push_back(std::move(message));
                              wake();
                            },
                        .on_close =
                            [this] {
                              is_open_ = false;
                              wake();
                            }});
  }

  const std::string& peer() const override { return connection_->peer(); }
  bool is_open() const override { return is_open_; }
  void send(ByteView message) override { connection_->send(Bytes(message)); }

  // The timer owns the continuation, which in turn may own this.
  void receive(Time deadline, OnMessage then) override {
    const auto resume = std::make_shared<Callback>([this, then = std::move(then)]() mutable {
      std::optional<Bytes> message;
      if (!received_.empty()) {
        message = std::move(received_.front());
        received_.pop_front();
      }
      waiter_.reset();
      then(std::move(message));
    });
    waiter_ = resume;
    timer_ = process_.at(received_.empty() && is_open_ ? deadline : process_.now(),
                         [resume] { (*resume)(); });
  }

 private:
  void wake() {
    const std::shared_ptr<Callback> resume = waiter_.lock();
    if (!resume) return;
    process_.cancel(timer_);
    (*resume)();
  }

  Process& process_;
  std::unique_ptr<Connection> connection_;
  std::deque<Bytes> received_;
  bool is_open_ = true;
  std::weak_ptr<Callback> waiter_;
  TimerId timer_;
};

}  // namespace tierswap::sim
