// A KVM virtual machine with one processor, which does nothing but copy pages between the machine's
// RAM and a buffer. Its accesses go through KVM's MMU, as a real guest's do. One thread uses it,
// and runs the processor for the length of each call.
#pragma once

#include <memory>
#include <span>

#include "base/ids.h"
#include "base/result.h"
#include "io/linux/fd.h"
#include "replay/anonymous_memory.h"

struct kvm_run;

namespace tierswap {

class VirtualCpu {
 public:
  // Whether a guest can run on this machine, and if not, why.
  static Result<> probe();

  // The RAM must outlive the processor.
  static Result<std::unique_ptr<VirtualCpu>> create(std::span<char> ram);
  ~VirtualCpu();

  // One page, outside the RAM.
  char* buffer() const;

  // Copies the page to the buffer. `will_store` makes the first touch a store that changes nothing.
  Result<> load(PageNo page, bool will_store);
  Result<> store(PageNo page);

  // The faults that KVM's MMU has served. The thread's own count misses those that KVM hands to a
  // worker, and those that need no change to the host's page tables.
  uint64_t faults() const;

 private:
  explicit VirtualCpu(uint64_t ram_bytes);

  Result<> create_machine(std::span<char> ram);
  Result<> create_processor();
  Result<> find_fault_counter();
  Result<> copy(uint64_t from, uint64_t to, bool stores_first);

  AnonymousMemory firmware_;  // The page tables, the program and the buffer.
  Fd kvm_;
  Fd machine_;
  Fd processor_;
  Fd statistics_;
  off_t fault_counter_ = 0;  // Its offset in the statistics.
  kvm_run* run_ = nullptr;
};

}  // namespace tierswap
