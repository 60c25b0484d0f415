#include "host/swap/memory_budget.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "base/limits.h"
#include "base/size.h"
#include "host/swap/tuning.h"
#include "io/on_worker.h"

namespace tierswap {

MemoryBudget::Membership::Membership(MemoryBudget& budget, User& user, bool returns,
                                     EnclosureFinder finder)
    : budget_(budget), user_(user), finder_(std::move(finder)) {
  user.describe(share_);
  share_.target = share_.protected_level = returns ? user.limit() : share_.entitlement;
  if (returns) {
    budget_.allowance_ += user.limit();
    budget_.last_return_ = budget_.loop_.now();
    entitlement_ = share_.entitlement;
  }
  budget_.members_.push_back(this);
  budget_.burst_.skip_next_change();
  if (finder_) {
    note(finder_());  // Before anything is granted.
    tasks_.spawn(follow_enclosures());
  }
  budget_.changed_.notify();
}

// If they cannot be read, the last reading stands.
void MemoryBudget::Membership::note(const Result<std::vector<Enclosure>>& found) {
  knows_enclosures_ = found && std::ranges::all_of(*found, &Enclosure::is_complete);
  if (!found) return;
  enclosures_.clear();
  for (const Enclosure& enclosure : *found) {
    enclosures_.insert(enclosure.name);
    int64_t of_others = enclosure.used;
    for (const Membership* member : budget_.within(enclosure.name))
      of_others -= member->user_.held();
    of_others = std::max<int64_t>(of_others, 0);
    budget_.rooms_[enclosure.name] = {enclosure.limit - of_others,
                                      enclosure.limit_for_loans - of_others};
  }
}

Task<> MemoryBudget::Membership::follow_enclosures() {
  for (;;) {
    co_await budget_.loop_.sleep(tuning::kEnclosurePollInterval);
    const uint64_t departures = budget_.departures_;
    const Result<std::vector<Enclosure>> found = co_await on_worker(budget_.loop_, finder_);
    // It may be from before a guest was released, and lack what that has yet to touch.
    if (departures == budget_.departures_ || !is_enclosed()) note(found);
  }
}

int64_t MemoryBudget::Membership::unclaimed_pages() const {
  int64_t pages = budget_.room_left_for(*this);
  if (budget_.reader_) {
    const Result<MachineMemory> machine = budget_.reader_();
    if (!machine || !machine->is_complete) return 0;
    int64_t in_machine = machine->room() - machine->awaited;
    for (const Membership* member : budget_.members_) {
      const int64_t claim = std::max(member->user_.limit(), member->share_.minimum);
      in_machine -= std::max<int64_t>(claim - member->user_.held(), 0);
    }
    pages = std::min(pages, in_machine);
  }
  return std::max<int64_t>(pages, 0) / std::ssize(budget_.members_);
}

// If the user's guest lives on, an Absentee takes its place before the loop's next turn.
MemoryBudget::Membership::~Membership() {
  budget_.allowance_ -= user_.limit();
  budget_.in_force_ += overdraft_;
  // Its pages are another's until the next reading shows that they have gone.
  for (const std::string& enclosure : enclosures_) {
    Room& room = budget_.rooms_.at(enclosure);
    room = {room.for_entitlements - user_.limit(), room.for_loans - user_.limit()};
  }
  ++budget_.departures_;
  budget_.members_.remove(this);
  budget_.burst_.skip_next_change();
}

// A new or larger entitlement brings memory with it.
void MemoryBudget::Membership::update() {
  if (finder_) note(finder_());
  const int64_t before = std::exchange(entitlement_, described(*this).entitlement);
  budget_.bring(entitlement_ - before);
  budget_.fit();
}

void MemoryBudget::Membership::set_overdraft(int64_t pages) {
  if (std::exchange(overdraft_, pages) != pages && budget_.save_)
    budget_.save_(budget_.published_bytes());
}

MemoryBudget::Absentee::Absentee(Reservation& its_own, int64_t limit)
    : budget_(its_own.budget_), reservation_(&its_own) {
  ++budget_.absentees_;
  if (budget_.absent_limits_.empty()) budget_.last_return_ = budget_.loop_.now();
  budget_.absent_limits_[reservation_] = limit;
}

MemoryBudget::Absentee::~Absentee() {
  --budget_.absentees_;
  budget_.absent_limits_.erase(reservation_);
}

// libvirt reverts a domain to a snapshot by starting a new QEMU. That takes the old one's place
// even on a host that has promised too much, which is then no worse off than before.
bool MemoryBudget::Reservation::has_just_had(int64_t pages) const {
  const auto ended = budget_.just_ended_.find(guest_);
  if (ended == budget_.just_ended_.end()) return false;
  const auto [had, when] = ended->second;
  return pages <= had && budget_.loop_.now() < when + tuning::kGuestRestartTime;
}

Result<> MemoryBudget::Reservation::check(int64_t pages) const {
  if (pages <= pages_ || has_just_had(pages)) return {};
  const Result<int64_t> present =
      budget_.present_capacity(is_set() ? Asker::running_guest : Asker::newcomer);
  if (!present) return fail(present);
  const int64_t capacity = *present;
  int64_t withheld = 0;  // Nothing can be evicted from a guest that is absent.
  for (const auto& [other, limit] : budget_.absent_limits_) {
    if (other != this) withheld += std::max<int64_t>(limit - other->pages_, 0);
  }
  const int64_t left = std::max<int64_t>(capacity - budget_.promised() - withheld + pages_, 0);
  if (capacity == 0 || pages <= left) return {};
  return fail(
      withheld > 0 && budget_.is_early() ? Code::unreachable : Code::no_space,
      fmt::format("{} needs at least {} of DRAM, and its host has {} of {} left to promise; "
                  "{}use another host, or lower its entitlement and raise its quota",
                  guest_, format_size(pages * kPageSize), format_size(left * kPageSize),
                  format_size(capacity * kPageSize),
                  withheld > 0 ? "let its stopped guests continue, " : ""));
}

Result<> MemoryBudget::Reservation::check_within(const Result<std::vector<Enclosure>>& enclosures,
                                                 int64_t pages) {
  if (enclosures) {
    enclosures_.clear();
    for (const Enclosure& enclosure : *enclosures) enclosures_.insert(enclosure.name);
  }
  if (pages <= pages_ || has_just_had(pages)) return {};
  if (!enclosures) return fail(Code::unreachable, enclosures.error().message);
  for (const Enclosure& one : *enclosures) {
    const int64_t limit = is_set() ? std::min(one.limit, one.limit_for_loans) : one.limit;
    const int64_t room = std::max<int64_t>(limit - budget_.spoken_for(one) + pages_, 0);
    if (pages <= room) continue;
    return fail(Code::conflict,
                fmt::format("{} would need {} of memory, and {} has room for {}; raise that "
                            "cgroup's limit first",
                            guest_, format_size(pages * kPageSize), one.name,
                            format_size(room * kPageSize)));
  }
  return {};
}

void MemoryBudget::Reservation::set(int64_t pages) {
  if (pages > pages_ && !has_just_had(pages)) budget_.just_ended_.clear();
  pages_ = pages;
}

void MemoryBudget::Reservation::note_guest_left() {
  budget_.just_ended_[guest_] = {pages_, budget_.loop_.now()};
}

void MemoryBudget::Reservation::inherit(Time began, std::vector<std::string> others, int64_t more) {
  others.push_back(guest_);
  for (const std::string& other : others) {
    const auto ended = budget_.just_ended_.extract(other);
    if (ended && began < ended.mapped().second + tuning::kGuestRestartTime)
      more += ended.mapped().first;
  }
  budget_.just_ended_[guest_] = {more, budget_.loop_.now()};
}

MemoryBudget::MemoryBudget(Loop& loop, Sharing sharing, uint64_t in_force_bytes,
                           std::function<void(uint64_t)> save, MachineReader reader)
    : loop_(loop),
      sharing_(sharing),
      in_force_(static_cast<int64_t>(in_force_bytes / kPageSize)),
      save_(std::move(save)),
      reader_(std::move(reader)),
      changed_(loop) {
  tasks_.spawn(balancing_loop());
}

void MemoryBudget::set_cap(uint64_t pages) {
  cap_ = static_cast<int64_t>(pages);
  just_ended_.clear();
  fit();
  changed_.notify();
}

void MemoryBudget::set_dram(uint64_t pages) { dram_ = static_cast<int64_t>(pages); }

int64_t MemoryBudget::capacity() const {
  return cap_ > 0 && dram_ > 0 ? std::min(cap_, dram_) : std::max(cap_, dram_);
}

// The machine counts absentees among its other users. Guests that began unpaged were promised
// nothing, and may never touch their RAM. So they keep no newcomer out, but a running guest, which
// loses nothing by a refusal, gets none of what they may take.
Result<int64_t> MemoryBudget::present_capacity(Asker asker) const {
  if (!lends_machine()) return capacity();
  const Result<MachineMemory> machine = reader_();
  if (!machine) return fail(Code::unreachable, machine.error().message);
  int64_t room = held() + machine->room();
  if (asker == Asker::running_guest) {
    if (!machine->is_complete)
      return fail(Code::unreachable, "the host has yet to count its unpaged guests; try again");
    room -= machine->awaited;
  }
  for (const auto& [guest, limit] : absent_limits_) room += limit;
  return std::clamp<int64_t>(room, 1, capacity() > 0 ? capacity() : INT64_MAX);
}

int64_t MemoryBudget::held() const {
  int64_t pages = 0;
  for (const Membership* member : members_) pages += member->user_.held();
  return pages;
}

// It runs on the loop, so that the members hold at that moment what they are taken to. If the
// machine cannot be read, the last reading stands.
void MemoryBudget::read_machine() {
  const auto is_guest = [](const Membership* member) { return member->user_.is_guest(); };
  if (!lends_machine() || std::ranges::none_of(members_, is_guest)) return machine_.reset();
  const Result<MachineMemory> machine = reader_();
  if (machine) {
    awaited_ = machine->awaited;
    const int64_t pages = held();
    burst_.note(loop_.now(), *machine, pages, total());
    machine_ = {pages + machine->room(), pages + machine->room_for_loans() - burst_.pages()};
  }
  // Loans that are in use stay, for to call them in would use up what room the tiers have left.
  const int64_t in_use = std::min(granted(), sum_of(&MemoryShare::needed));
  int64_t may_lend = swap_room_ ? swap_room_() : INT64_MAX;
  if (!machine || !machine->is_complete) may_lend = 0;
  most_loans_ = std::max(may_lend, in_use - sum_of(&MemoryShare::entitlement));
}

int64_t MemoryBudget::wanted() const {
  const int64_t entitlements = sum_of(&MemoryShare::entitlement);
  if (!machine_) return entitlements;
  const int64_t lendable = std::max<int64_t>(machine_->for_loans - entitlements, 0);
  const int64_t loans = lendable - lendable / (tuning::kLentPagesPerReservedPage + 1);
  return std::min(entitlements + std::min(loans, most_loans_), sum_of(&MemoryShare::maximum));
}

int64_t MemoryBudget::promised() const {
  int64_t pages = 0;
  for (const Reservation* reservation : reservations_) pages += reservation->pages_;
  for (const Membership* member : members_) {
    if (!member->user_.is_guest()) pages += described(*member).minimum;
  }
  return pages;
}

pb::MemoryBudgetStatus MemoryBudget::status(double stall_target) {
  read_machine();
  update_in_force();
  int64_t entitled = 0;
  std::vector<MemoryShare> guests;
  for (const Membership* member : members_) {
    const MemoryShare share = described(*member);
    entitled += share.entitlement;
    if (member->user_.is_guest()) guests.push_back(share);
  }
  int64_t wanted = total() + held_by_stopped_guests().value_or(0);
  if (capacity() > 0) wanted = std::min(wanted, std::max(capacity(), total()));
  const int64_t owed =
      std::max((absentees_ > 0 ? in_force_ : granted()) - wanted, owed_in_enclosures());
  pb::MemoryBudgetStatus status;
  status.set_entitled_bytes(entitled * kPageSize);
  status.set_cap_bytes(cap_ * kPageSize);
  status.set_capacity_bytes(present_capacity().value_or(capacity()) * kPageSize);
  status.set_promised_bytes(promised() * kPageSize);
  status.set_stall_target(stall_target);
  status.set_budget_bytes(published_bytes());
  status.set_owed_bytes(owed * kPageSize);
  status.set_held_bytes(held() * kPageSize);
  status.set_spare_bytes(std::max<int64_t>(estimate_spare(guests, stall_target) - owed, 0) *
                         kPageSize);
  return status;
}

MemoryShare MemoryBudget::described(const Membership& member) {
  MemoryShare share = member.share_;
  member.user_.describe(share);
  share.limit = member.user_.limit();
  share.needed = member.user_.held() + member.wanted_vacant_;
  return share;
}

int64_t MemoryBudget::sum_of(int64_t MemoryShare::* field) const {
  int64_t sum = 0;
  for (const Membership* member : members_) sum += described(*member).*field;
  return sum;
}

// Absentees may hold all of the budget in force that the members do not. So under a cap, a new
// entitlement brings only what the cap leaves beyond that budget.
int64_t MemoryBudget::brought_by(int64_t more_entitlement) const {
  if (capacity() == 0 || (cap_ == 0 && more_entitlement < 0)) return more_entitlement;
  const int64_t room = std::max(capacity(), sum_of(&MemoryShare::minimum)) - in_force_;
  return std::max<int64_t>(std::min(more_entitlement, room), 0);
}

// The budget in force includes what absentees hold, and total() does not.
void MemoryBudget::bring(int64_t more_entitlement) {
  const int64_t brought = brought_by(more_entitlement);
  allowance_ += brought;
  if (absentees_ > 0 && brought > 0) put_in_force(in_force_ + brought);
}

bool MemoryBudget::is_early() const {
  return loop_.now() < last_return_ + tuning::kLenderReturnTimeout;
}

// Nothing, unless all the absentees have stayed away, and their limits are known.
std::optional<int64_t> MemoryBudget::held_by_stopped_guests() const {
  if (absentees_ > 0 && (is_early() || absent_limits_.size() < absentees_)) return std::nullopt;
  int64_t pages = 0;
  for (const auto& [guest, limit] : absent_limits_) pages += limit;
  return pages;
}

bool MemoryBudget::lacks_what_absentees_hold() const {
  const std::optional<int64_t> held = held_by_stopped_guests();
  if (absentees_ == 0 || !held) return false;
  const int64_t entitlements = sum_of(&MemoryShare::entitlement);
  return total() < entitlements || (machine_ && machine_->for_loans < entitlements) ||
         (capacity() > 0 && total() + *held > capacity());
}

int64_t MemoryBudget::total() const {
  const int64_t most = wanted();
  const int64_t minimums = sum_of(&MemoryShare::minimum);
  int64_t total = most;
  if (absentees_ > 0) {
    // A borrower that returns before its lenders keeps its loans while they may be about to.
    total = is_early() ? allowance_ : std::min(most, allowance_);
    if (const std::optional<int64_t> held = held_by_stopped_guests()) {
      const int64_t room = capacity() > 0 ? capacity() - *held : most;
      total = std::min(std::max({room, total, minimums}), most);
    }
  }
  if (machine_) total = std::min(total, std::max(machine_->at_most(most), minimums));
  return capacity() > 0 ? std::min(total, std::max(capacity(), minimums)) : total;
}

int64_t MemoryBudget::granted() const {
  int64_t granted = 0;
  for (const Membership* member : members_) granted += member->user_.limit();
  return granted;
}

uint64_t MemoryBudget::published_bytes() const {
  int64_t pages = in_force_;
  for (const Membership* member : members_) pages += member->overdraft_;
  return pages * kPageSize;
}

void MemoryBudget::put_in_force(int64_t pages) {
  if (std::exchange(in_force_, pages) != pages && save_) save_(published_bytes());
}

void MemoryBudget::update_in_force() {
  const int64_t of_members = total();
  const std::optional<int64_t> held = held_by_stopped_guests();
  int64_t wanted = of_members + held.value_or(0);
  // If that does not fit, the members have got only their minimums beyond their allowance, so the
  // budget rises by that much at most.
  if (absentees_ > 0 && capacity() > 0 && wanted > capacity())
    wanted =
        std::max({in_force_, of_members, std::min(wanted, in_force_ + of_members - allowance_)});
  if (wanted > in_force_ || (held && granted() <= of_members)) put_in_force(wanted);
  if (held && absentees_ > 0) allowance_ = of_members;
}

std::vector<MemoryBudget::Membership*> MemoryBudget::within(const std::string& enclosure) const {
  auto found = members_ | std::views::filter([&](const Membership* member) {
                 return member->enclosures_.contains(enclosure);
               });
  return {found.begin(), found.end()};
}

// What others use of it, and the minimums. A guest is a member only some time after its admission,
// and its reservation knows only the enclosures that it had then.
int64_t MemoryBudget::spoken_for(const Enclosure& enclosure) const {
  int64_t of_others = enclosure.used;
  int64_t of_members = 0;
  int64_t reserved = 0;
  for (const Membership* member : within(enclosure.name)) {
    of_others -= member->user_.held();
    of_members += described(*member).minimum;
  }
  for (const Reservation* reservation : reservations_) {
    if (reservation->enclosures_.contains(enclosure.name)) reserved += reservation->pages_;
  }
  return std::max<int64_t>(of_others, 0) + std::max(of_members, reserved);
}

// The most in any one. They are read anew if an unpaged guest has been announced, since that waits
// for this to be zero.
int64_t MemoryBudget::owed_in_enclosures() {
  const bool has_news = std::exchange(awaited_in_status_, awaited_) != awaited_;
  int64_t owed = 0;
  std::set<std::string> seen;
  for (Membership* member : members_) {
    if (std::ranges::includes(seen, member->enclosures_)) continue;
    if (has_news) member->note(member->finder_());
    seen.insert(member->enclosures_.begin(), member->enclosures_.end());
    owed = std::max(owed, -room_left_for(*member));
  }
  return owed;
}

// What it can be granted before another user in one of its enclosures has given frames up.
int64_t MemoryBudget::room_left_for(const Membership& member) const {
  int64_t left = INT64_MAX;
  if (!member.knows_enclosures_) {
    const MemoryShare& share = member.share_;
    const int64_t most = member.is_enclosed() ? share.entitlement : share.minimum;
    left = std::max<int64_t>(most - member.user_.limit(), 0);
  }
  for (const std::string& enclosure : member.enclosures_) {
    int64_t minimums = 0;
    int64_t entitlements = 0;
    int64_t limits = 0;
    for (const Membership* other : within(enclosure)) {
      minimums += other->share_.minimum;
      entitlements += other->share_.entitlement;
      limits += other->user_.limit();
    }
    left = std::min(left, std::max(rooms_.at(enclosure).at_most(entitlements), minimums) - limits);
  }
  return left;
}

// An enclosure's room goes to the entitlements first. Its users share what those and the present
// loans leave, and each borrower answers for all that is missing.
void MemoryBudget::bound_by_enclosures() {
  std::erase_if(rooms_, [this](const auto& each) { return within(each.first).empty(); });
  const auto claim_of = [this](const MemoryShare* share) {
    const int64_t in_use = machine_ ? std::min(share->limit, share->needed) : share->limit;
    return std::max(in_use, share->entitlement);
  };
  for (const auto& [enclosure, room] : rooms_ | std::views::reverse) {  // The innermost first.
    std::vector<MemoryShare*> shares;
    for (Membership* member : within(enclosure)) shares.push_back(&member->share_);
    scale_entitlements(shares, room.for_entitlements);
    int64_t left = std::min(room.for_entitlements, room.for_loans);
    for (const MemoryShare* share : shares) left -= claim_of(share);
    const int64_t part = std::min(left, left / std::ssize(shares));
    for (MemoryShare* share : shares)
      share->maximum = std::clamp(claim_of(share) + part, share->entitlement, share->maximum);
  }
}

std::vector<MemoryShare*> MemoryBudget::describe_all() {
  read_machine();
  if (absentees_ == 0) allowance_ = total();
  // No absentee holds what the machine shows to be free.
  if (absentees_ > 0 && machine_) {
    const int64_t due = std::min(sum_of(&MemoryShare::entitlement), machine_->for_loans);
    if (due > allowance_) bring(due - allowance_);
  }
  std::vector<MemoryShare*> shares;
  for (Membership* member : members_) {
    member->share_ = described(*member);
    shares.push_back(&member->share_);
  }
  scale_entitlements(shares, total());
  bound_by_enclosures();
  return shares;
}

void MemoryBudget::fit() {
  const std::vector<MemoryShare*> shares = describe_all();
  set_targets(shares, [&] { fit_to_budget(shares, total()); });
}

void MemoryBudget::set_targets(MemoryShares shares, const std::function<void()>& divide) {
  if (machine_) recall_vacant(shares);
  divide();
  if (machine_) hand_out_spare(shares, total());
  move_limits();
}

// If frames are short, they go first to the users that are below a minimum or a protected level.
void MemoryBudget::move_limits() {
  for (const Membership* member : members_) {
    member->user_.move_limit_to(std::min(member->share_.target, member->user_.limit()));
  }
  update_in_force();
  int64_t unused = total() - granted();
  for (const auto level :
       {&MemoryShare::minimum, &MemoryShare::protected_level, &MemoryShare::target}) {
    for (const Membership* member : members_) {
      const int64_t limit = member->user_.limit();
      const int64_t affordable =
          std::min(std::min(member->share_.*level, member->share_.target) - limit, unused);
      const int64_t more = std::min(affordable, room_left_for(*member));
      if (more <= 0) continue;
      member->user_.move_limit_to(limit + more);
      unused -= more;
    }
  }
}

Task<> MemoryBudget::balancing_loop() {
  // The DRAM tier alone has nobody to share with.
  const auto is_settled = [this](const Membership* member) {
    return !member->user_.is_guest() && absentees_ == 0 && !machine_ &&
           member->user_.limit() == total();
  };
  const auto awaits_frames = [](const Membership* member) {
    return member->user_.limit() < std::min(member->share_.target, member->share_.protected_level);
  };
  for (;;) {
    while (std::ranges::all_of(members_, is_settled)) co_await changed_.wait();
    const Time start = loop_.now();
    const Time end = start + tuning::kBalancingInterval;
    while (std::ranges::any_of(members_, awaits_frames) &&
           loop_.now() + tuning::kGrantInterval < end) {
      co_await loop_.sleep(tuning::kGrantInterval);
      move_limits();
    }
    co_await loop_.sleep(end - loop_.now());
    const std::vector<MemoryShare*> shares = describe_all();
    const Duration elapsed = loop_.now() - start;
    for (Membership* member : members_) {
      MemoryShare& share = member->share_;
      member->user_.measure(share, elapsed);
      share.needed = share.limit + share.unmet;
      member->wanted_vacant_ = share.needed - member->user_.held();
    }
    set_targets(shares, [&] { rebalance(shares, total(), elapsed); });
  }
}

}  // namespace tierswap
