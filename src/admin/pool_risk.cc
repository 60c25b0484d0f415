#include "admin/pool_risk.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/size.h"
#include "registry/names.h"

namespace tierswap {
namespace {

bool has_current_figure(const pb::ShardStatus& shard, const RiskSurvey& survey) {
  const auto is_silent = [&](uint32_t id) {
    return !survey.replies.contains(node_name(PoolNodeId{id}));
  };
  const bool has_new_inventory =
      shard.has_inventory_age_ms() &&
      std::cmp_less_equal(shard.inventory_age_ms(), survey.steady_for / 1ms);
  return shard.serving() &&
         (shard.pool().used_bytes() == 0 ||
          (has_new_inventory && std::ranges::none_of(shard.reachable_pool_nodes(), is_silent)));
}

}  // namespace

bool awaits_inventory(const RiskSurvey& survey) {
  return std::ranges::any_of(survey.replies, [&](const auto& entry) {
    const pb::ShardStatus& shard = entry.second.host_status().shard();
    return shard.has_inventory_age_ms() && !has_current_figure(shard, survey);
  });
}

std::vector<std::string> describe_risk(const std::string& node, const RiskSurvey& survey) {
  uint64_t single_copy_bytes = 0;
  std::vector<std::string> exposed;
  std::vector<std::string> unsound;  // Hosts count their copies, whether or not those can be read.
  std::vector<std::string> unsure;
  for (const auto& [name, reply] : survey.replies) {
    const pb::ShardStatus& shard = reply.host_status().shard();
    if (const pb::PoolNodeStatus& other = reply.pool_node_status(); reply.has_pool_node_status()) {
      single_copy_bytes += other.single_copy_bytes();
      if (!other.caught_up() || other.damaged_segments() > 0) unsound.push_back(name);
    } else if (!has_current_figure(shard, survey)) {
      unsure.push_back(name);
    } else if (const uint64_t bytes = shard.unreachable_pool_bytes(); bytes > 0) {
      exposed.push_back(fmt::format("{} of {}'s pages", format_size(bytes), name));
    }
  }

  std::vector<std::string> risk;
  if (!exposed.empty()) {
    risk.push_back(fmt::format(
        "No running pool node has a copy of {}, or only one that is damaged or has missed some "
        "writes. Those that "
        "only {} holds are lost with it.",
        fmt::join(exposed, ", "), node));
  } else if (unsound.empty() && unsure.empty()) {
    risk.emplace_back("No host that answered has a page without a copy on a running pool node.");
  }
  if (unsound.empty() && survey.has_read_single_copies) {
    risk.emplace_back("The running pool nodes have just read each copy that has no partner.");
  } else if (unsound.empty()) {
    risk.push_back(fmt::format(
        "The other copies were not read for this: a page whose other copy has gone bad unnoticed "
        "is lost with {}.",
        node));
  } else {
    risk.push_back(
        fmt::format("Copies on {} may be unreadable, damaged or missing, so {} may hold the only "
                    "good copy of some pages, which would be lost with it.",
                    fmt::join(unsound, ", "), node));
  }
  if (!unsure.empty()) {
    risk.push_back(fmt::format(
        "{} cannot tell which pages the running pool nodes hold, so any may be at risk.",
        fmt::join(unsure, ", ")));
  }
  std::set<std::string> unheard = survey.silent;
  unheard.erase(node);
  if (!unheard.empty()) {
    risk.push_back(
        fmt::format("{} could not be asked, so more may be at risk.", fmt::join(unheard, ", ")));
  }
  if (single_copy_bytes > 0) {
    risk.push_back(fmt::format("The other pool nodes hold {} that still needs a second copy.",
                               format_size(single_copy_bytes)));
  }
  return risk;
}

}  // namespace tierswap
