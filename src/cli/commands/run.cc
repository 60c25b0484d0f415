#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <set>

#include "admin/setup/cluster_folder.h"
#include "attach/paged_memory.h"
#include "attach/preload_env.h"
#include "base/limits.h"
#include "base/size.h"
#include "cli/command.h"
#include "daemon/process.h"
#include "launch/client.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

constexpr unsigned kSecondsToMapRam = 30;

struct Options {
  std::string cluster;
  std::string sockets;
  std::string vm;
  uint64_t resident_bytes = 0;
  std::vector<std::string> command;
};

// Beside the program in a build folder, or where the package puts it.
Result<fs::path> find_library() {
  const fs::path here = program_folder();
  for (const fs::path& folder : {here, here.parent_path() / "lib/tierswap"}) {
    if (fs::exists(folder / preload::kLibrary)) return folder / preload::kLibrary;
  }
  return fail(Code::not_found,
              fmt::format("{} is not in {}; run `make`", preload::kLibrary, here.string()));
}

// The configs that `init` makes name the same folder for every machine. Those of `up` name one for
// each host, since all run on this machine.
Result<std::vector<fs::path>> socket_folders(const Options& options) {
  if (!options.sockets.empty()) return std::vector<fs::path>{options.sockets};
  if (options.cluster.empty()) return std::vector<fs::path>{launch::kDefaultSocketFolder};
  const ClusterFolder cluster(options.cluster);
  const Result<AdminConfig> admin = cluster.read_admin();
  if (!admin) return fail(admin);
  std::set<fs::path> folders;
  for (uint32_t id = 0; id < admin->hosts.size(); ++id) {
    if (admin->hosts[id].empty()) continue;
    const Result<HostConfig> host = read_config<HostConfig>(cluster.config_file(kHostRole, id));
    if (host) folders.insert(fs::absolute(host->socket_folder()));
  }
  if (folders.empty()) folders.insert(launch::kDefaultSocketFolder);
  return std::vector(folders.begin(), folders.end());
}

void set_preload_environment(const fs::path& library, const launch::Vm& vm, uint64_t resident,
                             uint64_t min_ram) {
  const auto set = [](const char* name, const auto& value) {
    ::setenv(name, fmt::format("{}", value).c_str(), 1);
  };
  const char* others = std::getenv("LD_PRELOAD");
  set("LD_PRELOAD", others == nullptr ? library.string() : library.string() + ":" + others);
  set(preload::kSocket, vm.memory_socket);
  set(preload::kResidentBytes, resident);
  set(preload::kMinRamBytes, min_ram);
  set(preload::kRunner, ::getpid());
}

[[noreturn]] void run_as_child(const std::vector<std::string>& command, const sigset_t& mask) {
  ::prctl(PR_SET_PDEATHSIG, SIGTERM);
  std::signal(SIGPIPE, SIG_DFL);
  ::sigprocmask(SIG_SETMASK, &mask, nullptr);
  fmt::print(stderr, "tierswap: {}\n", exec_program(command).error().message);
  ::_exit(EXIT_FAILURE);
}

struct Outcome {
  bool mapped_ram;
  int status;  // As waitpid() gives it.
};

// A command that does not map the RAM in time is killed, so that it does not run unpaged.
Outcome supervise(const std::vector<std::string>& command) {
  sigset_t awaited;
  sigset_t before;
  ::sigemptyset(&awaited);
  for (const int number : {preload::kRamFoundSignal, SIGALRM, SIGCHLD, SIGTERM, SIGINT, SIGHUP}) {
    ::sigaddset(&awaited, number);
  }
  ::sigprocmask(SIG_BLOCK, &awaited, &before);
  const pid_t child = ::fork();
  ensure(child >= 0, "a process can be started");
  if (child == 0) run_as_child(command, before);

  ::alarm(kSecondsToMapRam);
  bool mapped_ram = false;
  int status = 0;
  for (int number = 0; number != SIGCHLD || ::waitpid(child, &status, WNOHANG) != child;) {
    ::sigwait(&awaited, &number);  // The lowest comes first, so the report precedes SIGCHLD.
    mapped_ram |= number == preload::kRamFoundSignal;
    if (number == SIGALRM && !mapped_ram) ::kill(child, SIGKILL);
    if (number == SIGTERM || number == SIGINT || number == SIGHUP) ::kill(child, number);
  }
  return {mapped_ram, status};
}

Result<> run(const Options& options) {
  if (const Result<> allowed = PagedMemory::probe(true); !allowed) return allowed;
  const Result<fs::path> library = find_library();
  if (!library) return fail(library);
  const Result<std::vector<fs::path>> folders = socket_folders(options);
  if (!folders) return fail(folders);
  const Result<launch::Vm> vm = launch::ask_host(*folders, {options.vm});
  if (!vm) return fail(vm);
  const uint64_t min_ram = std::clamp(options.resident_bytes, kPageSize, vm->size_bytes);
  set_preload_environment(*library, *vm, options.resident_bytes, min_ram);

  const auto [mapped_ram, status] = supervise(options.command);
  if (mapped_ram) {
    throw CLI::RuntimeError(WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status));
  }
  if (WIFEXITED(status) && WEXITSTATUS(status) != 0) {
    return fail(Code::invalid,
                options.command[0] +
                    " failed before it mapped its guest's RAM. If a disk was "
                    "refused: paged RAM needs aio=threads, not aio=native or aio=io_uring");
  }
  return fail(Code::invalid,
              fmt::format("{} mapped no guest RAM of {} or more, so nothing was paged; run a "
                          "dynamically linked QEMU with -m {}M",
                          options.command[0], format_size(min_ram), vm->size_bytes / kMiB));
}

const Command kRun([](CLI::App& program) {
  CLI::App& command = add_command(
      program, "run", "Run an unmodified QEMU, with its guest's RAM paged by this host's daemon",
      "tierswap run vm0 --cluster /var/tmp/cluster --resident 160MiB -- qemu-system-x86_64 -m 256 "
      "disk.img");
  const auto options = std::make_shared<Options>();
  command.add_option("NAME", options->vm, "A VM of this host, at least as large as the RAM")
      ->required();
  command.add_option("COMMAND", options->command, "QEMU and its options, after --")->required();
  command.add_option("--cluster", options->cluster, "The folder that `up` made, for a trial")
      ->type_name("DIR")
      ->envname("TIERSWAP_CLUSTER");
  command.add_option("--sockets", options->sockets, "The host daemon's socket folder")
      ->type_name("DIR")
      ->envname("TIERSWAP_SOCKETS")
      ->default_str(launch::kDefaultSocketFolder);
  add_size_option(command, "--resident", options->resident_bytes,
                  "The most of the RAM that may be in host memory")
      ->required();
  on_run(command, [options] { return run(*options); });
});

}  // namespace
}  // namespace tierswap
