#include "sim/page_model.h"

#include <fmt/format.h>

#include <algorithm>

namespace tierswap::sim {

PageModel::Ticket PageModel::begin(ContentId content) {
  changes_.push_back({.content = content, .begun = ++clock_, .ended = kOpen, .effective = false});
  return clock_;
}

// A change that was read before its answer came may have been overtaken, and forgotten, since.
PageModel::Change* PageModel::find(Ticket ticket) {
  const auto found = std::ranges::find(changes_, ticket, &Change::begun);
  return found == changes_.end() ? nullptr : &*found;
}

void PageModel::take_effect(Change& change) {
  change.effective = true;
  change.ended = std::min(change.ended, ++clock_);
  std::erase_if(changes_,
                [begun = change.begun](const Change& other) { return other.ended < begun; });
}

void PageModel::acknowledge(Ticket ticket) {
  if (loss_at_ < ticket) loss_at_ = 0;
  if (Change* change = find(ticket)) take_effect(*change);
}

void PageModel::abandon(Ticket ticket) {
  if (Change* change = find(ticket)) change->ended = std::min(change->ended, ++clock_);
}

bool PageModel::refuse(Ticket ticket) {
  const Change* change = find(ticket);
  if (!change || change->effective) return false;
  std::erase_if(changes_, [&](const Change& other) { return other.begun == ticket; });
  return true;
}

bool PageModel::read(ContentId content) {
  const auto matches = std::ranges::count(changes_, content, &Change::content);
  if (matches == 0) return false;
  // Whatever else has taken effect did so earlier, and is gone for good.
  std::erase_if(changes_,
                [&](const Change& other) { return other.effective && other.content != content; });
  if (matches == 1) take_effect(*std::ranges::find(changes_, content, &Change::content));
  return true;
}

bool PageModel::may_hold(ContentId content) const {
  return std::ranges::count(changes_, content, &Change::content) > 0;
}

bool PageModel::is_changing() const {
  return std::ranges::count(changes_, kOpen, &Change::ended) > 0;
}

uint64_t PageModel::max_bytes() const {
  uint64_t most = 0;
  for (const Change& change : changes_) most = std::max(most, packed_bytes_of(change.content));
  return most;
}

std::string PageModel::describe() const {
  std::string text;
  for (const Change& change : changes_) {
    text += fmt::format("{}{:x}{}", text.empty() ? "" : " or ", change.content,
                        change.effective ? "" : " (unacknowledged)");
  }
  return text;
}

}  // namespace tierswap::sim
