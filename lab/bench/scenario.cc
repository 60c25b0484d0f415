#include "bench/scenario.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "base/limits.h"
#include "daemon/settings_table.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

constexpr std::array<std::string_view, 5> kFaultNames{"kill", "pause", "cut", "wipe", "rollback"};
constexpr std::array kSharingOfLimits{"dram-tier", "all", "machine"};
constexpr uint64_t kMinResident = 64 * kKiB;
constexpr uint32_t kMaxCount = 4096;  // Of nodes of a kind, or a group's guests on a host.

struct Rule {
  bool holds;
  std::string advice;
};

bool is_time(double amount) { return amount >= 0 && amount <= 1e7; }
bool is_speed(double speed) { return speed >= 1e-6 && speed <= 1e6; }
bool is_count(uint32_t count) { return count >= 1 && count <= kMaxCount; }

Duration from_seconds(double amount) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(is_time(amount) ? amount : 0));
}

// Reads one file, a table at a time.
class Reader {
 public:
  explicit Reader(fs::path file) : file_(std::move(file)) {}

  Result<Scenario> read(const toml::table& top) {
    Result<> read = read_top(top);
    if (read) read = read_each(top, "cluster", &Reader::read_cluster);
    if (read) read = read_each(top, "guests", &Reader::read_group);
    if (read) read = read_each(top, "faults", &Reader::read_fault);
    if (!read) return fail(read);
    return scenario_;
  }

 private:
  Result<> check(const toml::node& where, std::initializer_list<Rule> rules) const {
    const auto* broken = std::ranges::find(rules, false, &Rule::holds);
    if (broken == rules.end()) return {};
    return fail(Code::invalid, fmt::format("{}:{}: {}", file_.string(), where.source().begin.line,
                                           broken->advice));
  }

  Result<> read_each(const toml::table& top, std::string_view key,
                     Result<> (Reader::*read_one)(const toml::table&)) {
    if (const auto* table = top[key].as_table()) return (this->*read_one)(*table);
    if (!top.contains(key)) return {};
    Result<> read = check(
        top.at(key), {{top[key].is_array_of_tables(), fmt::format("write `{0}` as [[{0}]]", key)}});
    for (size_t i = 0; read && top[key][i]; ++i) read = (this->*read_one)(*top[key][i].as_table());
    return read;
  }

  Result<> read_top(const toml::table& top) {
    double duration = 0;
    double warmup = 0;
    scenario_.name = file_.stem();
    const Settings settings{
        {"name", &scenario_.name},
        {"seed", &scenario_.seed},
        {"duration_s", &duration, "How long to run, warm-up included.", kRequired},
        {"warmup_s", &warmup}};
    if (auto read = read_table(top, file_, settings, {"cluster", "guests", "faults"}); !read)
      return read;
    scenario_.duration = from_seconds(duration);
    scenario_.warmup = from_seconds(warmup);
    return check(top, {{is_time(duration) && is_time(warmup) && warmup < duration,
                        "warmup_s must be at least 0, and duration_s must be longer"},
                       {top["cluster"].is_table(), "add a [cluster] table"},
                       {top.contains("guests"), "add at least one [[guests]] table"}});
  }

  Result<> read_cluster(const toml::table& table) {
    ClusterPlan& plan = scenario_.cluster;
    double read_us = seconds(plan.nvm_read_latency) * 1e6;
    double write_us = seconds(plan.nvm_write_latency) * 1e6;
    plan.overbook = 0;
    const Settings settings{
        {"hosts", &plan.hosts, "How many.", kRequired},
        {"pool_nodes", &plan.pool_nodes, "How many.", kRequired},
        {"etcd_nodes", &plan.etcd_nodes},
        {"host_dram", &plan.host_dram, "Each host's DRAM tier.", kRequired},
        {"host_nvm", &plan.host_nvm, "Each host's NVM.", kRequired},
        {"pool_node_nvm", &plan.pool_node_nvm, "Each pool node's NVM.", kRequired},
        {"nvm_read_us", &read_us},
        {"nvm_write_us", &write_us},
        {"nvm_direct", &plan.nvm_direct},
        {"pool_cores", &scenario_.pool_cores},
        {"peer_swap", &scenario_.peer_swap},
        {"threads", &plan.threads},
        {"overbook", &plan.overbook}};
    if (auto read = read_table(table, file_, settings); !read) return read;
    plan.nvm_read_latency = from_seconds(read_us / 1e6);
    plan.nvm_write_latency = from_seconds(write_us / 1e6);
    return check(table,
                 {{is_count(plan.hosts) && is_count(plan.etcd_nodes),
                   "hosts and etcd_nodes must be from 1 to 4096"},
                  {is_count(plan.pool_nodes) && plan.pool_nodes >= 2,
                   "two copies of a page need at least 2 pool_nodes"},
                  {plan.host_nvm > 0 && plan.pool_node_nvm > 0, "NVM sizes must be above 0"},
                  {is_time(read_us) && is_time(write_us), "a latency must be at least 0"},
                  {plan.overbook == 0 || plan.overbook >= 1, "overbook must be at least 1"}});
  }

