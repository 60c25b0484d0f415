// A story of one machine and three pool nodes, in which each reboot has a new boot id.
#pragma once

#include "sim/run/test_story.h"

namespace tierswap::sim {

struct RebootStory : Story {
  RebootStory() : Story(/*seed=*/1, /*pool_nodes=*/3, /*has_external_etcd=*/false) {
    spdlog::set_level(spdlog::level::critical);
    host.computer.disk.write_latency = 1ms;
  }

  void reboot() {
    host.lose_power();
    host.boot = BootId{std::to_underlying(host.boot) + 1};
  }
  // Returns the disk that was taken out.
  Image reboot_onto(Image other) {
    reboot();
    Image taken = host.computer.disk.durable();
    host.computer.disk.restore(std::move(other));
    return taken;
  }
  bool comes_up() {
    start(host);
    return world.run_until([&] { return takes_clients(host); }, 80s);
  }
  std::string waiting_for() const { return host.daemon->status().waiting_for(); }
  std::optional<CommitCounter> counter() const { return host.computer.rollback_marker.counter; }
  PageLocation place_of(PageNo page) const {
    return host.daemon->location_of(VmId{host.vm->space().spec().id()}, page);
  }
  std::vector<PageNo> pool_pages() const {
    std::vector<PageNo> found;
    for (PageNo page = 0; page < kPages; ++page) {
      if (place_of(page).in_pool()) found.push_back(page);
    }
    return found;
  }

  HostActor& host = hosts[0];
};

}  // namespace tierswap::sim
