#include "sim/checked_space.h"

#include <list>

#include "base/deferred.h"
#include "base/rare_path.h"
#include "sim/violation.h"

namespace tierswap::sim {

CheckedSpace::~CheckedSpace() {
  for (const auto& [page, ticket] : resident_) model_.pages[page].abandon(ticket);
}

PageModel::Ticket CheckedSpace::begin_change(PageNo page, ContentId content) {
  VmModel::Page& model = model_.pages.at(page);
  model.settled_in_pool = false;
  ++model.changes;
  return model.begin(content);
}

std::string CheckedSpace::name_of(PageNo page) const {
  return fmt::format("{} page {}", model_.spec.name(), page);
}

uint64_t CheckedSpace::quota_pages() const {
  const uint64_t quota = spec().quota_bytes() / kPageSize;
  if (quota < model_.min_quota || quota > model_.max_quota) {
    violation("{} has a quota of {} pages, not {}", spec().name(), quota, model_.max_quota);
  }
  return quota;
}

Task<Result<SwappedIn>> CheckedSpace::swap_in(PageNo page, Need need) {
  model_.pages.at(page).was_read = true;
  model_.on_access(model_.in_vm(page), Access::swap_in);
  const Misreads misreads_before = model_.allowed_failures.misreads();
  Result<SwappedIn> answer = co_await space_.swap_in(model_.in_vm(page), need);
  if (failed_with(answer, code_for_damage()) && was_misread(page, misreads_before)) {
    rare_path<"sim: a swap-in fails while sectors are misread">();
    co_return answer;
  }
  if (!answer) {
    judge_loss(page, answer.error());
    co_return answer;
  }
  judge_read(page, answer->contents);
  co_return answer;
}

PageCopy CheckedSpace::locate(PageNo page) {
  model_.pages.at(page).was_read = true;
  model_.on_access(model_.in_vm(page), Access::swap_in);
  PageCopy copy = vm_.memory.direct.locate(model_.in_vm(page));
  copy.page = page;
  return copy;
}

AwaitRecord CheckedSpace::ask_pool(const PageCopy& copy) {
  PageCopy in_vm = copy;
  in_vm.page = model_.in_vm(copy.page);
  return vm_.memory.direct.ask_pool(in_vm);
}

void CheckedSpace::consider_promoting(PageNo page, const PackedPage& contents) {
  vm_.memory.direct.consider_promoting(model_.in_vm(page), contents);
}

void CheckedSpace::read_here(std::span<PageCopy> copies, Callback meanwhile) {
  for (PageCopy& copy : copies) copy.page = model_.in_vm(copy.page);
  vm_.memory.direct.read_here(copies, std::move(meanwhile));
  for (PageCopy& copy : copies) {
    copy.page /= model_.stride;
    if (copy.version != Version::none && copy.contents) judge_read(copy.page, *copy.contents);
  }
}

void CheckedSpace::note_swap_in(PageNo page, Need need, Tier from, Duration took) {
  vm_.memory.direct.note_swap_in(model_.in_vm(page), need, from, took);
}

void CheckedSpace::judge_read(PageNo page, const PackedPage& contents) {
  const ContentId content = content_id_of(unpacked(contents));
  spdlog::trace("{} page {} reads {:x}", model_.spec.name(), page, content);
  // Such a copy is as good as none. MemoryGuest objects if it is ever installed.
  if (model_.guest_checks_versions && model_.pages[page].may_be_lost() &&
      !model_.pages[page].may_hold(content)) {
    rare_path<"sim: a recovery finds a dead copy of a memory guest's lost page">();
    return;
  }
  if (!model_.pages[page].read(content)) {
    violation("stale data: {} reads {:x}, not {}", name_of(page), content,
              model_.pages[page].describe());
  }
}

bool CheckedSpace::was_misread(PageNo page, Misreads before) const {
  const Misreads now = model_.allowed_failures.misreads();
  if (now.local == before.local && now.pool == before.pool) return false;
  const PageLocation location =
      model_.allowed_failures.location_of(model_.id(), model_.in_vm(page));
  return (location.is_local() && now.local > before.local) ||
         (location.in_pool() && now.pool > before.pool);
}

bool CheckedSpace::is_destroyed(PageNo page) const {
  const AllowedFailures& allowed = model_.allowed_failures;
  if (allowed.may_lose_any_page) return true;
  const VmModel::Page& model = model_.pages[page];
  const PageLocation record = allowed.location_of(model_.id(), model_.in_vm(page));
  if (model.is_destroyed_at(record)) {
    if (record.is_local()) rare_path<"sim: a page is lost to a bad sector">();
    return true;
  }
  return false;
}

void CheckedSpace::judge_loss(PageNo page, const Error& error) {
  if (error.code != Code::lost && error.code != code_for_damage())
    violation("{} cannot be read: {}", name_of(page), error.message);
  rare_path<"sim: a page is lost">();
  // An old disk may have an earlier guest's record in the place of a lost one.
  const bool is_replaced =
      error.message.contains("another guest's") && model_.pages[page].may_be_forgotten();
  if (!is_destroyed(page) && !is_replaced)
    violation("lost data: {} had a surviving copy: {}", name_of(page), error.message);
}

// One page of a swap-out, from its sending to its answer. Without an answer it stays in doubt.
class CheckedSpace::Write {
 public:
  Write(CheckedSpace& space, PageNo page, const PackedPage& contents)
      : space_(space),
        page_(page),
        model_(space.model_.pages.at(page)),
        content_(content_id_of(contents)) {
    space.model_.on_access(space.model_.in_vm(page), is_free() ? Access::free : Access::overwrite);
    was_settled_ = model_.settled_in_pool;
    ticket_ = space.begin_change(page, content_);
    changes_ = model_.changes;
    spdlog::trace("{} is sent {:x}", space.name_of(page), content_);
  }
  Write(const Write&) = delete;
  ~Write() { model_.abandon(ticket_); }

