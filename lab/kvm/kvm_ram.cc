#include "kvm/kvm_ram.h"

#include <unistd.h>

#include "kvm/virtual_cpu.h"

namespace tierswap {
namespace {

class KvmRam final : public Ram {
 public:
  KvmRam(std::unique_ptr<Ram> mapped, std::unique_ptr<VirtualCpu> processor, Recorder& recorder)
      : mapped_(std::move(mapped)), processor_(std::move(processor)), recorder_(recorder) {}

  Page open(PageNo page, Op op) override {
    mapped_->open(page, op);  // It counts the dirty pages, and touches nothing.
    require(processor_->load(page, op == Op::write));
    return {.bytes = processor_->buffer()};
  }

  void write_back(PageNo page) override { require(processor_->store(page)); }

  bool waited() override {
    const uint64_t faults = processor_->faults();
    const bool faulted = std::exchange(faults_, faults) != faults;
    return mapped_->waited() || faulted;
  }

  WaitSteps explain_wait(Time from, Time until) override {
    return mapped_->explain_wait(from, until);
  }
  void free(PageRange pages) override { mapped_->free(pages); }
  void idle_until(Time now, Time until) override { mapped_->idle_until(now, until); }
  bool records_traffic() const override { return false; }

 private:
  void require(const Result<>& ran) {
    if (ran) return;
    recorder_.stop(ran.error());
    _exit(1);
  }

  std::unique_ptr<Ram> mapped_;
  std::unique_ptr<VirtualCpu> processor_;
  Recorder& recorder_;
  uint64_t faults_ = 0;
};

}  // namespace

Result<std::unique_ptr<Ram>> through_kvm(std::unique_ptr<Ram> mapped, uint64_t bytes,
                                         Recorder& recorder) {
  auto processor = VirtualCpu::create({mapped->open(0, Op::read).bytes, bytes});
  if (!processor) return fail(processor);
  return std::make_unique<KvmRam>(std::move(mapped), std::move(*processor), recorder);
}

}  // namespace tierswap
