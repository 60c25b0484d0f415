#include "sim/scale/full_node.h"

#include <sys/resource.h>

#include "io/gather.h"
#include "io/linux/cores.h"
#include "pool/manager/test_pool.h"

namespace tierswap::sim {
namespace {

constexpr uint64_t kNodeBytes = 6144 * kGiB;
constexpr uint32_t kSlots = 1024;  // A segment of 2 MiB, with pages that compress by half.
constexpr Duration kCallTimeout = 1min;
constexpr Duration kListInterval = 10s;  // As a host's.

// Sends what a host with this many segments sends.
class Host {
 public:
  Host(TestPool& pool, uint32_t id, uint64_t segments)
      : owner_(pool, id),
        peer_(owner_.computer.process, owner_.computer.port, "pool/0", "pool/0"),
        segments_(segments) {}

  Task<Done> fill() {
    for (uint64_t count = 1; count <= segments_; ++count) {
      pb::Request request;
      pb::PutSegment& put = *request.mutable_put_segment();
      *put.mutable_name() = encode(TestOwner::name(count));
      put.set_data(Bytes(1, '\0'));
      put.set_checksum(checksum(put.data()));
      put.set_partner(1);
      co_await call(std::move(request));
    }
    co_return Done{};
  }

  // The whole catalog, as after the host's start.
  Task<Done> publish() {
    for (uint64_t sent = 0; sent < segments_;) {
      pb::Request request;
      pb::CatalogUpdate& part = *request.mutable_record_ledger()->mutable_catalog();
      if (sent > 0) {
        *part.mutable_base() = encode(TestOwner::name(catalogs_));
        *part.mutable_after() = encode(TestOwner::name(sent));
      }
      *part.mutable_catalog()->mutable_number() = encode(TestOwner::name(++catalogs_));
      for (const uint64_t end = std::min(sent + kSegmentsPerCatalogPart, segments_); sent < end;) {
        pb::Catalog::Segment& segment = *part.mutable_catalog()->add_segments();
        *segment.mutable_name() = encode(TestOwner::name(++sent));
        segment.set_slots(kSlots);
        segment.set_current(Bytes(kSlots / 8, '\xff'));
      }
      if (sent < segments_) *part.mutable_up_to() = encode(TestOwner::name(sent));
      co_await call(std::move(request));
    }
    co_return Done{};
  }

  Task<Done> list_for(Duration time) {
    Loop& loop = owner_.computer.process;
    for (const Time end = loop.now() + time; loop.now() < end;) {
      co_await loop.sleep(loop.jitter(kListInterval));
      pb::Request request;
      for (pb::ListSegments& list = *request.mutable_list_segments();;) {
        const pb::Reply reply = co_await call(request);
        if (!reply.segments().has_more()) break;
        *list.mutable_after() = *reply.segments().names().rbegin();
      }
    }
    co_return Done{};
  }

 private:
  Task<pb::Reply> call(pb::Request request) {
    owner_.sign_request(request);
    pb::Reply reply = co_await peer_.call(std::move(request), kCallTimeout);
    if (!outcome(reply)) broken(reply.error_message().c_str());
    co_return reply;
  }

  TestOwner owner_;
  Peer peer_;
  const uint64_t segments_;
  uint64_t catalogs_ = 0;
};

class Run {
 public:
  Run(uint32_t hosts, uint64_t segments) {
    while (hosts_.size() < hosts) hosts_.emplace_back(pool_, hosts_.size(), segments / hosts);
  }

  FullNodePhase measure(std::string title, Task<> (Run::*work)()) {
    Scope scope;
    scope.spawn((this->*work)());
    const Duration start = thread_cpu_time();
    FullNodePhase phase{std::move(title)};
    for (Duration before = start; scope.size() > 0; phase.cpu = before - start) {
      pool_.world.scheduler.step(kNever);
      const Duration after = thread_cpu_time();
      phase.longest_callback = std::max(phase.longest_callback, after - before);
      before = after;
    }
    rusage usage{};
    ::getrusage(RUSAGE_SELF, &usage);
    phase.peak_bytes = usage.ru_maxrss * kKiB;
    return phase;
  }

  Task<> fill() {
    std::vector<Task<Done>> hosts;
    for (Host& host : hosts_) hosts.push_back(host.fill());
    co_await gather(std::move(hosts));
  }

  Task<> publish() {
    for (Host& host : hosts_) co_await host.publish();
  }

  Task<> idle() {
    std::vector<Task<Done>> hosts;
    for (Host& host : hosts_) hosts.push_back(host.list_for(1min));
    co_await gather(std::move(hosts));
  }

  void kill_partner() { pool_.boot(1); }
  Task<> restart_partner() {
    ensure((co_await pool_.nodes[1].running->start()).has_value(), "the node starts");
  }

  Task<> pair_again() {
    do {
      co_await pool_.world.loop.sleep(1s);
    } while (pool_.single_copy_bytes() > 0);
  }

 private:
  TestPool pool_{2, kNodeBytes};
  std::deque<Host> hosts_;
};

}  // namespace

void measure_full_node(uint32_t hosts, uint64_t segments,
                       const std::function<void(const FullNodePhase&)>& report) {
  Run run(hosts, segments);
  report(run.measure("Storing the segments", &Run::fill));
  report(run.measure("Storing the catalogs", &Run::publish));
  report(run.measure("Replacing the catalogs", &Run::publish));
  report(run.measure("A quiet minute", &Run::idle));
  run.kill_partner();
  report(run.measure("Restarting a node", &Run::restart_partner));
  report(run.measure("Finding each second copy again", &Run::pair_again));
}

}  // namespace tierswap::sim
