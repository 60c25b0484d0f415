// Opens the first part of a raw block device as a node's NVM, for one process alone. It takes a
// device only if tierswap has used it, or all of that part reads as zeros. So it never overwrites
// anything else, whether or not it would recognise it. These calls block.
//
// Where the NVM file would be, a note says how much of the device is in use. So a blank device in
// the place of a used one is not taken for a new disk, and no new file takes the device's place.
#pragma once

#include "io/linux/fixed_file.h"

namespace tierswap {

Result<FoundStorage> open_block_device(const std::filesystem::path& device,
                                       const std::filesystem::path& note, uint64_t size);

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
