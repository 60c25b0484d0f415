#include "sim/space/scenario_files.h"

#include <fmt/format.h>

#include <fstream>

namespace tierswap::sim {
namespace {

constexpr Duration kWarmUp = 15s;
constexpr Duration kDuration = 45s;
constexpr uint32_t kSamplePages = 1024;

Result<> write_file(const std::filesystem::path& path, ByteView bytes) {
  if (std::ofstream(path) << bytes << std::flush) return {};
  return fail(Code::io, "cannot write " + path.string());
}

Bytes trace_of(const DrawnGuest& guest, Random& random) {
  AccessPattern pattern(guest.pattern, guest.pages, guest.write_share);
  Bytes trace = "time_us,op,page\n";
  for (int64_t i = 1; i <= guest.touches_per_second * seconds(kDuration); ++i) {
    const auto [page, writes] = pattern.next(random);
    const double time_us = static_cast<double>(i) * 1e6 / guest.touches_per_second;
    trace += fmt::format("{:.0f},{},{}\n", time_us, writes ? 'W' : 'R', page);
  }
  return trace;
}

std::string head_of(const DrawnScenario& it) {
  return fmt::format(
      "# {}\nname = \"drawn-{}\"\nduration_s = {}\nwarmup_s = {}\n\n[cluster]\nhosts = {}\n"
      "pool_nodes = {}\netcd_nodes = 1\nhost_dram = {}\nhost_nvm = {}\npool_node_nvm = {}\n",
      it.describe(), it.seed, kDuration / 1s, kWarmUp / 1s, it.hosts, it.pool_nodes,
      it.host_dram_bytes, it.host_nvm_bytes, it.pool_node_bytes);
}

std::string table_of(const DrawnGuest& guest, const std::string& trace) {
  return fmt::format(
      "\n[[guests]]\nhosts = [{}]\ntrace = \"{}\"\ncontents = \"sample.pages\"\nmemory = {}\n"
      "resident = {}\nloop = true\nwarm = true\n",
      guest.host, trace, guest.pages * kPageSize, guest.resident_pages() * kPageSize);
}

}  // namespace

Result<> write_scenario_files(const DrawnScenario& scenario, const std::filesystem::path& folder) {
  std::error_code ignored;  // The first write reports it.
  std::filesystem::create_directories(folder, ignored);
  Random random(scenario.seed);
  Bytes sample;
  for (uint32_t i = 0; i < kSamplePages; ++i) sample += contents_of(scenario.sizes.draw(random));
  Result<> written = write_file(folder / "sample.pages", sample);

  std::string toml = head_of(scenario);
  for (size_t i = 0; written && i < scenario.guests.size(); ++i) {
    const DrawnGuest& guest = scenario.guests[i];
    const std::string trace = fmt::format("{}-{}.csv", i, name_of(guest.pattern));
    toml += table_of(guest, trace);
    written = write_file(folder / trace, trace_of(guest, random));
  }
  return written ? write_file(folder / "scenario.toml", toml) : written;
}

}  // namespace tierswap::sim
