#include "etcd/cli/member_command.h"

#include "cli/daemon_command.h"
#include "etcd/cli/restore_command.h"
#include "etcd/member.h"

namespace tierswap {

void define_etcd_member(CLI::App& program) {
  const auto order = std::make_shared<EtcdOverride>(EtcdOverride::none);
  CLI::App& member = add_daemon<EtcdMemberConfig>(
      program, "etcd-member", "Run an etcd member that never votes from an old or empty disk",
      [order](const EtcdMemberConfig& config) { return run_etcd_member(config, *order); });
  CLI::Option* trust_disk = member.add_flag_callback(
      "--trust-disk", [order] { *order = EtcdOverride::trust_disk; },
      "Vote after a reboot without hearing from a member that is gone for good. Writes that only "
      "it has are lost, so this counts as a restore");
  member
      .add_flag_callback(
          "--alone", [order] { *order = EtcdOverride::alone; },
          "Start a new etcd from this disk, when most others are gone for good. Writes that this "
          "disk lacks are lost, so this counts as a restore")
      ->excludes(trust_disk);
  define_etcd_restore(program);
}

}  // namespace tierswap
