#include <bits/stdc++.h>
#include <spdlog/spdlog.h>
#include "bench/workload.h"
#include "host/pager/pager.h"
#include "host/shard/shard.h"
#include "sim/pool_server.h"
#define private public
#include "sim/memory.h"
#undef private
using namespace tierswap;
using namespace tierswap::sim;
namespace tierswap {
Duration g_rd;
}
static double env(const char* n, double d) {
  auto* v = getenv(n);
  return v ? atof(v) : d;
}
struct H final : Node {
  H(World& w, ShardOptions o, uint64_t n) : Node(w, host_name(o.owner), n), o_(o) {}
  std::unique_ptr<Shard> shard;
  ShardOptions o_;
  std::optional<MemoryBackend> last;
  Task<Result<>> run_daemon() override {
    shard = std::make_unique<Shard>(
        computer().machine(), o_,
        Shard::Callbacks{[this](const VmBackends& v) { last.emplace(v.memory); },
                         [](SwapSpace&) {}});
    return shard->start();
  }
  void destroy_daemon() override {}
};
struct C {
  double wait = 0, miss = 0, minor = 0;
};
struct G {
  const GuestSpec* s;
  MemoryBackend b;
  std::shared_ptr<Memory> m;
  std::unique_ptr<Pager> p;
  std::vector<uint32_t> sizes;
  C c;
  bool warm = false;
  Duration debt{};
};
Task<> live(World& w, H& h, G& g, Time t0) {
  const Replay& r = g.s->replay;
  co_await w.loop.sleep(r.start);
  if (!g.p)
    g.p = std::make_unique<Pager>(h.computer().process, g.b, *g.m,
                                  ResidentLimits{uint32_t(g.s->group->resident / kPageSize)});
  auto draw = [&] {
    return draw_content_of_size(w.random(), g.sizes[w.random().next() % g.sizes.size()]);
  };
  int n = 0;
  if (r.warm)
    for (PageNo p : r.warming_order()) {
      co_await g.m->access(p, draw());
      if (++n % 8 == 0) co_await w.loop.sleep(Duration(int64_t(8000 * env("WARM", 30))));
    }
  g.warm = true;
  auto& all = r.trace->accesses;
  Duration pos = r.enter_at;
  auto it = std::ranges::lower_bound(all, pos, {}, &Access::time);
  while (it != all.end()) {
    g.debt +=
        r.speed > 0
            ? std::chrono::duration_cast<Duration>((it->time - pos) / r.speed_at(w.now() - t0))
            : 1us;
    pos = it->time;
    auto& f = g.m->frames_[it->page];
    bool wr = it->op == Op::write;
    if (g.debt > 200us || (g.debt > 0us && !f.present))
      co_await w.loop.sleep(std::exchange(g.debt, {}));
    if (it->op == Op::free) {
      PageRange pr{it->page, 1};
      while (it + 1 != all.end() && it[1].op == Op::free && it[1].page == pr.end()) {
        ++it;
        ++pr.count;
      }
      co_await g.m->free(pr);
    } else if (!f.present || (wr && f.is_protected)) {
      Time b = w.now();
      co_await g.m->access(it->page, wr ? std::optional(draw()) : std::nullopt);
      g.c.wait += seconds(w.now() - b);
      g.c.miss++;
    } else {
      if (!f.mapped) {
        f.mapped = true;
        g.c.minor++;
        g.c.wait += 4e-6;
        g.debt += 4us;
      }
      if (wr) f.content = draw();
    }
    if (++it == all.end() && r.loop) {
      it = all.begin();
      pos = {};
    }
  }
}
int main(int c, char** v) {
  spdlog::set_level(spdlog::level::err);
  auto sc = load_scenario(v[1], {.limits = env("SH", 0) ? "shared" : "fixed"});
  if (!sc) {
    puts(sc.error().message.c_str());
    return 1;
  }
  sc->seed += env("SEED", 0);
  auto wl = Workload::load(*sc);
  if (!wl) {
    puts(wl.error().message.c_str());
    return 1;
  }
  auto& cl = sc->cluster;
  g_rd = 1us * int(env("RD", strstr(v[1], "flash") ? 86 : 18));
  World w(1 + env("RS", 0));
  w.fabric.latency = 1us*int(env("NET",150));
  std::list<PoolServer> pool;
  auto start = [&](Node& n) {
    auto& c = n.computer();
    c.disk.write_latency = 600us;
    c.disk.read_latency = Duration(int64_t(env("RD", strstr(v[1], "flash") ? 86 : 18) * 667));
    c.disk.writing.bytes_per_second = 1000 * kMiB;
    n.start();
  };
  while (pool.size() < cl.pool_nodes) {
    auto id = PoolNodeId(pool.size());
    auto a = node_name(id) + ":1";
    start(pool.emplace_back(w,
                            PoolNodeOptions{.cluster = "c", .id = id, .listen = a, .advertise = a},
                            round_up(cl.pool_node_nvm / cl.hosts * env("POOLX", 1), kMiB)));
  }
  w.run_until([&] { return std::ranges::all_of(pool, &Node::serving); });
  H h(w,
      {.cluster = "c",
       .owner = OwnerId(0),
       .secret = std::string(32, 'x'),
       .dram_bytes = cl.host_dram,
       .sharing = env("SH", 0) ? Sharing::all : Sharing::dram_tier,
       .index_memory = 4 * kGiB,
       .overbook = 1000},
      cl.host_nvm);
  start(h);
  w.run_until([&] { return h.serving(); });
  std::list<G> gs;
  for (auto& s : wl->guests())
    if (s.host == 0) {
      pb::VmSpec sp;
      sp.set_name(s.name());
      sp.set_size_bytes(s.group->memory);
      sp.set_quota_bytes(s.group->quota);
      auto a = w.run(h.shard->add_vm(sp));
      if (!a) {
        puts(a.error().message.c_str());
        fflush(stdout);
        _exit(1);
      }
      auto& g = gs.emplace_back(
          &s, *h.last,
          std::make_shared<Memory>(w, h.computer().process, s.replay.pages, s.replay.pages, true));
      g.b.space.record_as_memory();
      if (!env("SH", 0))
        g.p = std::make_unique<Pager>(h.computer().process, g.b, *g.m,
                                      ResidentLimits{uint32_t(s.group->resident / kPageSize)});
      for (size_t i = 0; i < std::min<size_t>(s.sample->size(), 256); i++)
        g.sizes.push_back(std::clamp<uint32_t>(
            pack(s.sample->page(i), Effort::thorough).bytes.size() + 20, 100, 4096));
    }
  Scope sp;
  Time t0 = w.now();
  for (auto& g : gs) sp.spawn(live(w, h, g, t0));
  auto cnt = [](const pb::TierStatus& t) {
    double n = 0;
    for (auto& [k, x] : t.demand_swap_in().buckets()) n += x;
    return n;
  };
  auto wr = [&] {
    double n = h.shard->status().nvm_written_bytes();
    for (auto& p : pool) n += p.status().nvm_written_bytes();
    return n / kMiB;
  };
  w.run_for(sc->warmup);
  w.run_until([&] {
    return std::ranges::all_of(
        gs, [&](G& g) { return g.warm || !g.s->replay.warm || g.s->replay.start > sc->warmup; });
  });
  for (auto& g : gs) g.c = {};
  auto a = h.shard->status();
  double w0 = wr();
  Duration T = (sc->duration - sc->warmup) * int(env("LONG", 1));
  w.run_for(T);
  auto b = h.shard->status();
  C t;
  double worst = 0;
  int i = 0;
  for (auto& g : gs) {
    t.wait += g.c.wait;
    t.miss += g.c.miss;
    t.minor += g.c.minor;
    worst = std::max(worst, g.c.wait);
    if (env("V", 0))
      for (auto& vm : b.vms())
        if (vm.spec().name() == g.s->name())
          printf(
              "  %-22s %-8g stall %.2f miss %6.0f minor %6.0f loan %6d pool %6lu local %6lu dram "
              "%5lu\n",
              g.s->group->trace.stem().c_str(), g.s->group->speed, 100 * g.c.wait / seconds(T),
              g.c.miss, g.c.minor, int(g.p->held_pages() - g.s->group->resident / kPageSize),
              vm.pool_pages(), vm.local_pages(), vm.dram_pages());
    i++;
  }
  double d = cnt(b.dram()) - cnt(a.dram()), l = cnt(b.local()) - cnt(a.local()),
         p = cnt(b.pool()) - cnt(a.pool());
  printf(
      "%-18s stall %.3f worst %.2f miss %.0f (dram %.0f local %.0f pool %.0f) pref %.0f minor "
      "%.0fk wear %.0f (dem %.0f prom %.0f pp %.1f) pre %.0f dramMB %.0f poolMB %.0f\n",
      sc->name.c_str(), 100 * t.wait / seconds(T) / gs.size(), 100 * worst / seconds(T), t.miss, d,
      l, p,
      double(b.dram().swap_ins() + b.local().swap_ins() + b.pool().swap_ins() -
             a.dram().swap_ins() - a.local().swap_ins() - a.pool().swap_ins()) -
          d - l - p,
      t.minor / 1e3, wr() - w0, (b.demoted_bytes() - a.demoted_bytes()) / 1048576.,
      (b.promoted_bytes() - a.promoted_bytes()) / 1048576.,
      (b.pingpong_bytes() - a.pingpong_bytes()) / 1048576., w0, b.dram().used_bytes() / 1048576.,
      b.pool().used_bytes() / 1048576.);
  fflush(stdout);
  _exit(0);
}
