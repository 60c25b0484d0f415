// Rehearses a storm on a whole cluster of shipped nodes. The VMs are admitted at once and fill
// local NVM; some then storm while the rest work; the pool heals; and every page is read. A wrong
// answer or a hang ends the process.
#pragma once

#include "sim/scale/figures.h"
#include "sim/scale/shape.h"

namespace tierswap::sim {

Figures rehearse(const Shape& shape);

}  // namespace tierswap::sim
