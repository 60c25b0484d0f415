// Turns the readings of one sample into the idle pages of the whole RAM. It does no I/O.
#pragma once

#include "assess/sampled_ram.h"

namespace tierswap {

class Window {
 public:
  // It fails if the sample says too little about the RAM.
  static Result<Window> begin(uint64_t ram_pages, const SampledRam::Reading& first);

  // It fails once the sample can no longer be trusted.
  Result<> note(const SampledRam::Reading& reading);

  // A page that the sample does not stand for counts as touched if it is resident.
  double idle_pages() const;

 private:
  Window(uint64_t ram_pages, const SampledRam::Reading& first);

  SampledRam::Reading last_;
  uint64_t absent_pages_;
  double idle_share_ = 1;
  double last_factor_ = 0;  // By which that fell at the last reading.
};

}  // namespace tierswap
