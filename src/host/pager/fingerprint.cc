#include "host/pager/fingerprint.h"

#include <bit>

#include "format/gcm_context.h"

namespace tierswap {

Fingerprint Fingerprinter::of(ByteView page) const {
  // Repeating a nonce gives the key away only to someone who sees the tags.
  static constexpr std::array<uint8_t, 12> kNonce{};
  thread_local GcmContext gcm;
  EVP_CIPHER_CTX* context = gcm.keyed_with(std::bit_cast<GcmContext::Key>(key_));
  Fingerprint tag;
  int length = 0;
  ensure(EVP_EncryptInit_ex(context, nullptr, nullptr, nullptr, kNonce.data()) == 1 &&
             EVP_EncryptUpdate(context, nullptr, &length,
                               reinterpret_cast<const uint8_t*>(page.data()),
                               static_cast<int>(page.size())) == 1 &&
             EVP_EncryptFinal_ex(context, tag.data(), &length) == 1 &&
             EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_GET_TAG, sizeof(tag), tag.data()) == 1,
         "GMAC takes any page");
  return tag;
}

}  // namespace tierswap
