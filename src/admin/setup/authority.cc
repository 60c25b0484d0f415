#include "admin/setup/authority.h"

#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include "base/address.h"

namespace tierswap {
namespace {

using Key = std::shared_ptr<EVP_PKEY>;
using Draft = std::shared_ptr<X509>;
using Buffer = std::shared_ptr<BIO>;

constexpr long kSecondsPerYear = 365L * 24 * 3600;

void must(bool worked) { ensure(worked, "OpenSSL can make a certificate"); }

Key new_key() { return {EVP_EC_gen("P-256"), EVP_PKEY_free}; }

uint64_t new_serial() {
  uint64_t serial = 0;
  random_bytes(sizeof serial).copy(reinterpret_cast<char*>(&serial), sizeof serial);
  return serial;
}

// It is valid from a year ago, so that a node with a wrong clock still accepts it.
Draft new_certificate(const std::string& name, EVP_PKEY* key, std::chrono::seconds lifetime,
                      uint64_t serial) {
  Draft made(X509_new(), X509_free);
  must(X509_set_version(made.get(), X509_VERSION_3) &&
       ASN1_INTEGER_set_uint64(X509_get_serialNumber(made.get()), serial) &&
       X509_gmtime_adj(X509_getm_notBefore(made.get()), -kSecondsPerYear) &&
       X509_gmtime_adj(X509_getm_notAfter(made.get()), lifetime.count()) &&
       X509_NAME_add_entry_by_txt(X509_get_subject_name(made.get()), "CN", MBSTRING_UTF8,
                                  reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1,
                                  0) &&
       X509_set_pubkey(made.get(), key));
  return made;
}

void sign(const Draft& subject, const Draft& issuer, const Key& issuers_key,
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

std::string to_pem(const Draft& certificate) {
  const Buffer buffer(BIO_new(BIO_s_mem()), BIO_free);
  must(PEM_write_bio_X509(buffer.get(), certificate.get()));
  return take_text(buffer);
}

std::string to_pem(const Key& key) {
  const Buffer buffer(BIO_new(BIO_s_mem()), BIO_free);
  must(PEM_write_bio_PrivateKey(buffer.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr));
  return take_text(buffer);
}

Draft self_signed(const std::string& cluster, const Key& key) {
  Draft made = new_certificate(cluster, key.get(), kCertificateLifetime, new_serial());
  sign(made, made, key,
       {{NID_basic_constraints, "critical,CA:TRUE"},
        {NID_key_usage, "critical,keyCertSign,cRLSign"}});
  return made;
}

Buffer buffer_of(const std::string& text) {
  return {BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free};
}

}  // namespace

Authority Authority::create(const std::string& cluster) {
  Authority made;
  made.key_ = new_key();
  made.certificate_ = self_signed(cluster, made.key_);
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

Credentials Authority::own() const { return {to_pem(certificate_), to_pem(key_)}; }

void Authority::renew_own() { certificate_ = self_signed(certificate().name().value_or(""), key_); }

Credentials Authority::certify(const std::string& name,
                               const std::vector<std::string>& hosts) const {
  const Key key = new_key();
  return {issue(name, key.get(), hosts, kCertificateLifetime, new_serial()), to_pem(key)};
}

std::string Authority::renew(const Certificate& earlier, const std::vector<std::string>& hosts,
                             std::chrono::days lifetime) const {
  return issue(earlier.name().value_or(""), X509_get0_pubkey(earlier.native()), hosts, lifetime,
               earlier.serial());
}

std::string Authority::issue(const std::string& name, EVP_PKEY* key,
                             const std::vector<std::string>& hosts, std::chrono::days lifetime,
                             uint64_t serial) const {
  std::vector<std::pair<int, std::string>> extensions = {
      {NID_basic_constraints, "critical,CA:FALSE"}, {NID_ext_key_usage, "serverAuth,clientAuth"}};
  std::string alt_names;
  for (const std::string& host : hosts) alt_names += (is_ip(host) ? ",IP:" : ",DNS:") + host;
  if (!hosts.empty()) extensions.emplace_back(NID_subject_alt_name, alt_names.substr(1));

  const Draft certificate = new_certificate(name, key, lifetime, serial);
  sign(certificate, certificate_, key_, extensions);
  return to_pem(certificate);
}

std::string Authority::revocation_list(const Revocations& serials) const {
  const std::shared_ptr<X509_CRL> list(X509_CRL_new(), X509_CRL_free);
  const std::shared_ptr<ASN1_TIME> now(X509_gmtime_adj(nullptr, 0), ASN1_TIME_free);
  const std::shared_ptr<ASN1_INTEGER> number(ASN1_INTEGER_new(), ASN1_INTEGER_free);
  for (const uint64_t serial : serials) {
    X509_REVOKED* entry = X509_REVOKED_new();
    must(ASN1_INTEGER_set_uint64(number.get(), serial) &&
         X509_REVOKED_set_serialNumber(entry, number.get()) &&
         X509_REVOKED_set_revocationDate(entry, now.get()) &&
         X509_CRL_add0_revoked(list.get(), entry));
  }
  const Buffer buffer(BIO_new(BIO_s_mem()), BIO_free);
  must(X509_CRL_set_version(list.get(), X509_CRL_VERSION_2) &&
       X509_CRL_set_issuer_name(list.get(), X509_get_subject_name(certificate_.get())) &&
       X509_CRL_set1_lastUpdate(list.get(), now.get()) &&
       X509_CRL_set1_nextUpdate(list.get(), X509_get0_notAfter(certificate_.get())) &&
       X509_CRL_sign(list.get(), key_.get(), EVP_sha256()) &&
       PEM_write_bio_X509_CRL(buffer.get(), list.get()));
  return take_text(buffer);
}

std::vector<std::string> hosts_in(const Certificate& certificate) {
  const std::shared_ptr<GENERAL_NAMES> names(
      static_cast<GENERAL_NAMES*>(
          X509_get_ext_d2i(certificate.native(), NID_subject_alt_name, nullptr, nullptr)),
      GENERAL_NAMES_free);
  std::vector<std::string> hosts;
  for (int i = 0; i < sk_GENERAL_NAME_num(names.get()); ++i) {
    const Buffer buffer(BIO_new(BIO_s_mem()), BIO_free);
    GENERAL_NAME_print(buffer.get(), sk_GENERAL_NAME_value(names.get(), i));
    const std::string text = take_text(buffer);  // Such as "DNS:name" or "IP Address:10.0.0.1".
    hosts.push_back(text.substr(text.find(':') + 1));
  }
  return hosts;
}

Bytes random_bytes(size_t count) {
  Bytes bytes(count, 0);
  ensure(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), static_cast<int>(count)) == 1,
         "the system has randomness");
  return bytes;
}

}  // namespace tierswap
