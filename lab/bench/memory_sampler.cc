#include "bench/memory_sampler.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <fstream>

namespace tierswap {

namespace fs = std::filesystem;

void MemorySampler::add(const GuestSpec& guest, pid_t process) {
  guests_.push_back(
      {.host = guest.host, .entitled_bytes = guest.group->resident, .process = process});
}

void MemorySampler::Guest::find_memfd() {
  std::error_code error;
  for (fs::directory_iterator fd(fmt::format("/proc/{}/fd", process), error), end; fd != end;
       fd.increment(error)) {
    struct stat file{};
    if (fs::read_symlink(*fd, error).string().starts_with("/memfd:tierswap-guest") &&
        stat(fd->path().c_str(), &file) == 0) {
      memfd = *fd;
      inode = file.st_ino;
      return;
    }
  }
}

// The file is not kept open, because that would keep its pages after the guest has exited.
uint64_t MemorySampler::Guest::held_bytes() {
  if (memfd.empty()) find_memfd();
  struct stat file{};
  if (stat(memfd.c_str(), &file) != 0 || file.st_ino != inode) return 0;
  return file.st_blocks * kSectorSize;
}

MemorySampler::Sample MemorySampler::sample(const std::function<bool()>& is_over) {
  std::vector<uint64_t> least(guests_.size(), UINT64_MAX);
  const auto read_all = [&] {
    for (size_t i = 0; i < least.size(); ++i)
      least[i] = std::min(least[i], guests_[i].held_bytes());
  };
  read_all();
  for (bool over = false; !over; read_all()) over = is_over();

  Sample hosts;
  for (size_t i = 0; i < least.size(); ++i) {
    const Guest& guest = guests_[i];
    if (!guest.memfd.empty()) hosts[guest.host].guests.push_back({guest.entitled_bytes, least[i]});
  }
  return hosts;
}

uint64_t peak_rss_of(pid_t process) {
  constexpr std::string_view kField = "VmHWM:";
  std::ifstream status(fmt::format("/proc/{}/status", process));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(kField)) return std::stoull(line.substr(kField.size())) * kKiB;
  }
  return 0;
}

}  // namespace tierswap
