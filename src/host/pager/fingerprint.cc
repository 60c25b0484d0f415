#include "host/pager/fingerprint.h"

#include <openssl/evp.h>

#include "base/result.h"

namespace tierswap {

Fingerprinter::Fingerprinter(Key key) : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  ensure(EVP_EncryptInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr,
                            reinterpret_cast<const uint8_t*>(key.data()), nullptr) == 1,
         "OpenSSL has AES-GCM");
}

Fingerprint Fingerprinter::of(ByteView page) {
  // Repeating a nonce gives the key away only to someone who sees the tags.
  static constexpr std::array<uint8_t, 12> kNonce{};
  EVP_CIPHER_CTX* context = context_.get();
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
