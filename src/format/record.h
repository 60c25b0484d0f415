// A stored page: a header, then the packed contents under AES-256-GCM. The same bytes serve in the
// local log and in the pool, so a move copies them and never sees plaintext.
#pragma once

#include <array>
#include <memory>
#include <optional>

#include "base/ids.h"
#include "format/packed_page.h"

namespace tierswap {

struct RecordHeader {
  uint32_t packed_bytes;  // Never zero, which marks padding.
  PageNo page;
  VmId vm;
  Version version;  // With the salt, the nonce.
  uint32_t salt;
  uint32_t guest;  // The low half of the id of the memory guest that wrote it, or zero.
  std::array<unsigned char, 16> tag;  // Covers all of the above too.
};

inline constexpr uint32_t kRecordAlignment = 16;
constexpr uint32_t record_bytes(uint32_t packed_bytes) {
  return round_up(sizeof(RecordHeader) + packed_bytes, kRecordAlignment);
}
inline constexpr uint32_t kMaxRecordBytes = record_bytes(kPageSize);

// Identifies a secret, and reveals neither the secret nor any key derived from it.
Bytes secret_check_value(ByteView host_secret);
// Authenticates the bytes of a manifest; see format/manifest.h.
Bytes manifest_tag(ByteView host_secret, ByteView bytes);
Bytes ledger_tag(ByteView host_secret, ByteView bytes);  // Likewise, for its head and its root.
// Authenticates the slots of a host's segments; see format/segment.h.
using SlotKey = std::array<unsigned char, 32>;
SlotKey slot_key_of(ByteView host_secret);

// Seals and opens one VM's records. Any thread may call it.
class RecordCipher {
 public:
  using Key = std::array<unsigned char, 32>;

  RecordCipher(ByteView host_secret, VmId vm);
  RecordCipher(const RecordCipher&) = default;
  ~RecordCipher();

  // Each version must stand for one page's contents only. They may be packed in any form, so the
  // form is part of the nonce. The salt is random, as a second line of defence.
  Bytes seal(PageNo page, Version version, uint32_t salt, const PackedPage& contents,
             uint32_t guest = 0) const;
  // The same, into memory that has the record's size.
  void seal_into(std::span<char> record, PageNo page, Version version, uint32_t salt,
                 ByteView packed, uint32_t guest) const;
  // Empty unless the record is exactly this version of this page.
  std::optional<PackedPage> open(PageNo page, Version version, ByteView record) const;
  // Shows that this VM's host has issued the id to a memory guest.
  uint64_t sign_guest(uint64_t guest) const;

 private:
  bool crypt(RecordHeader& header, ByteView in, char* out, bool encrypt) const;

  VmId vm_;
  Key key_;
};

}  // namespace tierswap
