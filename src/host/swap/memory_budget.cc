#include "host/swap/memory_budget.h"

#include <algorithm>

#include "host/swap/tuning.h"

namespace tierswap {

MemoryBudget::Membership::Membership(MemoryBudget& budget, User& user, bool returns)
    : budget_(budget), user_(user) {
  user.describe(share_);
  brought_ = returns ? user.limit() : share_.entitlement;
  share_.target = share_.protected_level = brought_;
  budget_.members_.push_back(this);
  budget_.joined_.notify();
}

MemoryBudget::Membership::~Membership() { budget_.members_.remove(this); }

MemoryBudget::MemoryBudget(Loop& loop, Sharing sharing)
    : loop_(loop), sharing_(sharing), joined_(loop) {
  tasks_.spawn(balancing_loop());
}

int64_t MemoryBudget::total() const {
  int64_t entitled = 0;
  int64_t brought = 0;
  for (const Membership* member : members_) {
    entitled += member->share_.entitlement;
    brought += member->brought_;
  }
  return absentees_ > 0 ? std::min(entitled, brought) : entitled;
}

std::vector<MemoryShare*> MemoryBudget::describe_all() {
  std::vector<MemoryShare*> shares;
  for (Membership* member : members_) {
    member->user_.describe(member->share_);
    member->share_.limit = member->user_.limit();
    shares.push_back(&member->share_);
  }
  return shares;
}

void MemoryBudget::fit() {
  const std::vector<MemoryShare*> shares = describe_all();
  fit_to_budget(shares, total());
  move_limits();
}

// If frames are short, they go first to the users that are below a minimum or a protected level.
void MemoryBudget::move_limits() {
  int64_t unused = total();
  for (const Membership* member : members_) {
    member->user_.move_limit_to(std::min(member->share_.target, member->user_.limit()));
    unused -= member->user_.limit();
  }
  for (const auto level :
       {&MemoryShare::minimum, &MemoryShare::protected_level, &MemoryShare::target}) {
    for (const Membership* member : members_) {
      const int64_t limit = member->user_.limit();
      const int64_t more =
          std::min(std::min(member->share_.*level, member->share_.target) - limit, unused);
      if (more <= 0) continue;
      member->user_.move_limit_to(limit + more);
      unused -= more;
    }
  }
}

Task<> MemoryBudget::balancing_loop() {
  for (;;) {
    // The DRAM tier alone has nobody to share with.
    const auto is_settled = [](const Membership* member) {
      return member->user_.limit() == member->share_.entitlement;
    };
    while (members_.size() <= 1 && std::ranges::all_of(members_, is_settled)) {
      co_await joined_.wait();
    }
    const Time start = loop_.now();
    co_await loop_.sleep(tuning::kBalancingInterval);
    const std::vector<MemoryShare*> shares = describe_all();
    for (Membership* member : members_) member->user_.measure(member->share_, loop_.now() - start);
    rebalance(shares, total());
    move_limits();
  }
}

}  // namespace tierswap
