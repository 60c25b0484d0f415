#include "host/daemon/recent_guests.h"

#include "host/daemon/tuning.h"

namespace tierswap {

RecentGuests::RecentGuests(Loop& loop, GuestRecords records)
    : loop_(loop), records_(std::move(records)), noted_(loop) {
  for (const std::string& guest : records_.names()) note_start(guest);
  tasks_.spawn(watch_loop());
}

void RecentGuests::note_start(const std::string& guest) {
  const std::optional<ClientProcess> launcher = records_.read(guest).and_then(launcher_in);
  if (!launcher || !launcher->is_visible()) return;
  launchers_[guest] = *launcher;
  noted_.notify();
}

void RecentGuests::note_end(const std::string& guest) {
  ends_[guest] = loop_.now();
  noted_.notify();
}

bool RecentGuests::has_just_ended(const std::string& guest) {
  look();
  return ends_.contains(guest);
}

std::set<std::string> RecentGuests::running() {
  look();
  std::set<std::string> guests;
  for (const auto& [guest, launcher] : launchers_) guests.insert(guest);
  return guests;
}

void RecentGuests::look() {
  std::erase_if(launchers_, [this](const auto& each) {
    if (each.second.may_be_alive()) return false;
    note_end(each.first);
    return true;
  });
  std::erase_if(ends_, [this](const auto& each) {
    const auto& [guest, when] = each;
    if (when >= loop_.now() - tuning::kGuestReturnTime) return false;
    if (!launchers_.contains(guest))
      std::ignore = records_.update(guest, &pb::GuestRecord::clear_launcher);
    return true;
  });
}

Task<> RecentGuests::watch_loop() {
  for (;;) {
    while (launchers_.empty() && ends_.empty()) co_await noted_.wait();
    co_await loop_.sleep(tuning::kTransientVmPollInterval);
    look();
  }
}

}  // namespace tierswap
