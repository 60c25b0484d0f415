#include <fmt/core.h>

#include <csignal>
#include <latch>
#include <nlohmann/json.hpp>
#include <regex>
#include <thread>

#include "assess/report.h"
#include "cli/command.h"
#include "daemon/process.h"
#include "host/daemon/qemu_census.h"

namespace tierswap {
namespace {

struct Options {
  std::vector<std::string> guests;
  std::string time = "80m";
  uint32_t nvm_read_us = Assumptions().read_time / 1us;
  double stall_target = Assumptions().stall_target;
  bool json = false;
};

Result<Duration> parse_time(const std::string& text) {
  static const std::regex kTime(R"((\d{1,6}(?:\.\d{1,6})?) ?(s|m|min|h|d))");
  static const std::map<char, double> kUnits = {{'s', 1}, {'m', 60}, {'h', 3600}, {'d', 86400}};
  constexpr size_t kLongestText = 20;
  std::smatch parts;
  if (text.size() <= kLongestText && std::regex_match(text, parts, kTime)) {
    const std::chrono::duration<double> time(std::stod(parts[1]) * kUnits.at(*parts[2].first));
    if (time >= 4s && time <= std::chrono::days(31)) return std::chrono::round<Duration>(time);
  }
  return fail(Code::invalid, "--for must be from 4s to 31d, with its unit: 90s, 10m, 2h or 1d");
}

bool is_named(const Qemu& qemu, const std::string& word) {
  return word == qemu.name || word == std::to_string(qemu.pid) ||
         (!word.empty() && ::strcasecmp(word.c_str(), qemu.uuid.c_str()) == 0);
}

Result<std::vector<WatchedGuest>> find_guests(const std::vector<std::string>& words) {
  const Result<std::vector<Qemu>> listed = list_qemus("/proc", std::nullopt);
  if (!listed) return fail(listed);
  const std::vector<Qemu>& qemus = *listed;
  for (const std::string& word : words) {
    if (std::ranges::none_of(qemus, [&](const Qemu& qemu) { return is_named(qemu, word); })) {
      return fail(Code::not_found,
                  fmt::format("no QEMU on this machine has the name, UUID or pid '{}'", word));
    }
  }
  std::vector<WatchedGuest> guests;
  for (const Qemu& qemu : qemus) {
    if (!words.empty() && std::ranges::none_of(words, std::bind_front(is_named, qemu))) continue;
    WatchedGuest& guest = guests.emplace_back(qemu.name, qemu.uuid, qemu.pid, qemu.ram_bytes,
                                              qemu.private_bytes + qemu.shared_bytes);
    guest.device_blocks = qemu.device_blocks;
    if (!qemu.memory_socket.empty())
      guest.obstacle = "it started paged, so `tierswap vm show` has its working set";
  }
  if (guests.empty()) return fail(Code::not_found, "no QEMU runs on this machine");
  return guests;
}

bool is_ignored(int signal) {
  struct sigaction action{};
  return ::sigaction(signal, nullptr, &action) == 0 && action.sa_handler == SIG_IGN;
}

// A signal ends the watch early, so that the guests get their huge pages back. Linux queues one
// that is blocked even if it is ignored, as SIGHUP is under nohup.
void watch_all(std::vector<WatchedGuest>& guests, Duration time) {
  sigset_t ends;
  ::sigemptyset(&ends);
  for (const int signal : {SIGINT, SIGTERM}) ::sigaddset(&ends, signal);
  if (!is_ignored(SIGHUP)) ::sigaddset(&ends, SIGHUP);
  ::pthread_sigmask(SIG_BLOCK, &ends, nullptr);
  const std::stop_source stop;
  std::latch watching(std::ssize(guests));
  std::vector<std::jthread> threads;
  threads.reserve(guests.size());
  for (WatchedGuest& guest : guests) {
    threads.emplace_back([&] {
      if (guest.obstacle.empty()) watch(guest, time, stop.get_token());
      watching.count_down();
    });
  }
  constexpr timespec kPause{.tv_sec = 0, .tv_nsec = Duration(100ms).count()};
  while (!watching.try_wait()) {
    if (::sigtimedwait(&ends, nullptr, &kPause) > 0) stop.request_stop();
  }
}

Result<> assess(const Options& options) {
  const Result<Duration> time = parse_time(options.time);
  if (!time) return fail(time);
  if (::geteuid() != 0)
    return fail(Code::invalid, "only root may see which pages guests touch; run it with sudo");
  raise_file_limit();
  Result<std::vector<WatchedGuest>> guests = find_guests(options.guests);
  if (!guests) return fail(guests);
  fmt::print(stderr,
             "Watching {} guest{} for {}. Ctrl-C gives the figures so far, but no safe ratio.\n",
             guests->size(), guests->size() == 1 ? "" : "s", options.time);
  watch_all(*guests, *time);
  const auto assessment =
      assessment_json(*guests, {options.stall_target, options.nvm_read_us * 1us});
  fmt::print("{}", options.json ? assessment.dump(2) + '\n' : assessment_text(assessment));
  if (assessment["estimated_guests"] == 0) return fail(Code::invalid, "no guest has an estimate");
  return {};
}

const Command kAssess([](CLI::App& program) {
  CLI::App& command = add_command(
      program, "assess",
      "Watch this machine's unpaged QEMUs, and estimate how far they could be overcommitted",
      "tierswap assess --for 1d");
  auto options = std::make_shared<Options>();
  command.add_option("guests", options->guests, "Names, UUIDs or pids. By default, every QEMU");
  command.add_option("--for", options->time, "How long to watch, as in 90s, 10m, 2h or 1d")
      ->capture_default_str();
  add_number_option(command, "--nvm-read-us", options->nvm_read_us, {0, 1e5},
                    "How long the drive that would hold their pages takes to read one");
  add_number_option(command, "--stall-target", options->stall_target, {0.0001, 0.2},
                    "The share of its time that a guest may wait");
  command.add_flag("--json", options->json, "Print JSON");
  on_run(command, [options] { return assess(*options); });
});

}  // namespace
}  // namespace tierswap
