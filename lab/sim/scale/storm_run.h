// Simulates a storm of swap-outs on a whole cluster. The VMs are admitted at once and fill local
// NVM. Some then storm while the rest work as usual, the pool repairs itself, and every page is
// read back. A wrong answer or a hang ends the process.
#pragma once

#include "sim/scale/figures.h"
#include "sim/scale/shape.h"

namespace tierswap::sim {

Figures run_storm(const Shape& shape);

}  // namespace tierswap::sim
