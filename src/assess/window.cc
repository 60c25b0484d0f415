#include "assess/window.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/limits.h"
#include "base/size.h"

namespace tierswap {
namespace {

// Up to this share of the RAM may be counted as touched for want of a sample.
constexpr double kMostUnrepresented = 0.1;
// khugepaged passes over ranges that are wholly idle, so what it leaves is colder than the RAM.
constexpr double kMostRejoined = 0.25;

}  // namespace

Window::Window(uint64_t ram_pages, const SampledRam::Reading& first)
    : last_(first),
      absent_pages_(ram_pages - std::min(ram_pages, first.resident + first.swapped)) {}

Result<Window> Window::begin(uint64_t ram_pages, const SampledRam::Reading& first) {
  const uint64_t held = first.resident + first.swapped;
  const uint64_t others = held - std::min(held, first.represented);
  if (static_cast<double>(others) > kMostUnrepresented * static_cast<double>(ram_pages)) {
    return fail(Code::invalid,
                fmt::format("{} of its RAM is swapped out, shared by KSM, or lies between holes, "
                            "and Linux cannot show its use there",
                            format_size(others * kPageSize)));
  }
  return Window(ram_pages, first);
}

Result<> Window::note(const SampledRam::Reading& reading) {
  if (reading.swapped > last_.swapped)
    return fail(Code::io, "Linux is swapping it out, which clears the marks of its use");
  if (static_cast<double>(reading.rejoined) > kMostRejoined * static_cast<double>(reading.sampled))
    return fail(Code::io, "khugepaged has made a quarter of the sample huge again");
  double factor = 1;
  if (reading.idle < last_.idle)
    factor = static_cast<double>(reading.idle) / static_cast<double>(last_.idle);
  // The pages that were rejoined have left the sample, and were not touched.
  if (reading.rejoined > last_.rejoined) factor = std::max(factor, last_factor_);
  idle_share_ *= last_factor_ = factor;
  if (reading.resident > last_.resident)
    absent_pages_ -= std::min(absent_pages_, reading.resident - last_.resident);
  last_ = reading;
  return {};
}

double Window::idle_pages() const {
  return static_cast<double>(absent_pages_) + idle_share_ * static_cast<double>(last_.represented);
}

}  // namespace tierswap
