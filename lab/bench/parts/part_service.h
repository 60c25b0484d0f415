// What one part sees of a running cluster: its own host, or else the pool and etcd. Watching no
// more than that keeps a machine's cost the same however many there are.
#pragma once

#include "admin/health.h"
#include "bench/observer.h"
#include "bench/parts/part.h"
#include "host/config/host_config.h"

namespace tierswap {

class PartService final : public Service {
 public:
  PartService(ServiceContext context, PartOptions options, GuestKind kind);

  // Returns when the part's nodes serve, and its host reaches so many pool nodes.
  Result<> connect(uint32_t pool_nodes);
  Result<> admit_guests();
  // In place of admit_guests(), for VMs that are there already.
  Result<> find_guests();
  void remove_guests();

  Time start() const { return start_; }
  std::string disk_of(const GuestSpec& guest) const;

  Result<std::unique_ptr<Ram>> attach(const GuestSpec& guest, const Contents& contents,
                                      Recorder& recorder) const override;
  Result<> adopt(const GuestSpec& guest, pid_t process) override;
  Result<> prepare_for(RunClock::Stage stage) override;
  ServiceRecord finish() override;

 private:
  Result<> await_start();
  void find_daemon();

  const ServiceContext context_;
  const PartOptions options_;
  const GuestKind kind_;
  const Time start_;

  std::optional<HostConfig> host_;
  pid_t daemon_ = 0;
  std::unique_ptr<Admin> admin_;
  std::unique_ptr<Observer> observer_;
  AdmittedVms admission_;
  std::vector<PlacedVm> vms_found_;  // As the host listed them when it first served.
  Counters measured_;                // While measuring, the totals at its start.
};

}  // namespace tierswap
