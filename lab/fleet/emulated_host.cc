#include "fleet/emulated_host.h"

#include <fmt/format.h>

#include "admin/setup/authority.h"
#include "daemon/real_machine.h"
#include "registry/names.h"

namespace tierswap {
namespace {

constexpr Duration kAdmissionRetryDelay = 100ms;

}  // namespace

EmulatedHost::EmulatedHost(LinuxLoop& loop, HostConfig config, const FleetOptions& options,
                           GeneratorFigures& figures)
    : loop_(loop),
      config_(std::move(config)),
      shape_(options, config_.id),
      has_swap_disks_(options.has_swap_disks),
      figures_(figures),
      machine_(loop, shape_.nvm_bytes) {}

void EmulatedHost::start_probe(const RunClock& clock) {
  network().on_page_read =
      std::bind_front(&ReadProbe::note_read, &probe_.emplace(network(), clock, figures_.probes));
}

void EmulatedHost::open_vm(const VmBackends& backends) {
  vms_.emplace_back(loop_, backends.memory, config_.id * shape_.vms + vms_.size(), shape_,
                    figures_);
}

// A promotion would change a pool page, and the DRAM tier would answer a read, so both are off.
Task<Result<>> EmulatedHost::start(const RunClock& clock) {
  if (const Result<> opened = machine_.open(config_, clock, figures_); !opened) co_return opened;
  shard_ = std::make_unique<Shard>(
      machine_.seams(),
      ShardOptions{.cluster = config_.cluster,
                   .owner = OwnerId{config_.id},
                   .host_machine = {this_machine(config_)},
                   .secret = random_bytes(kSecretBytes),
                   .overbook = shape_.overbook,
                   .promotion_bytes_per_second = 0},
      Shard::Callbacks{.on_open = std::bind_front(&EmulatedHost::open_vm, this),
                       .on_close = [](SwapSpace& /*space*/) {}});
  Result<> done = co_await shard_->start();
  if (!done) {
    co_return fail(
        done.error().code,
        fmt::format("{} cannot start; if it has been emulated before, make a new cluster "
                    "for each run ({})",
                    host_name(config_.id), done.error().message));
  }
  while (done && vms_.size() < shape_.vms) {
    pb::VmSpec spec;
    spec.set_name(fmt::format("vm{}-{}", config_.id, vms_.size()));
    spec.set_size_bytes(shape_.vm_pages() * kPageSize);
    spec.set_quota_bytes(spec.size_bytes());
    done = co_await shard_->add_vm(spec);
    if (failed_with(done, Code::unreachable)) {  // The run ends if that lasts.
      co_await loop_.sleep(kAdmissionRetryDelay);
      done = {};
      continue;
    }
    if (done && !has_swap_disks_) vms_.back().attach_memory_guest();
  }
  co_return done;
}

}  // namespace tierswap
