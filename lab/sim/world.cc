#include "sim/world.h"

#include <google/protobuf/io/coded_stream.h>

// Protocol Buffers lets only this function change its default, and leaves it for tests to define.
void google::protobuf::internal::MapTestForceDeterministic() {
  io::CodedOutputStream::SetDefaultSerializationDeterministic();
}

namespace tierswap::sim {

World::World(uint64_t seed) : scheduler(seed) {
  loop.callback_cost = {};
  // By default a map is serialized in an order that depends on the processor's cycle counter. The
  // journals' bytes would then differ between runs of one seed, and that can change a run: the
  // cleaner scans old bytes in a reused extent, which now and then pass for a record's header.
  google::protobuf::internal::MapTestForceDeterministic();
}

}  // namespace tierswap::sim
