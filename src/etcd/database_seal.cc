#include "etcd/database_seal.h"

#include <fmt/core.h>

#include <sstream>

#include "format/checksum.h"

namespace tierswap {

std::string DatabaseSeal::to_text() const {
  const std::string fields =
      fmt::format("{:020} {:020} {:020} {:020}", revision, digest, applied, term);
  return fmt::format("{} {:020}\n", fields, checksum(fields));
}

std::optional<DatabaseSeal> DatabaseSeal::parse(ByteView text) {
  DatabaseSeal seal;
  std::istringstream(Bytes(text)) >> seal.revision >> seal.digest >> seal.applied >> seal.term;
  return seal.to_text() == text ? std::optional(seal) : std::nullopt;
}

}  // namespace tierswap