  Result<> read_group(const toml::table& table) {
    GuestGroup& group = scenario_.groups.emplace_back();
    group.hosts.resize(scenario_.cluster.hosts);
    std::iota(group.hosts.begin(), group.hosts.end(), 0);
    double start = 0;
    double stagger = 0;
    double turn = 0;
    double enter_after = 0;
    double enter_before = 0;
    double backup_period = 0;
    double backup_length = 0;
    const Settings settings{
        {"hosts", &group.hosts},
        {"per_host", &group.per_host},
        {"trace", &group.trace, "The file to replay.", kRequired},
        {"contents", &group.contents},
        {"memory", &group.memory, "What each guest believes it has.", kRequired},
        {"resident", &group.resident, "The most that it may hold.", kRequired},
        {"quota", &group.quota},
        {"old_data", &group.old_data},
        {"start_s", &start},
        {"stagger_s", &stagger},
        {"speed", &group.speed},
        {"turn_s", &turn},
        {"busy_speed", &group.busy_speed},
        {"loop", &group.loop},
        {"warm", &group.warm},
        {"warm_by_recency", &group.warm_by_recency},
        {"enter_after_s", &enter_after},
        {"enter_before_s", &enter_before},
        {"scatter_seed", &group.scatter_seed},
        {"backup_every_s", &backup_period},
        {"backup_for_s", &backup_length},
        {"accessed_bits", &group.accessed_bits}};
    if (auto read = read_table(table, file_, settings); !read) return read;
    if (table["contents"] == "random") group.contents.clear();
    if (!table.contains("quota")) group.quota = group.memory;
    group.start = from_seconds(start);
    group.stagger = from_seconds(stagger);
    group.turn = from_seconds(turn);
    group.enter_after = from_seconds(enter_after);
    if (table.contains("enter_before_s")) group.enter_before = from_seconds(enter_before);
    group.backup_period = from_seconds(backup_period);
    group.backup_length = from_seconds(backup_length);
    const Result<> timely = check(
        table,
        {{is_time(start) && is_time(stagger), "start_s and stagger_s must be at least 0"},
         {turn == 0 ||
              (is_time(turn) && turn >= 0.001 && group.speed > 0 && is_speed(group.busy_speed)),
          "turn_s must be at least 0.001, and needs a speed and a busy_speed above 0"},
         {is_time(enter_after) && is_time(enter_before) &&
              group.enter_after <= group.enter_before.value_or(group.enter_after),
          "enter_after_s must be from 0 to enter_before_s"},
         {backup_period == 0 || (is_time(backup_period) && backup_period >= 1 && group.speed > 0),
          "backup_every_s must be at least 1, and needs a speed above 0"},
         {is_time(backup_length) && backup_length <= backup_period,
          "backup_for_s must be from 0 to backup_every_s"}});
    return timely ? check_group(table, group) : timely;
  }

  Result<> check_group(const toml::table& table, const GuestGroup& group) const {
    const uint32_t hosts = scenario_.cluster.hosts;
    return check(table, {{!group.hosts.empty() && std::ranges::max(group.hosts) < hosts,
                          fmt::format("hosts must list numbers from 0 to {}", hosts - 1)},
                         {is_count(group.per_host), "per_host must be from 1 to 4096"},
                         {group.memory % kPageSize == 0 && group.resident % kPageSize == 0 &&
                              group.memory <= kMaxVmBytes,
                          "memory and resident must be multiples of 4 KiB, up to 8 TiB"},
                         {group.resident >= kMinResident && group.resident <= group.memory,
                          "resident must be at least 64KiB, and no more than memory"},
                         {group.quota > group.memory - group.resident,
                          "quota must be more than memory less resident"},
                         {group.old_data % kPageSize == 0 && group.old_data <= group.memory,
                          "old_data must be a multiple of 4 KiB, and no more than memory"},
                         {group.old_data == 0 ||
                              (!group.warm && group.start + group.stagger <= scenario_.warmup),
                          "a guest with old_data must start within warmup_s, and not be warm"},
                         {group.speed == 0 || is_speed(group.speed),
                          "speed must be from 0.000001 to 1000000, or 0 for flat out"}});
  }

