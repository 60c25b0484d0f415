#include "format/record.h"

#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <algorithm>

#include "format/gcm_context.h"
#include "format/plain.h"

namespace tierswap {
namespace {

const unsigned char* raw(ByteView bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

using Key = RecordCipher::Key;

Key derive(ByteView host_secret, ByteView purpose) {
  Key key{};
  ensure(HMAC(EVP_sha256(), host_secret.data(), static_cast<int>(host_secret.size()), raw(purpose),
              purpose.size(), key.data(), nullptr) != nullptr,
         "OpenSSL has HMAC-SHA256");
  return key;
}

}  // namespace

Bytes secret_check_value(ByteView host_secret) {
  return Bytes(view_of(derive(host_secret, "tierswap secret check")));
}

Bytes manifest_tag(ByteView host_secret, ByteView bytes) {
  return Bytes(view_of(derive(host_secret, "tierswap manifest " + Bytes(bytes))));
}

Bytes ledger_tag(ByteView host_secret, ByteView bytes) {
  return Bytes(view_of(derive(host_secret, "tierswap ledger " + Bytes(bytes))));
}

SlotKey slot_key_of(ByteView host_secret) { return derive(host_secret, "tierswap slot key"); }

RecordCipher::RecordCipher(ByteView host_secret, VmId vm)
    : vm_(vm), key_(derive(host_secret, "tierswap page key " + Bytes(view_of(vm)))) {}

RecordCipher::~RecordCipher() { OPENSSL_cleanse(key_.data(), key_.size()); }

uint64_t RecordCipher::sign_guest(uint64_t guest) const {
  return load<uint64_t>(view_of(derive(view_of(key_), "tierswap guest " + Bytes(view_of(guest)))));
}

Bytes RecordCipher::seal(PageNo page, Version version, uint32_t salt, const PackedPage& contents,
                         uint32_t guest) const {
  Bytes record(record_bytes(contents.bytes.size()), '\0');
  seal_into(record, page, version, salt, contents.bytes, guest);
  return record;
}

void RecordCipher::seal_into(std::span<char> record, PageNo page, Version version, uint32_t salt,
                             ByteView packed, uint32_t guest) const {
  ensure(record.size() == record_bytes(packed.size()), "a record fills its place");
  RecordHeader header{.packed_bytes = static_cast<uint32_t>(packed.size()),
                      .page = page,
                      .vm = vm_,
                      .version = version,
                      .salt = salt << 2 | std::to_underlying(PackedPage::form_of(packed)),
                      .guest = guest};
  ensure(crypt(header, packed, &record[sizeof(header)], true), "encryption succeeds");
  std::ranges::copy(view_of(header), record.begin());
  std::ranges::fill(record.subspan(sizeof(header) + packed.size()), '\0');
}

std::optional<PackedPage> RecordCipher::open(PageNo page, Version version, ByteView record) const {
  if (record.size() < sizeof(RecordHeader)) return {};
  auto header = load<RecordHeader>(record);
  if (header.vm != vm_ || header.page != page || header.version != version) return {};
  const ByteView sealed = record.substr(sizeof(header), header.packed_bytes);
  PackedPage contents{Bytes(sealed.size(), '\0')};
  if (!crypt(header, sealed, contents.bytes.data(), false)) return {};
  return contents;
}

bool RecordCipher::crypt(RecordHeader& header, ByteView in, char* out, bool encrypt) const {
  thread_local GcmContext context;
  EVP_CIPHER_CTX* cipher = context.keyed_with(key_);
  const unsigned char* covered = raw(view_of(header));
  auto* output = reinterpret_cast<unsigned char*>(out);
  const auto move_tag = [&](int direction) {
    return EVP_CIPHER_CTX_ctrl(cipher, direction, sizeof(header.tag), header.tag.data()) > 0;
  };
  int length = 0;
  return EVP_CipherInit_ex(cipher, nullptr, nullptr, nullptr,
                           covered + offsetof(RecordHeader, version), encrypt) &&
         EVP_CipherUpdate(cipher, nullptr, &length, covered, offsetof(RecordHeader, tag)) &&
         EVP_CipherUpdate(cipher, output, &length, raw(in), static_cast<int>(in.size())) &&
         (encrypt || move_tag(EVP_CTRL_GCM_SET_TAG)) &&
         EVP_CipherFinal_ex(cipher, output, &length) > 0 &&
         (!encrypt || move_tag(EVP_CTRL_GCM_GET_TAG));
}

}  // namespace tierswap
