// Opens the first part of a raw block device as a node's NVM, for one process alone. It takes a
// device only if tierswap has used it, or all of that part reads as zeros and no guest has it. So
// it never overwrites anything else, whether or not it would recognise it. These calls block.
//
// Where the NVM file would be, a note says how much of the device is in use. So a blank device in
// the place of a used one is not taken for a new disk, and no new file takes the device's place.
#pragma once

#include "io/linux/fixed_file.h"

namespace tierswap {

Result<FoundStorage> open_block_device(const std::filesystem::path& device,
                                       const std::filesystem::path& note, uint64_t size);

// A device that a new node is to use. It is held for reading, and for this process alone.
class UnusedDevice {
 public:
  // Fails if it is in use, or cannot be written.
  static Result<UnusedDevice> claim(const std::filesystem::path& path);

  uint64_t size() const { return size_; }
  // Reads all of it, and fails unless it has only zeros and no other user. Another node's data is
  // no exception.
  Result<> check_blank() const;

 private:
  UnusedDevice(Fd device, std::filesystem::path path, uint64_t size)
      : device_(std::move(device)), path_(std::move(path)), size_(size) {}

  Fd device_;
  std::filesystem::path path_;
  uint64_t size_;
};

// Whether a file system, an array, a volume or a daemon has the device.
bool is_claimed(const std::filesystem::path& device);
// As take_over_file(). `device` itself then holds the claim, so that its writes keep that alive.
Result<> take_over_block_device(const Fd& device, const std::filesystem::path& path);

// Zeroes the part that is added, and then notes the new size.
Result<> extend_block_device(const Fd& device, const std::filesystem::path& note, uint64_t from,
                             uint64_t size);
// Call it after the first write to a new device.
Result<> write_device_note(const std::filesystem::path& note, uint64_t size);
// Zero unless the file is such a note.
uint64_t size_in_device_note(const std::filesystem::path& note);

}  // namespace tierswap
