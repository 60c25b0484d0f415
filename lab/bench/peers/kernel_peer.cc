#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/swap.h>
#include <unistd.h>

#include <fstream>

#include "base/size.h"
#include "bench/child.h"
#include "bench/kernel_setting.h"
#include "bench/peers/peers.h"
#include "io/linux/fd.h"
#include "replay/mapped_ram.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

const fs::path kCgroups = "/sys/fs/cgroup";
const fs::path kZswap = "/sys/module/zswap/parameters";
constexpr Duration kLookInterval = 100ms;

// Where the memory controller is still of version 1, this process's own cgroup in it.
std::optional<fs::path> own_v1_cgroup() {
  constexpr std::string_view kController = ":memory:/";
  std::ifstream cgroups("/proc/self/cgroup");
  for (std::string line; std::getline(cgroups, line);) {
    const size_t at = line.find(kController);
    if (at != std::string::npos) return kCgroups / "memory" / line.substr(at + kController.size());
  }
  return {};
}

bool is_out_of_memory(const fs::path& v1_cgroup) {
  std::ifstream control(v1_cgroup / "memory.oom_control");
  for (std::string line; std::getline(control, line);) {
    if (line == "under_oom 1") return true;
  }
  return false;
}

// Changes to the machine, taken back in the opposite order.
class Changes {
 public:
  ~Changes() {
    for (size_t left = undo_.size(); left > 0; --left) {
      if (const auto undone = undo_[left - 1](); !undone) spdlog::error(undone.error().message);
    }
  }

  Result<> set(const fs::path& setting, const std::string& value) {
    const auto before = read_setting(setting);
    return before ? write(setting, value, *before) : fail(before);
  }

  // Lets the cgroup's children have memory limits.
  Result<> control_memory(const fs::path& cgroup) {
    const fs::path control = cgroup / "cgroup.subtree_control";
    const auto before = read_setting(control);
    if (!before) return fail(before);
    return before->contains("memory") ? Result<>() : write(control, "+memory", "-memory");
  }

  Result<> add_cgroup(const fs::path& cgroup) {
    if (mkdir(cgroup.c_str(), 0755) != 0) return fail_errno("cannot make " + cgroup.string());
    undo_.emplace_back([=]() -> Result<> {
      if (rmdir(cgroup.c_str()) == 0) return {};
      return fail_errno("cannot remove " + cgroup.string());
    });
    return {};
  }

  // At the highest priority, so that any swap the machine has already goes unused.
  Result<> add_swap(const fs::path& file) {
    if (swapon(file.c_str(), SWAP_FLAG_PREFER | SWAP_FLAG_PRIO_MASK) != 0) {
      return fail_errno("cannot swap to " + file.string());
    }
    undo_.emplace_back([=]() -> Result<> {
      if (TEMP_FAILURE_RETRY(swapoff(file.c_str())) == 0) return {};
      return fail_errno("cannot stop swapping to " + file.string());
    });
    return {};
  }

 private:
  Result<> write(const fs::path& setting, const std::string& value, const std::string& opposite) {
    Result<> written = write_setting(setting, value);
    if (written) undo_.emplace_back([=] { return write_setting(setting, opposite); });
    return written;
  }

  std::vector<std::function<Result<>()>> undo_;
};

class KernelPeer final : public Service {
 public:
  KernelPeer(ServiceContext context, bool zswap) : context_(std::move(context)), zswap_(zswap) {}

  Result<> start() {
    if (geteuid() != 0)
      return fail(Code::invalid, "this peer changes system settings; run it as root");
    Result<> done = set_zswap();
    if (done) done = add_swap_file();
    return done ? add_cgroups() : done;
  }

  Result<std::unique_ptr<Ram>> attach(const GuestSpec& guest, const Contents& /*contents*/,
                                      Recorder& recorder) const override {
    return make_ordinary_ram(guest.group->memory, recorder);
  }

  // A page stays charged to the cgroup in which it was first touched. So a guest moves into its own
  // only when it has set itself up, and its bookkeeping neither counts nor is swapped.
  Result<> adopt(const GuestSpec& guest, pid_t process) override {
    return write_setting(cgroup_of(guest) / "cgroup.procs", std::to_string(process));
  }

  Result<> prepare_for(RunClock::Stage /*stage*/) override { return {}; }

  // With swap to spare, reclaim still gives up now and then, when all of a guest's pages are in
  // use. Under version 1 such a guest is not killed but waits, and is let go with a little more.
  Result<> poll(const RunClock& clock) override {
    if (real_now() < next_look_) return {};
    next_look_ = real_now() + kLookInterval;
    for (const auto& [cgroup, limit] : limits_) {
      if (!v1_ || !is_out_of_memory(cgroup)) continue;
      const uint64_t extra = extra_bytes_[cgroup] += 256 * kKiB;
      spdlog::warn("reclaim failed in {}, which gets {} more", cgroup.filename().string(),
                   format_size(extra));
    }
    return set_limits(clock.scenario_time(real_now()));
  }

  // The kernel's peak includes the guests' page tables. Version 2 has it since Linux 5.19.
  ServiceRecord finish() override {
    ServiceRecord record{.measures_guests = true};
    for (uint32_t host = 0; host < context_.scenario.cluster.hosts; ++host) {
      const auto peak =
          read_setting(cgroup_of(host) / (v1_ ? "memory.max_usage_in_bytes" : "memory.peak"));
      record.hosts[host].held_bytes = peak ? std::stoull(*peak) : 0;
    }
    return record;
  }

