// The drive or folder that `tierswap setup` is given, and how the host's unit gets to it.
//
// That unit needs a mount at the host's data folder. With a folder, the data lies in its subfolder
// `host`, which is bind-mounted there. With a drive, the data folder is bind-mounted on itself. A
// mount that the operator has made there already is used as it is. These calls block.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "host/config/host_config.h"

namespace tierswap {

class StandaloneStorage {
 public:
  // `data` is the host's data folder. Fails unless `given` is a block device or a folder.
  static Result<StandaloneStorage> find(const std::filesystem::path& given,
                                        const std::filesystem::path& data);

  // Empty for a folder. Otherwise a name that lasts through reboots, if the drive has one.
  const std::filesystem::path& drive() const { return drive_; }

  // Whether the host, which has been set up, has its pages here.
  bool is_used_by(const HostConfig& host) const;
  Result<> check_is_there() const;
  // The mount that the host's data lies on, if a boot may not bring that back. Otherwise empty.
  std::filesystem::path mount_missing_from_fstab() const;

  // Fails if anything is stored here, or a host could not use it. Returns the size of the host's
  // NVM: `wanted`, or a default if that is zero. It reads the whole of a drive, and writes to none.
  Result<uint64_t> check_unused(uint64_t wanted) const;

  // Makes the folders, and writes the mount's unit if one is needed. It can be repeated.
  Result<> prepare_mount() const;

 private:
  StandaloneStorage(std::filesystem::path drive, std::filesystem::path source,
                    std::filesystem::path data)
      : drive_(std::move(drive)), source_(std::move(source)), data_(std::move(data)) {}

  std::string source_in_unit() const;
  std::string mount_unit() const;
  bool is_in_mount_unit() const;
  Result<> check_mount_is_free() const;
  Result<uint64_t> check_drive(uint64_t wanted) const;
  Result<uint64_t> check_folder(uint64_t wanted) const;

  std::filesystem::path drive_;
  std::filesystem::path source_;  // The folder that is mounted at `data_`.
  std::filesystem::path data_;
};

// Fails if the folder exists and holds anything.
Result<> check_is_empty(const std::filesystem::path& folder);

}  // namespace tierswap
