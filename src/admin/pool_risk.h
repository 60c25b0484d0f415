// What giving up a pool node that does not answer would cost, going by the other nodes' statuses.
#pragma once

#include <map>
#include <set>

#include "base/units.h"
#include "format/messages.pb.h"

namespace tierswap {

// One round of status requests, to every host and pool node.
struct RiskSurvey {
  std::map<std::string, pb::Reply> replies;  // Of the nodes that answered, by their names.
  std::set<std::string> silent;              // All others.
  std::set<std::string> starting;            // Of those, the ones that say only that.
  bool has_read_single_copies = false;       // Every pool node that answered has, just before.
  Duration steady_for{};  // Before this round, the same pool nodes had been silent for so long.
};

// Pool nodes move segments without telling their hosts. So a host's figure counts only once it has
// taken an inventory of the nodes that still run. This says whether one is yet to do so.
bool awaits_inventory(const RiskSurvey& survey);

// Sentences for the operator.
std::vector<std::string> describe_risk(const std::string& node, const RiskSurvey& survey);

}  // namespace tierswap
