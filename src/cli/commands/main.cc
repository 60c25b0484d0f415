#include <fmt/core.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "base/versions.h"
#include "cli/command.h"
#include "daemon/process.h"
#include "io/linux/standard_streams.h"

namespace {

// These are in a program of their own, so that no daemon links a simulator or a benchmark.
constexpr std::array<std::pair<std::string_view, const char*>, 4> kLabCommands = {{
    {"bench", "Run a scenario's guests and faults, and check every page"},
    {"sim", "Check the promises in simulated clusters, under faults"},
    {"evaluate", "Compare placement policies on a model, with no cluster"},
    {"trace", "Record and describe page-access traces"},
}};

// Returns only if the laboratory's program cannot be started.
int run_in_lab(char** argv) {
  const std::string lab = tierswap::program_folder() / "tierswap-lab";
  ::execv(lab.c_str(), argv);
  fmt::print(stderr, "tierswap: `{}` needs {}: {}. Install the package tierswap-lab.\n", argv[1],
             lab, std::strerror(errno));
  return 1;
}

}  // namespace

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  tierswap::reserve_standard_streams();
  std::signal(SIGCHLD, SIG_DFL);  // If it stayed ignored, no child could be waited for.
  CLI::App program("Swap for overcommitted VMs: spare DRAM, local NVM and a shared NVM pool.",
                   "tierswap");
  program.set_version_flag("--version", std::string("tierswap ") + tierswap::kRelease);
  program.footer("Example:\n  tierswap up --dir /var/tmp/cluster");
  for (const auto& [name, summary] : kLabCommands) {
    if (argc > 1 && argv[1] == name) return run_in_lab(argv);
    program.add_subcommand(std::string(name), summary)->group("From the package tierswap-lab");
  }
  tierswap::forbid_core_dumps();
  return tierswap::run_commands(program, argc, argv);
}