  bool is_free() const { return content_ == kZeros; }

  void on_answer(bool took) {
    spdlog::trace("{} {} {:x}", space_.name_of(page_), took ? "took" : "refused", content_);
    model_.settled_in_pool =
        !took && was_settled_ && model_.changes == changes_ && !space_.spec().is_memory();
    if (took) {
      model_.acknowledge(ticket_);
    } else if (!is_free() && !model_.refuse(ticket_)) {
      violation("{}: a refused write was read", space_.name_of(page_));
    }
  }

 private:
  CheckedSpace& space_;
  PageNo page_;
  VmModel::Page& model_;
  ContentId content_;
  bool was_settled_ = false;
  PageModel::Ticket ticket_{};
  uint64_t changes_ = 0;
};

void CheckedSpace::judge_quota() const {
  if (used_pages() > quota_pages()) violation("over quota: {}", model_.spec.name());
}

Task<Result<>> CheckedSpace::swap_out(PageNo page, PackedPage contents, Time deadline) {
  const Duration timeout = deadline - loop_.now();
  Write write(*this, page, contents);
  const Result<> answer =
      co_await space_.swap_out(model_.in_vm(page), std::move(contents), deadline);
  write.on_answer(answer.has_value());
  if (!answer && !write.is_free()) judge_refusal(page, answer.error(), timeout);
  judge_quota();
  co_return answer;
}

SealedPage CheckedSpace::seal(PageNo page, PackedPage contents, uint32_t salt) {
  SealedPage sealed = vm_.memory.batches.seal(model_.in_vm(page), std::move(contents), salt);
  sealed.page = page;
  return sealed;
}

std::vector<SealedPage> CheckedSpace::seal_batch(std::span<const PageToSeal> pages, uint32_t salt) {
  std::vector<PageToSeal> in_vm;
  for (const auto& [page, packed] : pages) {
    last_in_batch_[page].bytes = packed;
    in_vm.push_back({model_.in_vm(page), packed});
  }
  std::vector<SealedPage> sealed = vm_.memory.batches.seal_batch(in_vm, salt);
  for (size_t i = 0; i < pages.size(); ++i) sealed[i].page = pages[i].page;
  return sealed;
}

Task<Result<size_t>> CheckedSpace::swap_out(std::span<const SealedPage> pages, Time deadline) {
  const Duration timeout = deadline - loop_.now();
  std::vector<SealedPage> in_vm(pages.begin(), pages.end());
  std::list<Write> writes;
  for (SealedPage& one : in_vm) {
    const bool has_contents = !one.contents.bytes.empty();
    writes.emplace_back(*this, one.page, has_contents ? one.contents : last_in_batch_.at(one.page));
    one.page = model_.in_vm(one.page);
  }
  const Result<size_t> stored = co_await vm_.memory.batches.swap_out(in_vm, deadline);
  for (size_t i = 0; Write & write : writes) write.on_answer(i++ < stored.value_or(0));
  if (!stored) judge_refusal(pages[0].page, stored.error(), timeout);
  judge_quota();
  co_return stored;
}

Task<Result<>> CheckedSpace::free(PageRange pages, Time deadline) {
  const Duration timeout = deadline - loop_.now();
  std::map<PageNo, PageModel::Ticket> tickets;
  for (PageNo page = pages.first; page < pages.end(); ++page) {
    model_.on_access(model_.in_vm(page), Access::free);
    tickets[page] = begin_change(page, kZeros);
  }
  const Deferred end([&] {
    for (const auto& [page, ticket] : tickets) model_.pages[page].abandon(ticket);
  });
  spdlog::trace("{} frees {}..{}", model_.spec.name(), pages.first, pages.end());

  const Result<> answer =
      co_await space_.free({model_.in_vm(pages.first), pages.count * model_.stride}, deadline);
  spdlog::trace("{} {} {}..{}", model_.spec.name(), answer ? "freed" : "could not free",
                pages.first, pages.end());
  if (answer) {
    for (const auto& [page, ticket] : tickets) model_.pages[page].acknowledge(ticket);
  } else {
    judge_refusal(pages.first, answer.error(), timeout);
  }
  co_return answer;
}

void CheckedSpace::judge_refusal(PageNo page, const Error& error, Duration timeout) {
  if (error.code == Code::over_quota) {
    rare_path<"sim: a write is refused at the quota">();
    const uint64_t max_used = std::ranges::count_if(model_.pages, [](const PageModel& other) {
      return other.max_bytes() > 0 || other.may_be_lost();
    });
    // A lost page is new to the quota.
    if (max_used >= quota_pages() && !model_.pages[page].is_surely_stored()) {
      return;
    }
  } else if (error.code == Code::no_space) {
    rare_path<"sim: a change is refused at its deadline">();
    if (timeout < kJudgedWait || model_.allowed_failures.may_refuse()) return;
  }
  violation("refused without cause: {}: {}", name_of(page), error.message);
}

void CheckedSpace::prefetch(PageNo page) { vm_.disk.hints.prefetch(model_.in_vm(page)); }

void CheckedSpace::consider_keeping(PageCopy read) {
  read.page = model_.in_vm(read.page);
  vm_.disk.hints.consider_keeping(read);
}

bool CheckedSpace::is_zero(PageNo page) const {
  const bool zero = space_.is_zero(model_.in_vm(page));
  if (zero && !model_.pages[page].may_hold(kZeros)) {
    violation("stale data: {} is said to be zeros, not {}", name_of(page),
              model_.pages[page].describe());
  }
  return zero;
}

Task<> CheckedSpace::choose_pages(SavedVersions saved) {
  return vm_.memory.cache.choose_pages(
      [saved = std::move(saved), stride = model_.stride](PageNo page) {
        return page % stride == 0 ? saved(page / stride) : Version::none;
      });
}

// Nothing records a memory guest's swap-outs, so an old disk may pass for current. The guest must
// then be refused its pages, and never otherwise. Those of a guest that is gone may have vanished.
bool CheckedSpace::accept_guest(GuestClaim noted) {
  const bool is_accepted = vm_.memory.cache.accept_guest(noted);
  if (!is_accepted || claim().guest != noted.guest) {
    if (model_.disk_may_be_old) {
      for (VmModel::Page& page : model_.pages) page.abandon(page.begin(kZeros));
    } else if (noted.swap_outs > 0) {
      violation("lost data: the guest of {} is refused its own pages", model_.spec.name());
    }
  }
  model_.disk_may_be_old &= !is_accepted;
  model_.guest_checks_versions &= !is_accepted || claim().guest == noted.guest;
  return is_accepted;
}

void CheckedSpace::note_guest_checks_versions() {
  ensure(claim().guest != 0, "only an accepted memory guest checks versions");
  model_.guest_checks_versions = true;
  vm_.memory.cache.note_guest_checks_versions();
}

void CheckedSpace::note_resident(PageNo page, Need need) {
  spdlog::trace("{} page {} is resident", model_.spec.name(), page);
  model_.pages.at(page).was_read = true;
  if (!resident_.contains(page)) resident_[page] = model_.pages[page].begin(kZeros);
  vm_.memory.cache.note_resident(model_.in_vm(page), need);
}

void CheckedSpace::note_evicting(PageNo page) {
  vm_.memory.cache.note_evicting(model_.in_vm(page));
  if (const auto pending = resident_.extract(page)) model_.pages[page].abandon(pending.mapped());
}

void CheckedSpace::note_detached() {
  vm_.memory.cache.note_detached();
  for (const auto& [page, ticket] : std::exchange(resident_, {}))
    model_.pages[page].abandon(ticket);
}

Version CheckedSpace::version_of(PageNo page) const {
  return vm_.memory.cache.version_of(model_.in_vm(page));
}

void CheckedSpace::check_local_copies(std::span<PageCopy> copies) {
  for (PageCopy& copy : copies) copy.page = model_.in_vm(copy.page);
  vm_.memory.cache.check_local_copies(copies);
  for (PageCopy& copy : copies) copy.page /= model_.stride;
}

bool CheckedSpace::swap_out_unchanged(PageNo page, Version version, const PackedPage& contents) {
  if (!vm_.memory.cache.swap_out_unchanged(model_.in_vm(page), version, contents)) return false;
  const ContentId content = content_id_of(contents);
  spdlog::trace("{} page {} still holds {:x}", model_.spec.name(), page, content);
  VmModel::Page& model = model_.pages[page];
  if (!model.may_hold(content)) {
    violation("stale data: {} passes for {:x}, but is {}", name_of(page), content,
              model.describe());
  }
  // This is as good as a write, except that it makes no new copy.
  const bool was_at_risk = model.may_be_lost();
  model.acknowledge(model.begin(content));
  if (was_at_risk) model.mark_may_be_lost();
  return true;
}

}  // namespace tierswap::sim
