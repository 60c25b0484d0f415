#include "host/daemon/registration.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>

#include "host/daemon/tuning.h"
#include "io/linux/fd.h"

namespace tierswap {
namespace {

std::filesystem::path drain_note(const HostConfig& config) { return config.data / "draining"; }

bool change_note(const std::filesystem::path& note, std::optional<uint64_t> drain) {
  if (drain) return (std::ofstream(note) << *drain << '\n').flush().good();
  return ::unlink(note.c_str()) == 0 || errno == ENOENT;
}

bool is_running(const std::shared_future<bool>& work) {
  return work.valid() && work.wait_for(0s) != std::future_status::ready;
}

}  // namespace

Registration::Registration(Loop& loop, KeyValue& etcd, const HostConfig& config, MachineId machine)
    : loop_(loop), registry_(etcd), config_(config), machine_(machine) {
  if (std::error_code ignored; std::filesystem::exists(drain_note(config), ignored)) {
    drain_ = loop_.random();  // A note that a power cut has emptied still counts.
    if (uint64_t id = 0; std::filesystem::is_regular_file(drain_note(config), ignored) &&
                         std::ifstream(drain_note(config)) >> id)
      drain_ = id;
  }
  scope_.spawn(write_loop());
}

Task<Result<>> Registration::check_admits_vms() {
  if (!is_settled_) {
    if (const Result<> read = co_await write_record(); !read && !is_draining()) co_return read;
  }
  if (!is_draining()) co_return {};
  co_return fail(Code::no_space,
                 fmt::format("{} is draining, and admits no VM; use another host, or run `tierswap "
                             "host drain {} --cancel`",
                             host_name(config_.id), config_.id));
}

Task<Result<>> Registration::set_draining(bool draining) {
  drain_orders_ += draining ? 1 : 0;
  const uint64_t orders_so_far = drain_orders_;
  if (draining) {
    if (!is_settled_ || !drain_) set_drain(loop_.random());
    co_await note_drain();
  } else if (co_await set_note({})) {
    // A drain that was ordered during the wait is the later of the two, and stays.
    if (drain_orders_ == orders_so_far) set_drain({});
  } else {
    co_return fail(Code::io, "cannot remove " + drain_note(config_).string());
  }
  co_return co_await write_record();
}

void Registration::set_drain(std::optional<uint64_t> drain) {
  if (drain_ && drain_ != drain) note_ended(*drain_);
  drain_ = drain;
  is_settled_ = true;
}

void Registration::note_ended(uint64_t drain) {
  if (std::ranges::count(ended_, drain) == 0) ended_.push_back(drain);
}

// A failure stops nothing, since a sick disk is a reason to drain.
Task<> Registration::note_drain() {
  if (!co_await set_note(drain_))
    spdlog::warn("only etcd records whether the host drains: cannot change {}",
                 drain_note(config_).string());
}

// The disk may hang, so a thread does it, one at a time. The note is not synced. Callers that wait
// get their turns in any order, so each writes what the latest of them wants.
Task<bool> Registration::set_note(std::optional<uint64_t> drain) {
  wanted_note_ = drain;
  const Time deadline = loop_.now() + tuning::kDrainNoteTimeout;
  while (is_running(noting_) && loop_.now() < deadline)
    co_await loop_.sleep(tuning::kDrainNotePollInterval);
  if (is_running(noting_)) co_return false;
  try {
    noting_ = std::async(std::launch::async, change_note, drain_note(config_), wanted_note_);
  } catch (const std::system_error&) {  // At a limit on threads.
    co_return false;
  }
  const std::shared_future<bool> own = noting_;
  while (is_running(own) && loop_.now() < deadline)
    co_await loop_.sleep(tuning::kDrainNotePollInterval);
  co_return !is_running(own) && own.get();
}

Task<Result<>> Registration::write_record() {
  // A machine that was replaced must not put its address in place of its replacement's.
  const Result<pb::DiskRecord> disk = co_await registry_.disk(host_name(config_.id));
  if (!disk) co_return fail(disk);
  const MachineId latest = counter_in(*disk).machine;
  if (latest != machine_ && latest != MachineId::unknown)
    co_return fail(Code::unreachable, "etcd still has this host on another machine; try again");

  co_return co_await registry_.update_host(config_.id,
                                           std::bind_front(&Registration::merge_into, this));
}

void Registration::merge_into(pb::HostRecord& record) {
  std::vector<uint64_t> own = std::exchange(ended_, {});
  for (const uint64_t id : record.ended_drains()) note_ended(id);
  for (const uint64_t id : own) note_ended(id);
  if (!is_settled_) {
    const std::optional<uint64_t> noted = drain_;
    if (record.draining()) {
      set_drain(record.drain());
    } else {
      set_drain(noted && std::ranges::count(ended_, *noted) == 0 ? noted : std::nullopt);
    }
    if (drain_ || noted) scope_.spawn(note_drain());
  }
  if (record.draining() && record.drain() != drain_) note_ended(record.drain());
  if (ended_.size() > tuning::kRememberedDrains)
    ended_.erase(ended_.begin(), ended_.end() - tuning::kRememberedDrains);

  record.set_address(config_.address());
  record.set_draining(is_draining());
  record.set_drain(drain_.value_or(0));
  record.mutable_ended_drains()->Assign(ended_.begin(), ended_.end());
}

// Repeated, since etcd may be down now, or lose its data later.
Task<> Registration::write_loop() {
  for (;; co_await loop_.sleep(loop_.jitter(tuning::kHostRegistrationInterval))) {
    Retry retry(loop_, tuning::kHostRegistrationRetry);
    while (!co_await write_record()) co_await retry.wait();
  }
}

}  // namespace tierswap
