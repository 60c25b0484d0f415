#include "format/digest.h"

#include <openssl/evp.h>

#include "base/result.h"

namespace tierswap {

Digester::Digester() : context_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  static const EVP_MD* const sha256 = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  ensure(EVP_DigestInit_ex2(context_.get(), sha256, nullptr) == 1, "OpenSSL has SHA-256");
}

void Digester::add(ByteView part) {
  ensure(EVP_DigestUpdate(context_.get(), part.data(), part.size()) == 1, "a digest takes input");
}

Digest Digester::finish() {
  Digest digest;
  ensure(EVP_DigestFinal_ex(context_.get(), digest.data(), nullptr) == 1, "a digest ends once");
  return digest;
}

Digest digest_of(std::initializer_list<ByteView> parts) {
  Digester digester;
  for (const ByteView part : parts) digester.add(part);
  return digester.finish();
}

}  // namespace tierswap
