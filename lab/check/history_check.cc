#include "check/history_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <unordered_map>

namespace tierswap {
namespace {

constexpr size_t kMaxExamples = 3;

std::string describe(WriteNo write_no) {
  if (write_no == kGarbage) return "bytes that were never written to it";
  return write_no == kZeros ? "zeros" : fmt::format("write {}", write_no);
}

// Whatever the guest sent or read between the count and the loss may have changed tiers.
uint64_t pages_at_risk(const DiskLoss& loss, std::span<const Event> events) {
  return loss.pages_there + std::ranges::count_if(events, [&](const Event& event) {
           return event.time >= loss.counted_at && event.time <= loss.happened_at;
         });
}

class HistoryChecker {
 public:
  HistoryChecker(std::span<const Event> events, std::span<const DiskLoss> losses) {
    for (const DiskLoss& loss : losses) {
      allowed_losses_.push_back({loss.happened_at, pages_at_risk(loss, events)});
    }
    for (const Event& event : events) {
      if (event.kind == Event::Kind::stopped) judge_failure("a page", Time{}, event.time);
      for (PageNo page = event.pages.first; page < event.pages.end(); ++page) apply(event, page);
    }
  }

  HistoryVerdict verdict;

 private:
  struct Page {
    WriteNo acknowledged = kZeros;
    Time sent_at{};  // Of the acknowledged contents.
    std::optional<Event> unanswered;
  };

  struct AllowedLoss {
    Time time;
    uint64_t pages_left = 0;
  };

  void apply(const Event& event, PageNo number) {
    Page& page = pages_[number];
    switch (event.kind) {
      case Event::Kind::sent:
        page.unanswered = event;
        break;
      case Event::Kind::acknowledged:
        page = {event.write_no, page.unanswered.value_or(event).time};
        break;
      case Event::Kind::refused:
        // A refused page has not changed, but a refused range may have in part.
        if (event.pages.count == 1) page.unanswered.reset();
        break;
      case Event::Kind::returned:
        judge_answer(page, number, event.write_no);
        break;
      case Event::Kind::failed:
        judge_failure(fmt::format("page {}", number), page.sent_at, event.time);
        break;
      case Event::Kind::stopped:
      case Event::Kind::waited:
        break;
    }
  }

  void judge_answer(const Page& page, PageNo number, WriteNo write_no) {
    ++verdict.swap_ins;
    if (write_no == page.acknowledged || (page.unanswered && write_no == page.unanswered->write_no))
      return;
    ++verdict.wrong;
    add_example(fmt::format("page {} came back as {}, but {} was acknowledged last", number,
                            describe(write_no), describe(page.acknowledged)));
  }

  void judge_failure(const std::string& page, Time saved_at, Time failed_at) {
    ++verdict.swap_ins;
    const auto allowed = std::ranges::find_if(allowed_losses_, [&](const AllowedLoss& loss) {
      return saved_at <= loss.time && loss.time <= failed_at && loss.pages_left > 0;
    });
    if (allowed == allowed_losses_.end()) {
      ++verdict.lost;
      return add_example(page + " could not be read, although a copy should have survived");
    }
    --allowed->pages_left;
    ++verdict.lost_with_disk;
  }

  void add_example(std::string example) {
    if (verdict.examples.size() < kMaxExamples) verdict.examples.push_back(std::move(example));
  }

  std::unordered_map<PageNo, Page> pages_;
  std::vector<AllowedLoss> allowed_losses_;
};

}  // namespace

HistoryVerdict check_history(std::span<const Event> events, std::span<const DiskLoss> losses) {
  return HistoryChecker(events, losses).verdict;
}

}  // namespace tierswap
