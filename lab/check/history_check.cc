#include "check/history_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <unordered_map>

namespace tierswap {
namespace {

constexpr size_t kMaxExamples = 3;

std::string describe(WriteNo stamp) {
  if (stamp == kGarbage) return "bytes that were never written to it";
  return stamp == kZeros ? "zeros" : fmt::format("write {}", stamp);
}

// Whatever the guest sent or read between the count and the loss may have changed tiers.
uint64_t pages_at_risk(const DiskLoss& loss, std::span<const Event> events) {
  return loss.pages_there + std::ranges::count_if(events, [&](const Event& event) {
           return event.time >= loss.counted_at && event.time <= loss.happened_at;
         });
}

class Judge {
 public:
  Judge(std::span<const Event> events, std::span<const DiskLoss> losses) {
    for (const DiskLoss& loss : losses) {
      excuses_.push_back({loss.happened_at, pages_at_risk(loss, events)});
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

  struct Excuse {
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
        page = {event.stamp, page.unanswered.value_or(event).time};
        break;
      case Event::Kind::refused:
        // A refused page has not changed, but a refused range may have in part.
        if (event.pages.count == 1) page.unanswered.reset();
        break;
      case Event::Kind::returned:
        judge_answer(page, number, event.stamp);
        break;
      case Event::Kind::failed:
        judge_failure(fmt::format("page {}", number), page.sent_at, event.time);
        break;
      case Event::Kind::stopped:
      case Event::Kind::waited:
        break;
    }
  }

  void judge_answer(const Page& page, PageNo number, WriteNo stamp) {
    ++verdict.swap_ins;
    if (stamp == page.acknowledged || (page.unanswered && stamp == page.unanswered->stamp)) return;
    ++verdict.wrong;
    cite(fmt::format("page {} came back as {}, but {} was acknowledged last", number,
                     describe(stamp), describe(page.acknowledged)));
  }

  void judge_failure(const std::string& page, Time saved_at, Time failed_at) {
    ++verdict.swap_ins;
    const auto excuse = std::ranges::find_if(excuses_, [&](const Excuse& loss) {
      return saved_at <= loss.time && loss.time <= failed_at && loss.pages_left > 0;
    });
    if (excuse == excuses_.end()) {
      ++verdict.lost;
      return cite(page + " could not be read, although a copy should have survived");
    }
    --excuse->pages_left;
    ++verdict.lost_with_disk;
  }

  void cite(std::string example) {
    if (verdict.examples.size() < kMaxExamples) verdict.examples.push_back(std::move(example));
  }

  std::unordered_map<PageNo, Page> pages_;
  std::vector<Excuse> excuses_;
};

}  // namespace

HistoryVerdict check_history(std::span<const Event> events, std::span<const DiskLoss> losses) {
  return Judge(events, losses).verdict;
}

}  // namespace tierswap