 private:
  fs::path cgroup_of(uint32_t host) const { return top_ / fmt::format("host{}", host); }
  fs::path cgroup_of(const GuestSpec& guest) const { return cgroup_of(guest.host) / guest.name(); }
  bool is_shared() const { return context_.scenario.shares_memory(); }
  fs::path limited_cgroup_of(const GuestSpec& guest) const {
    return is_shared() ? cgroup_of(guest.host) : cgroup_of(guest);
  }

  Result<> add_cgroups() {
    const auto add_parent = [&](const fs::path& cgroup) {
      const Result<> added = changes_.add_cgroup(cgroup);
      return added && !v1_ ? changes_.control_memory(cgroup) : added;
    };
    Result<> added = v1_ ? Result<>() : changes_.control_memory(kCgroups);
    if (added) added = add_parent(top_);
    for (uint32_t host = 0; added && host < context_.scenario.cluster.hosts; ++host) {
      added = add_parent(cgroup_of(host));
      if (added && zswap_ && !v1_) {
        added = write_setting(cgroup_of(host) / "memory.zswap.max",
                              std::to_string(context_.scenario.cluster.host_dram));
      }
    }
    for (const GuestSpec& guest : context_.guests) {
      if (added) added = changes_.add_cgroup(cgroup_of(guest));
      if (added && v1_) added = write_setting(limited_cgroup_of(guest) / "memory.oom_control", "1");
    }
    return added ? set_limits(0s) : added;
  }

  // A guest adds to a shared limit only from just before its start.
  Result<> set_limits(Duration scenario_time) {
    std::map<fs::path, uint64_t> wanted = extra_bytes_;
    for (const GuestSpec& guest : context_.guests) {
      if (is_shared() && guest.replay.start > scenario_time + 2 * kLookInterval) continue;
      wanted[limited_cgroup_of(guest)] += limit_of(guest);
    }
    for (const auto& [cgroup, bytes] : wanted) {
      if (std::exchange(limits_[cgroup], bytes) == bytes) continue;
      const char* setting = v1_ ? "memory.limit_in_bytes" : "memory.max";
      if (auto set = write_setting(cgroup / setting, std::to_string(bytes)); !set) return set;
    }
    return {};
  }

  // The kernel charges a cgroup for its page tables, so those are added. Linux gets as much DRAM in
  // all as tierswap: the DRAM tier's size is divided among the guests by what they swap, less any
  // of zswap's pool that is outside their limits.
  uint64_t limit_of(const GuestSpec& guest) const {
    const auto swapped = [](const GuestSpec& any) {
      return static_cast<double>(any.group->memory - any.group->resident);
    };
    const uint64_t limit = guest.group->resident + guest.group->memory / 512 + 64 * kKiB;
    if (swapped(guest) == 0) return limit;
    double by_host = 0;
    for (const GuestSpec& other : context_.guests)
      by_host += other.host == guest.host ? swapped(other) : 0;
    const auto& cluster = context_.scenario.cluster;
    const double more = static_cast<double>(cluster.host_dram) -
                        static_cast<double>(uncharged_zswap_bytes_) / cluster.hosts;
    return static_cast<uint64_t>(
        std::max(static_cast<double>(limit) + more * swapped(guest) / by_host,
                 static_cast<double>(limit) / 2));
  }

  Result<> set_zswap() {
    if (!zswap_ && !fs::exists(kZswap)) return {};
    const Result<> set = changes_.set(kZswap / "enabled", zswap_ ? "Y" : "N");
    return set && zswap_ && v1_ ? cap_zswap_as_a_whole() : set;
  }

  // Version 1 has only this limit, in whole percent of RAM.
  Result<> cap_zswap_as_a_whole() {
    const uint64_t one_percent = sysconf(_SC_PHYS_PAGES) * kPageSize / 100;
    const auto& cluster = context_.scenario.cluster;
    const uint64_t percent = divide_up(cluster.hosts * cluster.host_dram, one_percent);
    uncharged_zswap_bytes_ = percent * one_percent;
    spdlog::info("zswap may use {}", format_size(uncharged_zswap_bytes_));
    return changes_.set(kZswap / "max_pool_percent", std::to_string(percent));
  }

  // Once swap is half full the kernel gives up clean pages' slots, and must write them again.
  Result<> add_swap_file() {
    const fs::path file = context_.directory / "swap";
    uint64_t bytes = 64 * kMiB;
    for (const GuestSpec& guest : context_.guests) bytes += 2 * guest.group->memory;
    if (context_.scenario.peer_swap != 0) bytes = context_.scenario.peer_swap;
    Result<> done = write_out_file(file, bytes, context_);
    if (done) done = Child::run({"/sbin/mkswap", "--quiet", file});
    return done ? changes_.add_swap(file) : done;
  }

  const ServiceContext context_;
  const bool zswap_;
  const std::optional<fs::path> v1_ = own_v1_cgroup();
  const fs::path top_ = v1_.value_or(kCgroups) / context_.directory.filename();
  Changes changes_;
  uint64_t uncharged_zswap_bytes_ = 0;
  Time next_look_;
  std::map<fs::path, uint64_t> limits_;  // By cgroup, as is the next.
  std::map<fs::path, uint64_t> extra_bytes_;
};

}  // namespace

Result<std::unique_ptr<Service>> start_kernel_peer(const ServiceContext& context, bool zswap) {
  auto peer = std::make_unique<KernelPeer>(context, zswap);
  if (const auto started = peer->start(); !started) return fail(started);
  return peer;
}

}  // namespace tierswap
