#include "host/daemon/qemu_census.h"

#include <sys/stat.h>

#include <fstream>
#include <map>
#include <sstream>

#include "host/daemon/tuning.h"
#include "io/linux/folder.h"
#include "launch/client.h"
#include "launch/qemu_command.h"
#include "launch/stock_qemu.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

constexpr size_t kLongestText = 400;
constexpr uint64_t kStatBlockBytes = 512;
// A scrape starts no look within the first time of the last one, and waits for one for the second.
// If that is too short, it takes the look that the scrape before it began.
constexpr Duration kFreshCensusAge = 1s;
constexpr Duration kRecentCensusWait = 50ms;
constexpr Duration kOldestRecentCensus = 150s;

std::string one_line(std::string text) {
  text.resize(std::min(text.size(), kLongestText));
  std::ranges::replace_if(text, [](char letter) { return letter < ' ' || letter > '~'; }, '?');
  return text;
}

std::vector<std::string> words_in(const fs::path& file) {
  std::vector<std::string> words;
  std::ifstream stream(file);
  for (std::string word; std::getline(stream, word, '\0');) words.push_back(word);
  return words;
}

std::string variable(const std::vector<std::string>& environment, const std::string& name) {
  for (const std::string& entry : environment) {
    if (entry.starts_with(name + '=')) return entry.substr(name.size() + 1);
  }
  return {};
}

std::string link_target(const fs::path& link) {
  std::error_code unknown;
  return fs::read_symlink(link, unknown);
}

bool uses_folder(const fs::path& process, const std::vector<std::string>& environment,
                 const fs::path& socket_folder) {
  fs::path own = fs::path(variable(environment, preload::kSocket)).parent_path();
  if (own.empty()) own = variable(environment, launch::kSocketFolderVariable);
  if (own.empty()) own = launch::kDefaultSocketFolder;
  std::error_code unknown;
  return fs::equivalent(process / (own.is_absolute() ? "root" : "cwd") / own.relative_path(),
                        socket_folder, unknown);
}

// Linux keeps these counters, so no page table is walked.
void measure(const fs::path& process, Qemu& qemu) {
  std::ifstream status(process / "status");
  for (std::string line; std::getline(status, line);) {
    std::string key;
    uint64_t kib = 0;
    std::istringstream(line) >> key >> kib;
    if (key == "RssAnon:" || key == "HugetlbPages:") qemu.private_bytes += kib * kKiB;
    if (key == "RssShmem:") qemu.shared_bytes = kib * kKiB;
  }
  if (qemu.memory_socket.empty()) return;
  for (const fs::path& fd : list_folder(process / "fd").value_or(std::vector<fs::path>())) {
    struct stat file{};
    if (link_target(fd).starts_with("/memfd:memory-backend") && ::stat(fd.c_str(), &file) == 0)
      qemu.memfd_bytes += file.st_blocks * kStatBlockBytes;
  }
}

std::optional<Qemu> describe(const fs::path& process,
                             const std::optional<fs::path>& socket_folder) {
  const auto pid = static_cast<pid_t>(std::strtol(process.filename().c_str(), nullptr, 10));
  const std::string program = fs::path(link_target(process / "exe")).filename();
  if (pid == 0 || !(program.starts_with("qemu-system-") || program.starts_with("qemu-kvm")))
    return std::nullopt;
  const std::vector<std::string> environment = words_in(process / "environ");
  if (socket_folder && !uses_folder(process, environment, *socket_folder)) return std::nullopt;
  std::vector<std::string> words = words_in(process / "cmdline");
  if (words.empty()) return std::nullopt;
  words.front() = launch::qemu_of_this_machine();
  // The daemon opens no file on another user's word.
  std::erase_if(words, [](const std::string& word) { return word.ends_with("-readconfig"); });
  const launch::QemuCommand command(std::move(words));
  if (command.is_machineless()) return std::nullopt;
  Qemu qemu{.pid = pid,
            .name = one_line(command.guest_name().value_or("process " + std::to_string(pid))),
            .uuid = one_line(command.uuid()),
            .ram_bytes = command.ram_bytes(),
            .anonymous_ram_bytes = command.anonymous_ram_bytes(),
            .memory_socket = variable(environment, preload::kSocket),
            .why_unpaged = one_line(variable(environment, launch::kWhyUnpagedVariable))};
  measure(process, qemu);
  return qemu;
}

}  // namespace

std::vector<Qemu> find_qemus(const fs::path& proc, const std::optional<fs::path>& socket_folder) {
  std::vector<Qemu> found;
  for (const fs::path& process : list_folder(proc).value_or(std::vector<fs::path>())) {
    if (std::optional<Qemu> qemu = describe(process, socket_folder)) found.push_back(*qemu);
  }
  std::ranges::sort(found, {}, &Qemu::name);
  return found;
}

Accounting account_for(const Qemu& qemu, const pb::ShardStatus& host) {
  const uint64_t all_bytes = qemu.private_bytes + qemu.shared_bytes;
  if (qemu.memory_socket.empty()) {
    return {
        {}, qemu.why_unpaged.empty() ? "it started without tierswap" : qemu.why_unpaged, all_bytes};
  }
  for (const pb::VmStatus& vm : host.vms()) {
    if (vm.sockets().memory() != qemu.memory_socket) continue;
    // A VM that is not memory yet awaits its guest.
    if ((vm.in_use() && !vm.memory().is_released()) || !vm.spec().is_memory())
      return {vm.spec().name(), {}, qemu.private_bytes + qemu.memfd_bytes};
  }
  return {{}, "`tierswap vm unpage` has released it", all_bytes};
}

Task<Result<std::vector<Qemu>>> QemuCensus::take() {
  return take_by(loop_.now() + tuning::kQemuCensusTimeout);
}

Task<Result<std::vector<Qemu>>> QemuCensus::take_recent() {
  if (found_at_ > loop_.now() - kFreshCensusAge) co_return found_;
  const Result<std::vector<Qemu>> fresh = co_await take_by(loop_.now() + kRecentCensusWait);
  co_return fresh || found_at_ < loop_.now() - kOldestRecentCensus ? fresh : found_;
}

Task<Result<std::vector<Qemu>>> QemuCensus::take_by(Time deadline) {
  for (const uint64_t wanted = looks_begun_ + 1; looks_ended_ < wanted;) {
    if (loop_.now() >= deadline)
      co_return fail(Code::unreachable, "a QEMU's files in /proc do not answer");
    if (looks_begun_ == looks_ended_) {
      ++looks_begun_;
      tasks_.spawn(look());
    }
    co_await ended_.wait(deadline);
  }
  co_return found_;
}

Task<> QemuCensus::look() {
  const auto found = std::make_shared<std::vector<Qemu>>();
  co_await loop_.offload(
      [found, folder = socket_folder_] { *found = find_qemus("/proc", folder); });
  found_ = std::move(*found);
  found_at_ = loop_.now();
  ++looks_ended_;
  ended_.notify();
}

}  // namespace tierswap
