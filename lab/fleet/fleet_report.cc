#include "fleet/fleet_report.h"

#include <fmt/format.h>

#include "base/size.h"
#include "bench/report/json.h"
#include "bench/report/tables.h"
#include "fleet/counting_network.h"

namespace tierswap {
namespace {

// Beyond either, work queues in a generator's own loop, or for a core.
constexpr double kMaxGeneratorThreadShare = 0.8;
constexpr Duration kMaxLagP99 = 10ms;

double of_each_host_a_second(const FleetReport& report, uint64_t count) {
  return ratio(count, report.hosts * report.options.seconds);
}

double cores_of_each_node(const FleetReport& report) {
  return report.pool.cores * ratio(1, report.pool_nodes);
}

double written_by_each_node_a_second(const FleetReport& report) {
  return ratio(report.pool_written_bytes, report.pool_nodes * report.options.seconds);
}

void add(FleetReport::Cpu& all, const FleetReport::Cpu& more) {
  all = {all.cores + more.cores, std::max(all.busiest_thread, more.busiest_thread)};
}

void add(SecondFigures& all, const SecondFigures& more) {
  all.offered += more.offered;
  all.done += more.done;
  all.longest_read = std::max(all.longest_read, more.longest_read);
  all.longest_write = std::max(all.longest_write, more.longest_write);
  all.uploaded_bytes += more.uploaded_bytes;
  if (more.slowest_reply <= all.slowest_reply) return;
  all.slowest_reply = more.slowest_reply;
  all.slowest_node = more.slowest_node;
}

Table work_table(const FleetReport& report) {
  Table table{{"Pages a second, per host", "offered", "finished", "done", "p50", "p99", "max"}};
  for (size_t kind = 0; kind < kWorkNames.size(); ++kind) {
    const FleetReport::WorkTotals& work = report.work[kind];
    if (work.offered == 0) continue;
    table.push_back(
        {kWorkNames[kind], fmt::format("{:.0f}", of_each_host_a_second(report, work.offered)),
         fmt::format("{:.0f}", of_each_host_a_second(report, work.finished)),
         fmt::format("{:.3f}", ratio(work.done, work.offered)),
         format_duration(work.latency.quantile(0.5)), format_duration(work.latency.quantile(0.99)),
         format_duration(work.latency.max)});
  }
  return table;
}

// The mean number of requests of a kind that are open says what hosts wait for.
double open_on_each_host(const FleetReport& report, const FleetReport::RequestTotals& sent) {
  return seconds(sent.latency.sum) * of_each_host_a_second(report, 1);
}

Table request_table(const FleetReport& report) {
  Table table{{"Requests, per host", "a second", "mean size", "p50", "p99", "max", "open"}};
  for (const auto& [name, sent] : report.requests) {
    table.push_back(
        {name, fmt::format("{:.1f}", of_each_host_a_second(report, sent.count)),
         format_size(sent.bytes / sent.count), format_duration(sent.latency.quantile(0.5)),
         format_duration(sent.latency.quantile(0.99)), format_duration(sent.latency.max),
         fmt::format("{:.2f}", open_on_each_host(report, sent))});
  }
  return table;
}

Json timeline_json(const FleetReport& report) {
  Json all = Json::array();
  for (const SecondFigures& second : report.timeline) {
    all.push_back({{"done", ratio(second.done, second.offered)},
                   {"longest_read_s", seconds(second.longest_read)},
                   {"longest_write_s", seconds(second.longest_write)},
                   {"slowest_reply_s", seconds(second.slowest_reply)},
                   {"slowest_node", second.slowest_node},
                   {"uploaded_bytes", second.uploaded_bytes}});
  }
  return all;
}

}  // namespace

FleetReport report_of(const GeneratorFigures& figures, uint32_t seconds) {
  FleetReport report{.checked = figures.checked,
                     .wrong = figures.wrong,
                     .lost = figures.lost,
                     .refused = figures.refused,
                     .probes = figures.probes.to_histogram(),
                     .lag = figures.lag.to_histogram(),
                     .uploaded_bytes = figures.uploaded_bytes,
                     .uploads = figures.uploads.to_histogram(),
                     .timeline = {figures.timeline.begin(), figures.timeline.begin() + seconds}};
  for (size_t kind = 0; kind < report.work.size(); ++kind) {
    const auto& [offered, done, finished, latency] = figures.work[kind];
    report.work[kind] = {offered, done, finished, latency.to_histogram()};
  }
  for (size_t position = 0; position < figures.requests.size(); ++position) {
    const RequestCount& sent = figures.requests[position];
    if (sent.count > 0)
      report.requests[request_name(position)] = {sent.count, sent.bytes,
                                                 sent.latency.to_histogram()};
  }
  return report;
}

FleetReport& FleetReport::operator+=(const FleetReport& other) {
  hosts += other.hosts;
  pool_nodes += other.pool_nodes;
  pool_written_bytes += other.pool_written_bytes;
  add(pool, other.pool);
  add(etcd, other.etcd);
  add(generators, other.generators);
  checked += other.checked;
  wrong += other.wrong;
  lost += other.lost;
  refused += other.refused;
  probes += other.probes;
  lag += other.lag;
  for (size_t kind = 0; kind < work.size(); ++kind) {
    work[kind].offered += other.work[kind].offered;
    work[kind].done += other.work[kind].done;
    work[kind].finished += other.work[kind].finished;
    work[kind].latency += other.work[kind].latency;
  }
  for (const auto& [name, sent] : other.requests) {
    requests[name].count += sent.count;
    requests[name].bytes += sent.bytes;
    requests[name].latency += sent.latency;
  }
  uploaded_bytes += other.uploaded_bytes;
  uploads += other.uploads;
  timeline.resize(std::max(timeline.size(), other.timeline.size()));
  for (size_t second = 0; second < other.timeline.size(); ++second)
    add(timeline[second], other.timeline[second]);
  finishes.insert(finishes.end(), other.finishes.begin(), other.finishes.end());
  machines.insert(machines.end(), other.machines.begin(), other.machines.end());
  return *this;
}

double FleetReport::done() const {
  WorkTotals all;
  for (const WorkTotals& kind : work) {
    all.offered += kind.offered;
    all.done += kind.done;
  }
  return ratio(all.done, all.offered);
}

Histogram FleetReport::commits() const {
  Histogram all = of(Work::pool_change).latency;
  return all += of(Work::local_write).latency;
}

bool FleetReport::is_generator_limited() const {
  return generators.busiest_thread > kMaxGeneratorThreadShare || lag.quantile(0.99) > kMaxLagP99;
}

std::string fleet_text(const FleetReport& report) {
  const FleetOptions& options = report.options;
  std::string text = fmt::format(
      "fleet: {} hosts with {}, {} pool nodes, {}, {} s measured\n\n"
      "  Done        {:.3f} of what was offered, within {}\n"
      "  Pages       {} wrong and {} lost of {} read, {} refused\n"
      "  Probes      reads from a thread of their own took {} at p50, and {} at p99\n"
      "  Pool        {:.2f} cores a node; the busiest thread used {:.0f}% of one\n"
      "  Written     {:.0f} MB/s a node\n"
      "  etcd        {:.2f} cores\n"
      "  Generators  {:.2f} cores; the busiest thread used {:.0f}% of one; {} late at p99\n",
      report.hosts, options.has_swap_disks ? "swap disks" : "memory guests", options.pool_nodes,
      options.storm ? "a storm" : "steady", options.seconds, report.done(),
      format_duration(kFleetDeadline), report.wrong, report.lost, report.checked, report.refused,
      format_duration(report.probes.quantile(0.5)), format_duration(report.probes.quantile(0.99)),
      cores_of_each_node(report), 100 * report.pool.busiest_thread,
      written_by_each_node_a_second(report) / 1e6, report.etcd.cores, report.generators.cores,
      100 * report.generators.busiest_thread, format_duration(report.lag.quantile(0.99)));
  if (options.senders > 0) {
    text += fmt::format(
        "  Senders     stored {}; a segment took {} at p50, {} at p99, and {} at most\n",
        format_size(report.uploaded_bytes), format_duration(report.uploads.quantile(0.5)),
        format_duration(report.uploads.quantile(0.99)), format_duration(report.uploads.max));
  }
  if (report.is_generator_limited()) {
    text +=
        "\n  THE GENERATORS WERE A LIMIT, so the pool may do better. Give them more cores, or "
        "give\n"
        "  fewer --hosts or a lower --storm-rate.\n";
  }
  return text + laid_out(work_table(report)) + laid_out(request_table(report)) +
         laid_out(phase_table(report.finishes)) + last_ones_text(report.finishes) +
         laid_out(machine_table(report.machines));
}

std::string fleet_json(const FleetReport& report) {
  const FleetOptions& options = report.options;
  Json json{{"done", report.done()},
            {"wrong", report.wrong},
            {"lost", report.lost},
            {"refused", report.refused},
            {"read_us", percentiles(report.of(Work::pool_read).latency)},
            {"probe_us", percentiles(report.probes)},
            {"commit_us", percentiles(report.commits())},
            {"cores_per_pool_node", cores_of_each_node(report)},
            {"busiest_pool_thread", report.pool.busiest_thread},
            {"written_bytes_per_pool_node_second", written_by_each_node_a_second(report)},
            {"metered_pool_nodes", report.pool_nodes},
            {"etcd_cores", report.etcd.cores},
            {"generators",
             {{"limited", report.is_generator_limited()},
              {"cores", report.generators.cores},
              {"busiest_thread", report.generators.busiest_thread},
              {"lag_us", percentiles(report.lag)}}},
            {"hosts", options.hosts},
            {"pool_nodes", options.pool_nodes},
            {"guests", options.has_swap_disks ? "nbd" : "memory"},
            {"storm", options.storm},
            {"measured_seconds", options.seconds},
            {"pages_checked", report.checked}};
  for (size_t kind = 0; kind < kWorkNames.size(); ++kind) {
    const FleetReport::WorkTotals& work = report.work[kind];
    if (work.offered == 0) continue;
    json["work"][kWorkNames[kind]] = {{"offered", work.offered},
                                      {"finished", work.finished},
                                      {"done", ratio(work.done, work.offered)},
                                      {"latency_us", percentiles(work.latency)}};
  }
  for (const auto& [name, sent] : report.requests) {
    json["requests_per_host"][name] = {
        {"per_second", of_each_host_a_second(report, sent.count)},
        {"bytes_per_second", of_each_host_a_second(report, sent.bytes)},
        {"latency_us", percentiles(sent.latency)},
        {"open", open_on_each_host(report, sent)}};
  }
  if (options.senders > 0) {
    json["senders"] = {{"count", options.senders},
                       {"stored_bytes", report.uploaded_bytes},
                       {"segment_us", percentiles(report.uploads)}};
  }
  json["phases"] = phases_json(report.finishes);
  json["machines"] = nlohmann::json(report.machines);
  json["seconds"] = timeline_json(report);
  return json.dump(2) + "\n";
}

}  // namespace tierswap
