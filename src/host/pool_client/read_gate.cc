#include "host/pool_client/read_gate.h"

#include "host/pool_client/tuning.h"

namespace tierswap {

ReadGate::~ReadGate() {
  if (patience_) loop_.cancel(*patience_);
}

Task<> ReadGate::pass() {
  const Time now = loop_.now();
  awaited_since_ = std::min(awaited_since_, now);
  if (now < awaited_since_ + tuning::kGatherReadsAfter) co_return;
  if (!patience_) patience_ = loop_.at(now + tuning::kMaxReadGatheringTime, [this] { open(); });
  co_await opened_.wait();
}

void ReadGate::note_end(Time sent_at) {
  if (sent_at >= awaited_since_) open();
}

void ReadGate::open() {
  awaited_since_ = patience_ ? loop_.now() : kNever;
  if (patience_) loop_.cancel(*patience_);
  patience_.reset();
  opened_.notify();
}

}  // namespace tierswap
