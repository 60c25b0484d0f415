#include "base/versions.h"
#include "cli/command.h"
#include "daemon/process.h"
#include "io/linux/standard_streams.h"

// Users reach this program through `tierswap`, so its help goes by that name.
int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  tierswap::reserve_standard_streams();
  CLI::App program("Benchmarks, the simulator and other tools that check and measure tierswap.",
                   "tierswap");
  program.set_version_flag("--version", std::string("tierswap-lab ") + tierswap::kRelease);
  program.footer("Example:\n  tierswap bench workloads/demo.toml");
  return tierswap::run_commands(program, argc, argv);
}
