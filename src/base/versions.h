// The release, and the versions of what nodes exchange. docs/formats.md says when each is raised,
// and format/formats_test.cc fails if a format changes while its version does not. The version of
// the disk format is in journal/superblock.h, and that of a memory guest's hello in
// attach/protocol.h.
#pragma once

#include <cstdint>

namespace tierswap {

// Shown by `--version`, `status` and the metrics. CHANGELOG.md has a section for each release.
inline constexpr const char* kRelease = "0.5.0";
// The only release whose etcd members do not name it in their answers.
inline constexpr const char* kFirstRelease = "0.1.0";

// Messages between nodes. A node offers every version in this range, and the newest that both ends
// know is used.
inline constexpr uint32_t kProtocolVersion = 9;
inline constexpr uint32_t kOldestProtocolVersion = 6;

// Records in etcd. Each one carries the version that wrote it, and the oldest that may read it.
inline constexpr uint32_t kRegistryVersion = 5;
inline constexpr uint32_t kOldestRegistryReader = 4;

// Ends the error of every call to a node that runs, but shares no protocol with its caller.
inline constexpr const char* kOtherReleaseAdvice = "run releases that share a protocol";

}  // namespace tierswap
