#include "fleet/emulated_host.h"

#include <fmt/format.h>

#include "admin/setup/authority.h"
#include "daemon/files.h"
#include "daemon/real_machine.h"
#include "io/linux/key_signer.h"
#include "io/linux/rollback_marker_file.h"
#include "registry/names.h"

namespace tierswap {
namespace {

// About what a synced write to a fast device takes.
constexpr Duration kSyncTime = 100us;
constexpr Duration kAdmissionRetryDelay = 100ms;

}  // namespace

EmulatedHost::EmulatedHost(LinuxLoop& loop, HostConfig config, const FleetOptions& options,
                           GeneratorFigures& figures)
    : loop_(loop),
      config_(std::move(config)),
      shape_(options, config_.id),
      has_swap_disks_(options.has_swap_disks),
      figures_(figures),
      nvm_(loop, shape_.nvm_bytes, kSyncTime) {}

Result<> EmulatedHost::open_machine(const RunClock& clock) {
  if (const Result<> made = make_private_folder(config_.runtime); !made) return made;
  auto rollback_marker = open_rollback_marker(config_.runtime / "marker");
  if (!rollback_marker) return fail(rollback_marker);
  auto network = make_tls_network(loop_, config_.tls);
  if (!network) return fail(network);
  auto etcd = EtcdGateway::make(loop_, config_.node_etcd_options(host_name(config_.id)));
  if (!etcd) return fail(etcd);
  auto signer = make_key_signer(config_.tls);
  if (!signer) return fail(signer);
  rollback_marker_ = std::move(*rollback_marker);
  network_ = std::make_unique<CountingNetwork>(std::move(*network), clock, figures_.requests);
  etcd_ = std::move(*etcd);
  signer_ = std::move(*signer);
  return {};
}

void EmulatedHost::start_probe(const RunClock& clock) {
  network_->on_page_read =
      std::bind_front(&ReadProbe::note_read, &probe_.emplace(*network_, clock, figures_.probes));
}

void EmulatedHost::open_vm(const VmBackends& backends) {
  vms_.emplace_back(loop_, backends.memory, config_.id * HostShape::kVms + vms_.size(), shape_,
                    figures_);
}

// A promotion would change a pool page, and the DRAM tier would answer a read, so both are off.
Task<Result<>> EmulatedHost::start(const RunClock& clock) {
  if (const Result<> opened = open_machine(clock); !opened) co_return opened;
  shard_ = std::make_unique<Shard>(
      Machine{loop_, nvm_, *rollback_marker_, *network_, *etcd_, *signer_},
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
  while (done && vms_.size() < HostShape::kVms) {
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
