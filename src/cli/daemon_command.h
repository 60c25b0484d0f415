// Defines a command that runs a daemon from a config file.
#pragma once

#include "base/log_room.h"
#include "cli/command.h"
#include "daemon/config.h"
#include "daemon/fatal_signals.h"
#include "daemon/log.h"

namespace tierswap {

template <class Config>
CLI::App& add_daemon(CLI::App& program, const std::string& name, const std::string& summary,
                     std::function<Result<>(const Config&)> run) {
  CLI::App& command = add_command(program, name, summary,
                                  "tierswap " + name + " --config /etc/tierswap/" + name + ".toml");
  const auto file = std::make_shared<std::string>();
  command.add_option("--config", *file, "The node's config file")->type_name("FILE")->required();
  on_run(command, [&command, file, run = std::move(run)]() -> Result<> {
    if (!command.get_subcommands().empty()) return {};  // A subcommand ran instead.
    if (file->empty()) {
      return fail(Code::invalid,
                  "name a subcommand, which --help lists; --config is required to run the daemon");
    }
    explain_fatal_signals();
    never_wait_for_log_reader();
    const Result<Config> config = read_config<Config>(*file);
    const Result<> ended = config ? run(*config) : fail(config);
    if (!ended && !log_has_room()) throw CLI::RuntimeError(1);
    return ended;
  });
  return *command.group("Daemons");
}

}  // namespace tierswap
