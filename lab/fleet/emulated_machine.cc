#include "fleet/emulated_machine.h"

#include "daemon/files.h"
#include "daemon/real_machine.h"
#include "fleet/timed_etcd.h"
#include "io/linux/key_signer.h"
#include "io/linux/rollback_marker_file.h"
#include "registry/names.h"

namespace tierswap {

// About what a synced write to a fast device takes.
constexpr Duration kSyncTime = 100us;

EmulatedMachine::EmulatedMachine(LinuxLoop& loop, uint64_t nvm_bytes)
    : loop_(loop), nvm_(loop, nvm_bytes, kSyncTime) {}

Result<> EmulatedMachine::open(const HostConfig& config, const RunClock& clock,
                               GeneratorFigures& figures) {
  if (const Result<> made = make_private_folder(config.runtime); !made) return made;
  auto rollback_marker = open_rollback_marker(config.runtime / "marker");
  if (!rollback_marker) return fail(rollback_marker);
  auto network = make_tls_network(loop_, config.tls);
  if (!network) return fail(network);
  auto etcd = EtcdGateway::make(loop_, config.node_etcd_options(host_name(config.id)));
  if (!etcd) return fail(etcd);
  auto signer = make_key_signer(config.tls);
  if (!signer) return fail(signer);
  rollback_marker_ = std::move(*rollback_marker);
  network_ = std::make_unique<CountingNetwork>(std::move(*network), clock, figures);
  etcd_ = std::make_unique<TimedEtcd>(
      std::move(*etcd), std::bind_front(&CountingNetwork::note_etcd_call, network_.get()));
  signer_ = std::move(*signer);
  return {};
}

}  // namespace tierswap