  Result<> read_fault(const toml::table& table) {
    PlannedFault& fault = scenario_.faults.emplace_back();
    std::string kind;
    double at = 0;
    double lasts = 0;
    const Settings settings{{"at_s", &at, "When the fault begins.", kRequired},
                            {"do", &kind, "kill, pause, cut, wipe or rollback.", kRequired},
                            {"target", &fault.target, "A node, such as \"pool/1\".", kRequired},
                            {"for_s", &lasts, "How long it lasts.", kRequired}};
    if (auto read = read_table(table, file_, settings); !read) return read;
    const auto* named = std::ranges::find(kFaultNames, kind);
    fault.kind = static_cast<PlannedFault::Kind>(named - kFaultNames.begin());
    fault.nodes = nodes_meant_by(fault.target);
    fault.at = from_seconds(at);
    fault.lasts = from_seconds(lasts);
    return check(table,
                 {{named != kFaultNames.end(), "do must be kill, pause, cut, wipe or rollback"},
                  {!fault.nodes.empty(),
                   fmt::format("the cluster has no {}; a target is host/N, pool/N, manager/N "
                               "or etcd/N, counting from 0, with * for all",
                               fault.target)},
                  {is_time(at) && is_time(lasts) && fault.at < scenario_.duration,
                   "at_s must be within the run, and for_s at least 0"}});
  }

  // Manager N runs in pool node N's process.
  std::vector<std::string> nodes_meant_by(std::string target) const {
    if (target.starts_with("manager/")) target.replace(0, target.find('/'), "pool");
    std::vector<std::string> nodes = node_names(scenario_.cluster);
    std::erase_if(nodes, [&](const std::string& node) {
      return node != target && node.substr(0, node.find('/')) + "/*" != target;
    });
    return nodes;
  }

  const fs::path file_;
  Scenario scenario_;
};

// The tiers stay as full as they were, and a quota keeps what it had to spare.
void overcommit(Scenario& scenario, double ratio) {
  double swapped_before = 0;
  double swapped_after = 0;
  for (GuestGroup& group : scenario.groups) {
    const auto pages = static_cast<uint64_t>(static_cast<double>(group.memory) / kPageSize / ratio);
    const uint64_t resident = std::max(pages * kPageSize, kMinResident);
    const uint64_t guests = group.hosts.size() * group.per_host;
    swapped_before += static_cast<double>(guests * (group.memory - group.resident));
    swapped_after += static_cast<double>(guests * (group.memory - resident));
    if (group.quota < group.memory) group.quota += group.resident - resident;
    group.resident = resident;
  }
  if (swapped_before == 0 || swapped_after == 0) return;
  for (uint64_t* nvm : {&scenario.cluster.host_nvm, &scenario.cluster.pool_node_nvm}) {
    const double scaled = static_cast<double>(*nvm) * swapped_after / swapped_before;
    *nvm = round_up(static_cast<uint64_t>(scaled), kMiB);
  }
}

}  // namespace

std::string_view name_of(PlannedFault::Kind kind) {
  return kFaultNames.at(std::to_underlying(kind));
}

uint64_t Scenario::memory_of_host(uint32_t host) const {
  uint64_t bytes = cluster.host_dram;
  for (const GuestGroup& group : groups)
    bytes += std::ranges::count(group.hosts, host) * group.per_host * group.resident;
  return bytes;
}

Result<Scenario> load_scenario(const fs::path& path, const Variation& variation) {
  const auto top = parse_toml(path);
  Result<Scenario> scenario = top ? Reader(path).read(*top) : fail(top);
  if (!scenario) return scenario;
  const auto limits = std::ranges::find(kLimitsNames, variation.limits) - kLimitsNames.begin();
  scenario->limits = static_cast<Limits>(limits);
  scenario->cluster.sharing = kSharingOfLimits.at(limits);
  if (variation.overcommit != 0) overcommit(*scenario, variation.overcommit);
  if (variation.bare_disk) {
    scenario->cluster.nvm_direct = true;
    scenario->cluster.nvm_read_latency = scenario->cluster.nvm_write_latency = 0s;
  }
  return scenario;
}

std::vector<std::string> node_names(const ClusterPlan& plan) {
  std::vector<std::string> names;
  for (const auto& [kind, count] :
       {std::pair{"host", plan.hosts}, {"pool", plan.pool_nodes}, {"etcd", plan.etcd_nodes}}) {
    for (uint32_t number = 0; number < count; ++number)
      names.push_back(fmt::format("{}/{}", kind, number));
  }
  return names;
}

}  // namespace tierswap
