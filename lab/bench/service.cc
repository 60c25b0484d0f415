#include "bench/service.h"

#include "replay/disk_ram.h"

namespace tierswap {

Result<std::unique_ptr<Ram>> attach_disk(const std::string& uri, const GuestSpec& guest,
                                         const Contents& contents, Recorder& recorder) {
  const GuestGroup& group = *guest.group;
  auto ram = std::make_unique<DiskRam>(
      DiskRam::Options{uri, group.memory, group.resident, group.quota}, contents, recorder);
  if (const auto connected = ram->connect(); !connected) return fail(connected);
  return ram;
}

}  // namespace tierswap
