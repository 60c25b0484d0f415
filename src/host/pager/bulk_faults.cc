#include "host/pager/bulk_faults.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <iterator>
#include <sstream>

#include "base/limits.h"
#include "host/pager/thread_stat.h"
#include "host/pager/tuning.h"

namespace tierswap {
namespace {

// How their names begin. QEMU 9.1 renamed those of migration to "mig/".
constexpr auto kCopiers = std::to_array<std::string_view>(
    {"live_migration", "multifd", "compress", "decompress", "mig/", "dump_thread"});

std::string text_of(const Fd& folder, const std::string& name) {
  const Fd file(::openat(folder.get(), name.c_str(), O_RDONLY | O_CLOEXEC));
  std::string text(kPageSize, 0);
  text.resize(std::max<ssize_t>(::read(file.get(), text.data(), text.size()), 0));
  return text;
}

// One for each PID namespace, the thread's own last.
std::vector<pid_t> ids_in(const std::string& status) {
  constexpr std::string_view kField = "\nNSpid:";
  const size_t at = status.find(kField);
  std::istringstream rest(at == std::string::npos ? "0" : status.substr(at + kField.size()));
  return {std::istream_iterator<pid_t>(rest), {}};
}

// Its name may have been changed, and its program may be hidden from the daemon's user.
bool is_qemu(const Fd& process) {
  std::string program(PATH_MAX, 0);
  std::ignore = ::readlinkat(process.get(), "exe", program.data(), program.size());
  const std::string names = program.substr(program.rfind('/') + 1) + text_of(process, "comm");
  return names.contains("qemu-");
}

}  // namespace

BulkFaults::BulkFaults(const Fd& process) : process_(process) {
  const std::vector<pid_t> ids = ids_in(text_of(process, "status"));
  if (ids.empty() || !is_qemu(process)) return;
  main_thread_ = ids.back();
  has_own_namespace_ = ids.size() > 1;
}

bool BulkFaults::includes(const Fault& next) {
  if (main_thread_ == 0) return false;
  if (next.thread == main_thread_) {
    ascending_ = next.page < last_of_main_ ? 0 : ascending_ + (next.page > last_of_main_);
    last_of_main_ = next.page;
    return ascending_ >= tuning::kAscendingFaultsToStream;
  }
  if (const Time now = std::chrono::steady_clock::now(); now >= forget_at_) {
    known_.clear();
    forget_at_ = now + tuning::kThreadNameLifetime;
  }
  const auto [known, is_new] = known_.try_emplace(next.thread);
  if (is_new) known->second = is_copier(next.thread);
  return known->second;
}

bool BulkFaults::is_copier(pid_t thread) const {
  return std::ranges::any_of(
      has_own_namespace_ ? threads_of(process_) : std::vector{thread}, [&](pid_t each) {
        const std::string name = text_of(process_, fmt::format("task/{}/comm", each));
        if (std::ranges::none_of(kCopiers, [&](auto start) { return name.starts_with(start); }))
          return false;
        const std::vector<pid_t> ids =
            ids_in(text_of(process_, fmt::format("task/{}/status", each)));
        return !ids.empty() && ids.back() == thread;
      });
}

}  // namespace tierswap
