#include <fmt/format.h>

#include <thread>

#include "bench/child.h"
#include "bench/peers/peers.h"

namespace tierswap {
namespace {

class NbdPeer final : public Service {
 public:
  NbdPeer(ServiceContext context, std::string server)
      : context_(std::move(context)), server_(std::move(server)) {}

  Result<> start() {
    for (const GuestSpec& guest : context_.guests) {
      auto written = write_out_file(path_of(guest, "raw"), guest.group->memory, context_);
      if (!written) return written;
      auto started = Child::spawn(command_for(guest));
      if (!started) return fail(started);
      servers_.push_back(std::move(*started));
    }
    // Both servers write the file once they listen.
    for (const GuestSpec& guest : context_.guests) {
      while (!std::filesystem::exists(path_of(guest, "pid"))) {
        if (auto alive = check_server(servers_[guest.index]); !alive) return alive;
        if (!context_.progress("starting " + server_)) return interrupted();
        std::this_thread::sleep_for(5ms);
      }
    }
    return {};
  }

  Result<std::unique_ptr<Ram>> attach(const GuestSpec& guest, const Contents& contents,
                                      Recorder& recorder) const override {
    return attach_disk("nbd+unix:///?socket=" + path_of(guest, "sock"), guest, contents, recorder);
  }

  Result<> prepare_for(RunClock::Stage stage) override {
    uint64_t cpu = 0;
    for (const Child& server : servers_) cpu += cpu_time_of(server.pid()).count();
    if (stage == RunClock::Stage::measuring) cpu_before_ = cpu;
    verifying_ = stage == RunClock::Stage::verifying;
    if (verifying_) record_.measured.counts[Counters::cpu_ns] = cpu - cpu_before_;
    return {};
  }

  // A guest that has checked its pages hangs up with trims in flight, which its server need not
  // survive.
  Result<> poll(const RunClock& /*clock*/) override {
    if (verifying_) return {};
    return check_server(servers_[next_to_check_++ % servers_.size()]);
  }

  ServiceRecord finish() override { return record_; }

 private:
  std::string path_of(const GuestSpec& guest, const std::string& extension) const {
    return context_.directory / (guest.name() + "." + extension);
  }

  // Neither syncs unless told to. qemu-nbd ignores trims, which keeps its file written out.
  std::vector<std::string> command_for(const GuestSpec& guest) const {
    const std::string socket = path_of(guest, "sock");
    if (server_ == "nbdkit") {
      return {server_,        "--foreground", "--unix",
              socket,         "--pidfile",    path_of(guest, "pid"),
              "--filter=fua", "file",         path_of(guest, "raw"),
              "fuamode=force"};
    }
    return {server_,        "--persistent",        "--socket",     socket,
            "--pid-file",   path_of(guest, "pid"), "--format=raw", "--cache=directsync",
            "--aio=native", path_of(guest, "raw")};
  }

  Result<> check_server(Child& server) const {
    const auto exit_description = server.exit_description();
    if (!exit_description) return {};
    return fail(Code::io,
                fmt::format("{} {}; Debian has it in the package {}", server_, *exit_description,
                            server_ == "nbdkit" ? "nbdkit" : "qemu-utils"));
  }

  const ServiceContext context_;
  const std::string server_;
  std::vector<Child> servers_;
  size_t next_to_check_ = 0;
  bool verifying_ = false;
  uint64_t cpu_before_ = 0;
  ServiceRecord record_;
};

}  // namespace

Result<std::unique_ptr<Service>> start_nbd_peer(const ServiceContext& context,
                                                const std::string& server) {
  auto peer = std::make_unique<NbdPeer>(context, server);
  if (const auto started = peer->start(); !started) return fail(started);
  return peer;
}

}  // namespace tierswap
