// A sparse run of bytes. Copies share their blocks until one of them writes.
#pragma once

#include <array>
#include <map>
#include <memory>

#include "base/units.h"

namespace tierswap::sim {

class Image {
 public:
  Bytes read(uint64_t offset, uint64_t length) const;
  void write(uint64_t offset, ByteView data);

  bool is_new =
      true;  // See Nvm::is_new(). It goes wherever the image goes, as a data folder would.

 private:
  static constexpr uint64_t kBlockBytes = 4 * kKiB;
  using Block = std::array<char, kBlockBytes>;

  std::map<uint64_t, std::shared_ptr<Block>> blocks_;  // By offset.
};

}  // namespace tierswap::sim
