// An OpenSSL context for AES-256-GCM. A context cannot be shared, so each thread keeps its own, and
// uses it for one key after another.
#pragma once

#include <openssl/evp.h>

#include <array>
#include <memory>

#include "base/result.h"

namespace tierswap {

class GcmContext {
 public:
  using Key = std::array<unsigned char, 32>;

  GcmContext() {
    ensure(EVP_CipherInit_ex(context_.get(), EVP_aes_256_gcm(), nullptr, key_.data(), nullptr, 1),
           "OpenSSL has AES-GCM");
  }

  // Expands the key only if it differs from the last one.
  EVP_CIPHER_CTX* keyed_with(const Key& key) {
    if (CRYPTO_memcmp(key.data(), key_.data(), key.size()) != 0) {
      key_ = key;
      ensure(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, key.data(), nullptr, 1) == 1,
             "AES takes any key");
    }
    return context_.get();
  }

 private:
  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context_{EVP_CIPHER_CTX_new(),
                                                                      EVP_CIPHER_CTX_free};
  Key key_{};
};

}  // namespace tierswap
