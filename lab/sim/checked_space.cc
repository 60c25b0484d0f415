#include "sim/checked_space.h"

#include "base/deferred.h"
#include "base/rare_path.h"
#include "sim/violation.h"

namespace tierswap::sim {

CheckedSpace::~CheckedSpace() {
  for (const auto& [page, ticket] : lent_) model_.pages[page].abandon(ticket);
}

VmModel::Page& CheckedSpace::touch(PageNo page) {
  model_.pages.at(page).anchored = false;  // Even a read may start a move.
  ++model_.pages[page].requests;
  return model_.pages[page];
}

std::string CheckedSpace::name_of(PageNo page) const {
  return fmt::format("{} page {}", model_.spec.name(), page);
}

uint64_t CheckedSpace::quota_pages() const {
  const uint64_t quota = spec().quota_bytes() / kPageSize;
  if (quota < model_.least_quota || quota > model_.most_quota) {
    violation("{} has a quota of {} pages, not {}", spec().name(), quota, model_.most_quota);
  }
  return quota;
}

Task<Result<SwappedIn>> CheckedSpace::swap_in(PageNo page, Need need) {
  touch(page);
  model_.on_access(model_.in_vm(page), Access::swap_in);
  const Misreads misreads_before = model_.excuses.misreads();
  Result<SwappedIn> answer = co_await space_.swap_in(model_.in_vm(page), need);
  if (failed_with(answer, Code::lost) && was_misread(page, misreads_before)) {
    rare_path<"sim: a swap-in fails while sectors are misread">();
    co_return answer;
  }
  if (!answer) {
    judge_loss(page, answer.error());
    co_return answer;
  }
  const ContentId stamp = stamp_of(unpacked(answer->contents));
  spdlog::trace("{} page {} reads {:x}", model_.spec.name(), page, stamp);
  if (!touch(page).read(stamp)) {
    violation("stale data: {} reads {:x}, not {}", name_of(page), stamp, touch(page).describe());
  }
  co_return answer;
}

bool CheckedSpace::was_misread(PageNo page, Misreads before) const {
  const Misreads now = model_.excuses.misreads();
  if (now.local == before.local && now.pool == before.pool) return false;
  const PageLocation location = model_.excuses.location_of(model_.id(), model_.in_vm(page));
  return (location.is_local() && now.local > before.local) ||
         (location.in_pool() && now.pool > before.pool);
}

void CheckedSpace::judge_loss(PageNo page, const Error& error) {
  if (error.code != Code::lost) violation("{} cannot be read: {}", name_of(page), error.message);
  rare_path<"sim: a page is lost">();
  if (!touch(page).is_doomed() && !blame_bad_sector(page)) {
    violation("lost data: {} had a surviving copy: {}", name_of(page), error.message);
  }
}

bool CheckedSpace::blame_bad_sector(PageNo page) {
  if (model_.excuses.rotten_pages == 0) return false;
  rare_path<"sim: a page is lost to a bad sector">();
  --model_.excuses.rotten_pages;
  touch(page).doom();
  return true;
}

Task<Result<>> CheckedSpace::swap_out(PageNo page, PackedPage contents, Time deadline) {
  const ContentId stamp = stamp_of(contents);
  const Duration patience = deadline - loop_.now();
  model_.on_access(model_.in_vm(page), stamp == kZeros ? Access::free : Access::overwrite);
  VmModel::Page& model = model_.pages.at(page);
  const bool was_anchored = model.anchored;
  const PageModel::Ticket ticket = touch(page).begin(stamp);
  const uint64_t requests = model.requests;
  bool stays_anchored = false;
  const Deferred end([&] {
    touch(page).abandon(ticket);
    model.anchored = stays_anchored;
  });
  spdlog::trace("{} page {} is sent {:x}", model_.spec.name(), page, stamp);

  const Result<> answer =
      co_await space_.swap_out(model_.in_vm(page), std::move(contents), deadline);
  spdlog::trace("{} page {} {} {:x}", model_.spec.name(), page, answer ? "took" : "refused", stamp);
  stays_anchored = !answer && was_anchored && model.requests == requests && !spec().is_memory();
  if (answer) {
    touch(page).acknowledge(ticket);
  } else if (stamp != kZeros) {
    if (!touch(page).refuse(ticket)) violation("{}: a refused write was read", name_of(page));
    judge_refusal(page, answer.error(), patience);
  }
  if (used_pages() > quota_pages()) violation("over quota: {}", model_.spec.name());
  co_return answer;
}

Task<Result<>> CheckedSpace::free(PageRange pages, Time deadline) {
  const Duration patience = deadline - loop_.now();
  std::map<PageNo, PageModel::Ticket> tickets;
  for (PageNo page = pages.first; page < pages.end(); ++page) {
    model_.on_access(model_.in_vm(page), Access::free);
    tickets[page] = touch(page).begin(kZeros);
  }
  const Deferred end([&] {
    for (const auto& [page, ticket] : tickets) touch(page).abandon(ticket);
  });
  spdlog::trace("{} frees {}..{}", model_.spec.name(), pages.first, pages.end());

  const Result<> answer =
      co_await space_.free({model_.in_vm(pages.first), pages.count * model_.stride}, deadline);
  spdlog::trace("{} {} {}..{}", model_.spec.name(), answer ? "freed" : "could not free",
                pages.first, pages.end());
  if (answer) {
    for (const auto& [page, ticket] : tickets) touch(page).acknowledge(ticket);
  } else {
    judge_refusal(pages.first, answer.error(), patience);
  }
  co_return answer;
}

void CheckedSpace::judge_refusal(PageNo page, const Error& error, Duration patience) {
  if (error.code == Code::over_quota) {
    rare_path<"sim: a write is refused at the quota">();
    const uint64_t most_used = std::ranges::count_if(model_.pages, [](const PageModel& other) {
      return other.most_bytes() > 0 || other.is_doomed();
    });
    // A lost page is new to the quota.
    if (most_used >= quota_pages() &&
        (!model_.pages[page].is_surely_stored() || blame_bad_sector(page))) {
      return;
    }
  } else if (error.code == Code::no_space) {
    rare_path<"sim: a change is refused at its deadline">();
    if (patience < kFairWait || model_.excuses.may_refuse()) return;
  }
  violation("refused without cause: {}: {}", name_of(page), error.message);
}

void CheckedSpace::prefetch(PageNo page) {
  touch(page);
  vm_.disk.hints.prefetch(model_.in_vm(page));
}

bool CheckedSpace::is_zero(PageNo page) const {
  const bool zero = space_.is_zero(model_.in_vm(page));
  if (zero && !model_.pages[page].may_hold(kZeros)) {
    violation("stale data: {} is said to be zeros, not {}", name_of(page),
              model_.pages[page].describe());
  }
  return zero;
}

void CheckedSpace::note_resident(PageNo page, Need need) {
  spdlog::trace("{} page {} is lent", model_.spec.name(), page);
  if (!lent_.contains(page)) lent_[page] = touch(page).begin(kZeros);
  vm_.memory.cache.note_resident(model_.in_vm(page), need);
}

void CheckedSpace::note_evicting(PageNo page) {
  vm_.memory.cache.note_evicting(model_.in_vm(page));
  if (const auto loan = lent_.extract(page)) touch(page).abandon(loan.mapped());
}

bool CheckedSpace::swap_out_unchanged(PageNo page, Version version, const PackedPage& contents) {
  if (!vm_.memory.cache.swap_out_unchanged(model_.in_vm(page), version, contents)) return false;
  const ContentId stamp = stamp_of(contents);
  spdlog::trace("{} page {} still holds {:x}", model_.spec.name(), page, stamp);
  VmModel::Page& model = touch(page);
  if (!model.may_hold(stamp)) {
    violation("stale data: {} passes for {:x}, but is {}", name_of(page), stamp, model.describe());
  }
  // This is as good as a write, except that it makes no new copy.
  const bool doomed = model.is_doomed();
  model.acknowledge(model.begin(stamp));
  if (doomed) model.doom();
  return true;
}

}  // namespace tierswap::sim
