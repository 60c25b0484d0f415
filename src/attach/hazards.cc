#include "attach/hazards.h"

#include <array>

namespace tierswap::attach {
namespace {

constexpr std::string_view kSwitchedOn;
constexpr const char* kLeavesRamBehind =
    "the next QEMU would get a file that does not hold the RAM. Migrate the guest instead";
constexpr const char* kHasOwnRing =
    "its reads could go to a page that is evicted. Use the driver `file` with aio=io_uring";

struct Row {
  Subject subject;
  std::string_view key;
  std::string_view prefix;  // Of the value, or kSwitchedOn.
  const char* reason;
};

using enum Subject;
constexpr std::array kRows{
    // The last guard fails the sendmsg() that carries the RAM's file.
    Row{device, "driver", "vhost-user", kMapsRam},
    Row{device, "driver", "vfio-user", kMapsRam},
    Row{device, "driver", "x-pci-proxy-dev", kMapsRam},
    Row{netdev, "type", "vhost-user", kMapsRam},
    Row{netdev, "vhost-user", kSwitchedOn, kMapsRam},  // passt.
    Row{blockdev, "driver", "virtio-blk-vhost-user", kMapsRam},
    Row{object, "qom-type", "cryptodev-vhost-user", kMapsRam},
    Row{migration, "mode", "cpr-transfer", kLeavesRamBehind},
    Row{migration, "channel-type", "cpr", kLeavesRamBehind},  // Whatever has set that mode.
    // It fails execvp().
    Row{migration, "mode", "cpr-exec", kLeavesRamBehind},
    // It fails an ioctl.
    Row{device, "driver", "vfio", kPinsRam},
    Row{device, "driver", "vhost-scsi", kPinsRam},
    Row{device, "driver", "vhost-vdpa", kPinsRam},
    Row{device, "driver", "scsi-generic", kPinsRam},
    Row{device, "driver", "scsi-block", kPinsRam},
    Row{device, "driver", "pvrdma", kPinsRam},
    Row{device, "driver", "virtio-gpu-gl", kPinsRam},
    Row{device, "driver", "virtio-vga-gl", kPinsRam},
    Row{device, "driver", "virtio-gpu-rutabaga", kPinsRam},
    Row{device, "driver", "virtio-vga-rutabaga", kPinsRam},
    Row{device, "blob", kSwitchedOn, kPinsRam},
    Row{netdev, "type", "vhost-vdpa", kPinsRam},
    Row{blockdev, "driver", "nvme", kPinsRam},  // And nvme-io_uring.
    Row{blockdev, "driver", "virtio-blk-vfio-pci", kPinsRam},
    Row{blockdev, "driver", "virtio-blk-vhost-vdpa", kPinsRam},
    Row{blockdev, "file", "nvme://", kPinsRam},
    Row{migration, "uri", "rdma", kPinsRam},
    Row{migration, "transport", "rdma", kPinsRam},
    // It fails io_uring_setup(), which libblkio calls without liburing.
    Row{blockdev, "driver", "io_uring", kHasOwnRing},
};

bool is_on(std::string_view value) {
  return value == "on" || value == "yes" || value == "true" || value == "y";
}

}  // namespace

std::optional<Hazard> find_hazard(Subject subject, std::string_view key, std::string_view value) {
  key.remove_prefix(key.rfind('.') + 1);
  for (const Row& row : kRows) {
    if (row.subject != subject || row.key != key) continue;
    if (row.prefix == kSwitchedOn) {
      if (is_on(value)) return Hazard{std::string(key) + "=on", row.reason};
    } else if (value.starts_with(row.prefix)) {
      return Hazard{std::string(row.prefix), row.reason};
    }
  }
  return std::nullopt;
}

}  // namespace tierswap::attach
