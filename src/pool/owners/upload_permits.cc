#include "pool/owners/upload_permits.h"

#include <algorithm>
#include <set>

#include "base/deferred.h"

namespace tierswap {

Task<pb::Reply> UploadPermits::answer(pb::Request request) {
  const pb::PermitRequest& wanted = request.upload_permit();
  const Time now = loop_.now();
  Waiter waiter{OwnerId{request.owner()}, wanted.bytes()};
  for (std::vector<PoolNodeId> reachable = partners_(); const uint32_t id : wanted.partners()) {
    if (std::erase(reachable, PoolNodeId{id}) > 0) waiter.partners.push_back(PoolNodeId{id});
  }
  pb::Reply reply;
  if (waiter.partners.empty()) co_return reply;  // The put fails, or its host carries it to both.

  // A host may understate its uploads, but not those that were permitted here.
  waiter.uploaded.add(std::max(wanted.recent_kib() * kKiB, granted_to(waiter.owner).get(now)), now);
  const auto has_had_more = [&](const Waiter* it) {
    return it->uploaded.get(now) > waiter.uploaded.get(now);
  };
  waiters_.insert(std::ranges::find_if(waiters_, has_had_more), &waiter);
  // Windows open when a commit ends. A request that does not last until the next one is served by
  // luck, and not by its rank. Without jitter a host could be away each time.
  const Time deadline = now + loop_.jitter(std::max(tuning::kPermitWait, window_time()));
  const TimerId timer = loop_.at(deadline, [&, answer = waiter.answer] {
    if (waiters_.remove(&waiter) > 0) answer.set(std::nullopt);
  });
  const Deferred leave([&] {
    waiters_.remove(&waiter);
    loop_.cancel(timer);
  });
  grant_all_that_fit();
  pb::Permit& permit = *reply.mutable_permit();
  permit.set_is_contended(std::ranges::count(waiters_, &waiter) > 0 &&
                          is_used_by_others(waiter.owner));
  if (const auto partner = co_await waiter.answer.future())
    permit.set_partner(std::to_underlying(*partner));
  co_return reply;
}

Task<Callback> UploadPermits::use(const pb::Request& request, uint64_t bytes) {
  if (!request.has_put_segment() && !request.has_refill_segment()) co_return [] {};
  const PoolNodeId partner{request.has_put_segment() ? request.put_segment().partner()
                                                     : request.refill_segment().partner()};
  if (bytes == 0 || std::ranges::count(partners_(), partner) == 0) co_return [] {};

  const OwnerId owner{request.owner()};
  Window& window = windows_[partner];
  while (window.relayed_bytes >= tuning::kMaxUploadWindowBytes) co_await put_ended_.wait();
  window.relayed_bytes += bytes;
  auto permit = std::ranges::find_if(
      window.permits, [owner](const Permit& it) { return it.owner == owner && !it.is_used; });
  const bool is_kept = request.relay().keeps_permit() && permit != window.permits.end();
  if (permit == window.permits.end()) permit = window.permits.emplace(permit);
  *permit = {owner, bytes, kNever, true};
  co_return [this, &window, permit, is_kept] {
    window.relayed_bytes -= permit->bytes;
    put_ended_.notify();
    permit->lapses_at = loop_.now() + tuning::kPermitLifetime;
    if (!is_kept) close(window, permit);
  };
}

void UploadPermits::take_back(OwnerId owner, PoolNodeId partner) {
  const auto found = windows_.find(partner);
  if (found == windows_.end()) return;
  Window& window = found->second;
  const auto permit = std::ranges::find_if(window.permits, [owner](const Permit& it) {
    return it.owner == owner && it.is_used && it.lapses_at != kNever;
  });
  if (permit != window.permits.end()) close(window, permit);
}

Duration UploadPermits::window_time() const {
  return std::clamp(tuning::kSyncsPerUploadWindow * sync_time_(), tuning::kUploadWindowTime,
                    tuning::kMaxUploadWindowTime);
}

void UploadPermits::close(Window& window, std::list<Permit>::iterator permit) {
  window.stored.set_time_constant(window_time(), loop_.now());
  window.stored.add(permit->bytes, loop_.now());
  window.permits.erase(permit);
  grant_all_that_fit();
}

// No upload passes an earlier one that awaits the same window, or small ones would starve it.
void UploadPermits::grant_all_that_fit() {
  if (waiters_.empty()) return;
  const uint64_t min_window_bytes =
      tuning::kMinUploadWindowBytes / std::max<size_t>(partners_().size(), 1);
  std::set<PoolNodeId> awaited;
  waiters_.remove_if([&](const Waiter* waiter) {
    for (const PoolNodeId partner : waiter->partners) {
      Window& window = windows_[partner];
      if (awaited.contains(partner) || !has_room(window, waiter->bytes, min_window_bytes)) {
        awaited.insert(partner);
        continue;
      }
      window.permits.push_back(
          {waiter->owner, waiter->bytes, loop_.now() + tuning::kPermitLifetime});
      granted_to(waiter->owner).add(waiter->bytes, loop_.now());
      loop_.post([answer = waiter->answer, partner] { answer.set(partner); });
      return true;
    }
    return false;
  });
}

bool UploadPermits::has_room(Window& window, uint64_t bytes, uint64_t min_window_bytes) const {
  const Time now = loop_.now();
  window.permits.remove_if([now](const Permit& it) { return it.lapses_at <= now; });
  for (const Permit& permit : window.permits) bytes += permit.bytes;
  return window.permits.empty() || bytes <= std::clamp(window.stored.get(now), min_window_bytes,
                                                       tuning::kMaxUploadWindowBytes);
}

bool UploadPermits::is_used_by_others(OwnerId owner) const {
  const auto is_others = [owner](const Permit& it) { return it.owner != owner; };
  return std::ranges::any_of(
      windows_, [&](const auto& it) { return std::ranges::any_of(it.second.permits, is_others); });
}

FadingSum& UploadPermits::granted_to(OwnerId owner) {
  return granted_.try_emplace(owner, kUploadFairnessTime).first->second;
}

}  // namespace tierswap
