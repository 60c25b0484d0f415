#include "host/daemon/qemu_census.h"

#include <sys/stat.h>

#include <bit>
#include <map>
#include <sstream>

#include "host/daemon/tuning.h"
#include "host/swap/kernel_file.h"
#include "io/linux/folder.h"
#include "io/on_worker.h"
#include "launch/client.h"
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

// The length of the character with which the text begins. Zero if that is not UTF-8, or could steer
// a terminal.
size_t printable_length(std::string_view text) {
  const auto first = static_cast<uint8_t>(text.front());
  const size_t length = std::countl_one(first);
  if (length == 0) return first >= ' ' && first <= '~' ? 1 : 0;
  if (length == 1 || length > std::min<size_t>(4, text.size())) return 0;
  char32_t code = first & 0x7f >> length;
  for (const char next : text.substr(1, length - 1)) {
    if ((next & 0xc0) != 0x80) return 0;
    code = code << 6 | (next & 0x3f);
  }
  constexpr std::array<char32_t, 3> kLeastByLength{0xa0, 0x800, 0x10000};
  const bool is_surrogate = code >= 0xd800 && code < 0xe000;
  const bool moves_text = (code >= 0x2028 && code <= 0x202e) || (code >= 0x2066 && code <= 0x2069);
  const bool is_valid = code >= kLeastByLength[length - 2] && code <= 0x10ffff && !is_surrogate;
  return is_valid && !moves_text ? length : 0;
}

std::string one_line(std::string_view text) {
  std::string line;
  while (!text.empty() && line.size() < kLongestText) {
    const size_t length = printable_length(text);
    line += length > 0 ? text.substr(0, length) : "?";
    text.remove_prefix(std::max<size_t>(length, 1));
  }
  return line;
}

Result<std::vector<std::string>> words_in(const fs::path& file) {
  const Result<std::string> text = read_kernel_file(file);
  if (!text) return fail(text);
  std::vector<std::string> words;
  std::istringstream stream(*text);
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
Result<> measure(const fs::path& process, Qemu& qemu) {
  const Result<std::string> status = read_kernel_file(process / "status");
  if (!status) return fail(status);
  qemu.private_bytes =
      bytes_in_status(*status, "RssAnon") + bytes_in_status(*status, "HugetlbPages");
  qemu.shared_bytes = bytes_in_status(*status, "RssShmem");
  if (qemu.memory_socket.empty()) return {};
  for (const fs::path& fd : list_folder(process / "fd").value_or(std::vector<fs::path>())) {
    struct stat file{};
    if (link_target(fd).starts_with("/memfd:memory-backend") && ::stat(fd.c_str(), &file) == 0)
      qemu.memfd_bytes += file.st_blocks * kStatBlockBytes;
  }
  return {};
}

// It fails with `not_found` if the process is no such QEMU, or has ended.
Result<Qemu> describe(const fs::path& process, const std::optional<fs::path>& socket_folder) {
  const auto pid = static_cast<pid_t>(std::strtol(process.filename().c_str(), nullptr, 10));
  const std::string program = fs::path(link_target(process / "exe")).filename();
  if (pid == 0 || !(program.starts_with("qemu-system-") || program.starts_with("qemu-kvm")))
    return fail(Code::not_found);
  const Result<std::vector<std::string>> environment = words_in(process / "environ");
  if (!environment) return fail(environment);
  if (socket_folder && !uses_folder(process, *environment, *socket_folder))
    return fail(Code::not_found);
  const Result<launch::QemuCommand> command = command_of(process);
  if (!command) return fail(command);
  if (command->is_machineless()) return fail(Code::not_found);
  Qemu qemu{.pid = pid,
            .name = one_line(command->guest_name().value_or("process " + std::to_string(pid))),
            .uuid = one_line(command->uuid()),
            .ram_bytes = command->ram_bytes(),
            .memory_socket = variable(*environment, preload::kSocket),
            .why_unpaged = one_line(variable(*environment, launch::kWhyUnpagedVariable))};
  for (const preload::Block& block : command->memory_blocks()) {
    if (!block.is_ram) qemu.device_blocks.push_back(block.bytes);
  }
  if (const Result<> measured = measure(process, qemu); !measured) return fail(measured);
  return qemu;
}

}  // namespace

Result<launch::QemuCommand> command_of(const fs::path& process) {
  Result<std::vector<std::string>> words = words_in(process / "cmdline");
  if (!words) return fail(words);
  if (words->empty()) return fail(Code::not_found);
  words->front() = launch::qemu_of_this_machine();
  // The daemon opens no file on another user's word.
  std::erase_if(*words, [](const std::string& word) { return word.ends_with("-readconfig"); });
  return launch::QemuCommand(std::move(*words));
}

Result<std::vector<Qemu>> list_qemus(const fs::path& proc,
                                     const std::optional<fs::path>& socket_folder) {
  const auto failure = [](const Error& cause) {
    return fail(Code::unreachable, "the QEMUs cannot be listed: " + cause.message);
  };
  const Result<std::vector<fs::path>> processes = list_folder(proc);
  if (!processes) return failure(processes.error());
  std::vector<Qemu> found;
  for (const fs::path& process : *processes) {
    Result<Qemu> qemu = describe(process, socket_folder);
    if (!qemu && !failed_with(qemu, Code::not_found)) return failure(qemu.error());
    if (qemu) found.push_back(std::move(*qemu));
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
  found_ = co_await on_worker(loop_, std::bind_front(list_qemus, "/proc", socket_folder_));
  found_at_ = loop_.now();
  ++looks_ended_;
  ended_.notify();
}

}  // namespace tierswap
