#include "etcd/new_history.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "daemon/process.h"
#include "etcd/command_line.h"
#include "etcd/disk_copy.h"
#include "etcd/tuning.h"
#include "etcd/wal_follower.h"

namespace tierswap {
namespace {

// Makes that folder's log the member's, with the new term.
Result<> begin_with(const EtcdMemberConfig& config, const std::filesystem::path& member) {
  WalFollower follower(member);
  if (!follower.counter()) return fail(Code::corrupt, "this member's log has no owner");
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  const uint64_t term = std::chrono::floor<std::chrono::milliseconds>(now).count();
  DiskCopy copy(config.data);
  if (Result<> linked = copy.link(member, LogEnd{}); !linked) return linked;
  return copy.install(follower.owner().member, term);
}

// Runs etcd, without a proxy through which anybody could reach it, only until it has written its
// first log. That has one entry for each member.
Result<> write_first_log(const EtcdMemberConfig& config) {
  const auto is_written = [&] {
    const Result<LogSummary> log = summarize_log(config.data / kMemberFolder);
    return log && log->end.index >= config.peers.size();
  };
  const pid_t parent = ::getpid();
  const pid_t child = ::fork();
  if (child < 0) return fail_errno("cannot fork");
  if (child == 0) {
    if (::prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && ::getppid() == parent)
      std::ignore = exec_program(etcd_command(config, false));
    ::_exit(1);
  }
  for (; !is_written(); std::this_thread::sleep_for(tuning::kEtcdFirstLogPollInterval)) {
    if (::waitpid(child, nullptr, WNOHANG) == 0) continue;
    return fail(Code::invalid, "etcd has ended before it wrote its first log, and said why above");
  }
  ::kill(child, SIGKILL);
  ::waitpid(child, nullptr, 0);
  return {};
}

}  // namespace

bool is_of_later_history(uint64_t term, uint64_t own_term) {
  return term > own_term + tuning::kEtcdTermsOfANewHistory;
}

Result<> begin_new_history(const EtcdMemberConfig& config) {
  return begin_with(config, config.data / kMemberFolder);
}

FirstLog::FirstLog(const EtcdMemberConfig& config) : config_(config), aside_(config) {
  aside_.data /= "first";
  aside_.metrics.clear();
  discard();
}

Result<> FirstLog::write() { return write_first_log(aside_); }

Result<> FirstLog::install() { return begin_with(config_, aside_.data / kMemberFolder); }

void FirstLog::discard() const {
  std::error_code ignored;
  std::filesystem::remove_all(aside_.data, ignored);
}

}  // namespace tierswap
