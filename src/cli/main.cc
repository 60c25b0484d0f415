#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "cli/command.h"

// For jemalloc. With an arena for each thread, each would keep its own peak of freed memory.
extern "C" const char* malloc_conf;
const char* malloc_conf = "narenas:1,dirty_decay_ms:2000";

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  std::signal(SIGPIPE, SIG_IGN);
  spdlog::set_default_logger(spdlog::stderr_color_mt("tierswap"));
  spdlog::set_pattern("%H:%M:%S.%e %^%l%$: %v");
  spdlog::cfg::load_env_levels();

  CLI::App program("Swap for overcommitted VMs: spare DRAM, local NVM and a shared NVM pool.",
                   "tierswap");
  program.set_version_flag("--version", "tierswap " TIERSWAP_VERSION);
  program.footer("Example:\n  tierswap up --dir /var/tmp/cluster");
  program.require_subcommand(0, 1);
  for (const auto define : tierswap::Command::all()) define(program);

  try {
    program.parse(argc, argv);
    if (program.get_subcommands().empty()) throw CLI::CallForHelp();
  } catch (const CLI::ParseError& error) {
    return program.exit(error);
  }
  return 0;
}
