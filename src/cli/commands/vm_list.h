// Shows VMs and where their pages are.
#pragma once

#include <nlohmann/json.hpp>
#include <span>

#include "admin/health.h"

namespace tierswap {

nlohmann::ordered_json vms_as_json(std::span<const PlacedVm> vms);
void print_vm_table(std::span<const PlacedVm> vms);

}  // namespace tierswap
