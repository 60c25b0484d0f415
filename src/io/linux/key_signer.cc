#include "io/linux/key_signer.h"

#include <openssl/err.h>
#include <openssl/x509.h>

#include <map>
#include <mutex>

#include "io/linux/tls_context.h"
#include "io/linux/tuning.h"

namespace tierswap {
namespace {

// A signature is the length of the certificate in two bytes, the certificate in DER, and what the
// key has made of the statement.
constexpr size_t kLengthBytes = 2;

using DigestContext = std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)>;

const unsigned char* start_of(ByteView bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

// What TLS signs with the same key starts with 64 spaces, so neither can pass for the other.
Bytes signed_form(ByteView statement) { return "tierswap statement: " + Bytes(statement); }

Bytes with_length(const X509* certificate) {
  const int size = i2d_X509(certificate, nullptr);
  Bytes encoded(kLengthBytes + size, '\0');
  encoded[0] = static_cast<char>(size);
  encoded[1] = static_cast<char>(size >> 8);
  auto* at = reinterpret_cast<unsigned char*>(&encoded[kLengthBytes]);
  i2d_X509(certificate, &at);
  return encoded;
}

class KeySigner final : public Signer {
 public:
  KeySigner(std::shared_ptr<TlsKeys> keys, Certificate authority)
      : keys_(std::move(keys)), authority_(std::move(authority)) {}

  KeyId key() override {
    const Identity own = identity();
    return KeyId{Certificate(SSL_CTX_get0_certificate(own.context.get())).serial()};
  }

  Bytes sign(ByteView statement) override {
    const auto [own, certificate] = identity();
    EVP_PKEY* key = SSL_CTX_get0_privatekey(own.get());
    const Bytes text = signed_form(statement);
    const DigestContext context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
    size_t size = EVP_PKEY_get_size(key);
    Bytes made(size, '\0');
    ensure(EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, key) == 1 &&
               EVP_DigestSign(context.get(), reinterpret_cast<unsigned char*>(made.data()), &size,
                              start_of(text), text.size()) == 1,
           "a key that TLS accepts can sign");
    return certificate + made.substr(0, size);
  }

  bool verify(const std::string& name, ByteView statement, ByteView signature) override {
    if (signature.size() < kLengthBytes || signature.size() > kMaxSignatureBytes) return false;
    const size_t length = start_of(signature)[0] | start_of(signature)[1] << 8;
    if (length > signature.size() - kLengthBytes) return false;
    const std::optional<Certificate> certificate =
        certified(signature.substr(kLengthBytes, length));
    const ByteView made = signature.substr(kLengthBytes + length);
    const Bytes text = signed_form(statement);
    const DigestContext context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
    const bool is_right = certificate && certificate->name() == name &&
                          EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr,
                                               X509_get0_pubkey(certificate->native())) == 1 &&
                          EVP_DigestVerify(context.get(), start_of(made), made.size(),
                                           start_of(text), text.size()) == 1;
    ERR_clear_error();  // It would be taken for that of the thread's next TLS call.
    return is_right;
  }

 private:
  struct Identity {
    std::shared_ptr<SSL_CTX> context;  // Another thread may meanwhile load a new key.
    Bytes certificate;                 // As a signature begins.
  };

  Identity identity() {
    const std::scoped_lock lock(mutex_);
    SSL_CTX* latest = keys_->recent_context().native_handle();
    if (latest != own_.context.get()) {
      SSL_CTX_up_ref(latest);
      own_ = {{latest, SSL_CTX_free}, with_length(SSL_CTX_get0_certificate(latest))};
    }
    return own_;
  }

  // Empty unless the authority has issued it.
  std::optional<Certificate> certified(ByteView encoded) {
    const std::scoped_lock lock(mutex_);
    if (const auto known = known_.find(encoded); known != known_.end()) return known->second;
    const unsigned char* at = start_of(encoded);
    const std::shared_ptr<X509> parsed(d2i_X509(nullptr, &at, std::ssize(encoded)), X509_free);
    if (!parsed || at != start_of(encoded) + encoded.size()) return {};
    const Certificate certificate(parsed.get());
    if (!certificate.is_signed_by(authority_)) return {};
    if (known_.size() == tuning::kMaxKnownCertificates) known_.clear();
    return known_.emplace(encoded, certificate).first->second;
  }

  std::mutex mutex_;  // Guards the rest.
  std::shared_ptr<TlsKeys> keys_;
  Identity own_;
  Certificate authority_;  // Only its key is used, which a renewal keeps.
  std::map<Bytes, Certificate, std::less<>> known_;
};

}  // namespace

Result<std::unique_ptr<Signer>> make_key_signer(const TlsFiles& files) {
  auto keys = TlsKeys::load(files, make_tls_context);
  if (!keys) return fail(keys);
  Result<Certificate> authority = Certificate::read(files.ca);
  if (!authority) return fail(authority);
  return std::make_unique<KeySigner>(std::move(*keys), std::move(*authority));
}

}  // namespace tierswap
