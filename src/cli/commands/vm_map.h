// Shows where a VM's pages are: a strip for each tier and one for heat, from first page to last.
#pragma once

#include <nlohmann/json.hpp>

#include "format/status.pb.h"

namespace tierswap {

nlohmann::ordered_json map_as_json(const pb::PageMap& map);
void print_map(const pb::PageMap& map, uint64_t size_bytes);

}  // namespace tierswap
