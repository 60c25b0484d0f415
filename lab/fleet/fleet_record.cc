#include "fleet/fleet_record.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <set>

#include "daemon/files.h"
#include "replay/input_file.h"

template <>
struct nlohmann::adl_serializer<tierswap::Duration> {
  static void to_json(json& to, tierswap::Duration time) { to = time.count(); }
  static void from_json(const json& from, tierswap::Duration& time) {
    time = tierswap::Duration(from.get<tierswap::Duration::rep>());
  }
};

namespace tierswap {

struct FleetRecord {
  std::string machine;
  uint64_t start_at = 0;
  FleetReport report;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Histogram, buckets, max, sum)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FleetReport::RequestTotals, count, bytes, latency)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SecondFigures, offered, done, longest_read, longest_write,
                                   uploaded_bytes, slowest_reply, slowest_node)
// Only those that all parts must share.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FleetOptions, hosts, pool_nodes, vms, has_swap_disks, rate,
                                   storm, storm_rate, senders, sender_bytes, warmup_seconds,
                                   seconds, host_nvm, storm_nvm)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FleetReport::Cpu, cores, busiest_thread)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FleetReport::WorkTotals, offered, done, finished, latency)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FleetReport, options, hosts, pool_nodes, pool_written_bytes,
                                   pool, etcd, generators, checked, wrong, lost, refused, work,
                                   requests, probes, lag, uploaded_bytes, uploads, timeline,
                                   finishes, machines)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FleetRecord, machine, start_at, report)

namespace {

Result<FleetRecord> load(const std::string& file) {
  const Result<Bytes> text = read_input_file(file);
  if (!text) return fail(text);
  try {
    return nlohmann::json::parse(*text).get<FleetRecord>();
  } catch (const nlohmann::json::exception&) {
    return fail(Code::invalid, file + " is not a record that `bench fleet --part` wrote");
  }
}

nlohmann::json run_of(const FleetRecord& record) {
  return {record.start_at, record.report.options};
}

}  // namespace

Result<> save_fleet_record(const FleetPart& part, const FleetReport& report) {
  return write_file(part.record,
                    nlohmann::json(FleetRecord{part.machine, part.start_at, report}).dump());
}

Result<FleetReport> merge_fleet_records(const std::vector<std::string>& files) {
  FleetRecord all;
  std::set<std::string> machines;
  for (const std::string& file : files) {
    const Result<FleetRecord> record = load(file);
    if (!record) return fail(record);
    if (machines.empty()) all = {.start_at = record->start_at, .report = {record->report.options}};
    if (run_of(*record) != run_of(all)) {
      return fail(Code::invalid, fmt::format("{} and {} differ in their start or their load; give "
                                             "every part the same options",
                                             files[0], file));
    }
    if (!machines.insert(record->machine).second)
      return fail(Code::invalid, "two of the records are those of " + record->machine);
    all.report += record->report;
  }
  if (all.report.hosts == all.report.options.hosts) return all.report;
  return fail(Code::invalid, fmt::format("the records cover {} of the {} hosts; name every part's",
                                         all.report.hosts, all.report.options.hosts));
}

}  // namespace tierswap
