#include "bench/pool_cores.h"

#include <fmt/format.h>

#include "io/linux/fd.h"
#include "registry/names.h"

namespace tierswap {

Result<PoolCores> PoolCores::set_aside(uint32_t count) {
  PoolCores pool;
  if (count == 0) return pool;
  cpu_set_t rest{};
  if (sched_getaffinity(0, sizeof rest, &rest) != 0) return fail_errno("cannot list the cores");
  if (std::cmp_greater_equal(count, CPU_COUNT(&rest))) {
    return fail(Code::invalid,
                fmt::format("the pool is to have {} cores, and this process may use only {}; "
                            "leave at least one for the hosts",
                            count, CPU_COUNT(&rest)));
  }
  cpu_set_t& taken = pool.cores_.emplace();
  for (int core = CPU_SETSIZE - 1; std::cmp_less(CPU_COUNT(&taken), count); --core) {
    if (CPU_ISSET(core, &rest)) CPU_SET(core, &taken);
    CPU_CLR(core, &rest);
  }
  if (sched_setaffinity(0, sizeof rest, &rest) != 0) return fail_errno("cannot leave cores free");
  return pool;
}

void PoolCores::enter(const std::string& node) const {
  if (!cores_ || !node_named(node)) return;
  ensure(sched_setaffinity(0, sizeof *cores_, &*cores_) == 0, "its parent had these cores");
}

}  // namespace tierswap
