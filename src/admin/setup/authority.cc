#include "admin/setup/authority.h"

#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include "base/address.h"

namespace tierswap {
namespace {

using Key = std::shared_ptr<EVP_PKEY>;
using Certificate = std::shared_ptr<X509>;
using Buffer = std::shared_ptr<BIO>;

constexpr long kSecondsPerYear = 365L * 24 * 3600;

void must(bool worked) { ensure(worked, "OpenSSL can make a certificate"); }

Key new_key() { return {EVP_EC_gen("P-256"), EVP_PKEY_free}; }

// It is valid from a year ago, so that a node with a wrong clock still accepts it.
Certificate new_certificate(const std::string& name, const Key& key) {
  Certificate made(X509_new(), X509_free);
  uint64_t serial = 0;
  random_bytes(sizeof serial).copy(reinterpret_cast<char*>(&serial), sizeof serial);
  must(X509_set_version(made.get(), X509_VERSION_3) &&
       ASN1_INTEGER_set_uint64(X509_get_serialNumber(made.get()), serial) &&
       X509_gmtime_adj(X509_getm_notBefore(made.get()), -kSecondsPerYear) &&
       X509_gmtime_adj(X509_getm_notAfter(made.get()), 10 * kSecondsPerYear) &&
       X509_NAME_add_entry_by_txt(X509_get_subject_name(made.get()), "CN", MBSTRING_UTF8,
                                  reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1,
                                  0) &&
       X509_set_pubkey(made.get(), key.get()));
  return made;
}

void sign(const Certificate& subject, const Certificate& issuer, const Key& issuers_key,
          std::vector<std::pair<int, std::string>> extensions) {
  X509V3_CTX context;
  X509V3_set_ctx(&context, issuer.get(), subject.get(), nullptr, nullptr, 0);
  extensions.emplace_back(NID_subject_key_identifier, "hash");
  extensions.emplace_back(NID_authority_key_identifier, "keyid");
  for (const auto& [kind, value] : extensions) {
    const std::shared_ptr<X509_EXTENSION> extension(
        X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str()), X509_EXTENSION_free);
    must(extension && X509_add_ext(subject.get(), extension.get(), -1));
  }
  must(X509_set_issuer_name(subject.get(), X509_get_subject_name(issuer.get())) &&
       X509_sign(subject.get(), issuers_key.get(), EVP_sha256()));
}

std::string take_text(const Buffer& buffer) {
  std::string text(BIO_ctrl_pending(buffer.get()), 0);
  BIO_read(buffer.get(), text.data(), static_cast<int>(text.size()));
  return text;
}

Credentials to_pem(const Certificate& certificate, const Key& key) {
  const Buffer buffer(BIO_new(BIO_s_mem()), BIO_free);
  Credentials pem;
  must(PEM_write_bio_X509(buffer.get(), certificate.get()));
  pem.certificate = take_text(buffer);
  must(PEM_write_bio_PrivateKey(buffer.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr));
  pem.key = take_text(buffer);
  return pem;
}

Buffer buffer_of(const std::string& text) {
  return {BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free};
}

}  // namespace

Authority Authority::create(const std::string& cluster) {
  Authority made;
  made.key_ = new_key();
  made.certificate_ = new_certificate(cluster, made.key_);
  sign(made.certificate_, made.certificate_, made.key_,
       {{NID_basic_constraints, "critical,CA:TRUE"}, {NID_key_usage, "critical,keyCertSign"}});
  return made;
}

Result<Authority> Authority::load(const Credentials& own) {
  Authority loaded;
  loaded.key_ = {PEM_read_bio_PrivateKey(buffer_of(own.key).get(), nullptr, nullptr, nullptr),
                 EVP_PKEY_free};
  loaded.certificate_ = {
      PEM_read_bio_X509(buffer_of(own.certificate).get(), nullptr, nullptr, nullptr), X509_free};
  if (loaded.key_ && loaded.certificate_) return loaded;
  return fail(Code::invalid, "keys/ca.crt or keys/ca.key is missing or damaged; restore it");
}

Credentials Authority::own() const { return to_pem(certificate_, key_); }

Credentials Authority::certify(const std::string& name,
                               const std::vector<std::string>& hosts) const {
  std::vector<std::pair<int, std::string>> extensions = {
      {NID_basic_constraints, "critical,CA:FALSE"}, {NID_ext_key_usage, "serverAuth,clientAuth"}};
  std::string alt_names;
  for (const std::string& host : hosts) alt_names += (is_ip(host) ? ",IP:" : ",DNS:") + host;
  if (!hosts.empty()) extensions.emplace_back(NID_subject_alt_name, alt_names.substr(1));

  const Key key = new_key();
  const Certificate certificate = new_certificate(name, key);
  sign(certificate, certificate_, key_, extensions);
  return to_pem(certificate, key);
}

Bytes random_bytes(size_t count) {
  Bytes bytes(count, 0);
  ensure(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), static_cast<int>(count)) == 1,
         "the system has randomness");
  return bytes;
}

}  // namespace tierswap
