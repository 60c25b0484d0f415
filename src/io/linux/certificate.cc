#include "io/linux/certificate.h"

#include <openssl/err.h>
#include <openssl/pem.h>

#include <array>
#include <fstream>
#include <sstream>

namespace tierswap {
namespace {

namespace fs = std::filesystem;

std::shared_ptr<BIO> buffer_of(const std::string& text) {
  return {BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free};
}

// An error that stayed in OpenSSL's queue would be taken for that of the thread's next TLS call.
bool worked(bool outcome) {
  if (!outcome) ERR_clear_error();
  return outcome;
}

uint64_t number_in(const ASN1_INTEGER* integer) {
  uint64_t number = 0;
  return worked(ASN1_INTEGER_get_uint64(&number, integer) == 1) ? number : 0;
}

std::chrono::sys_seconds time_in(const ASN1_TIME* time) {
  std::tm parts{};
  worked(ASN1_TIME_to_tm(time, &parts) == 1);
  return std::chrono::sys_seconds(std::chrono::seconds(::timegm(&parts)));
}

bool is_written_as(const std::string& pem, auto read, auto write, auto release) {
  auto* parsed = read(buffer_of(pem).get(), nullptr, nullptr, nullptr);
  const std::shared_ptr<BIO> written(BIO_new(BIO_s_mem()), BIO_free);
  const bool is_written = worked(parsed != nullptr && write(written.get(), parsed) == 1);
  release(parsed);
  char* text = nullptr;
  const size_t size = BIO_get_mem_data(written.get(), &text);
  return is_written && pem == std::string_view(text, size);
}

}  // namespace

bool is_one_certificate(const std::string& pem) {
  return is_written_as(pem, PEM_read_bio_X509, PEM_write_bio_X509, X509_free);
}

bool is_one_revocation_list(const std::string& pem) {
  return is_written_as(pem, PEM_read_bio_X509_CRL, PEM_write_bio_X509_CRL, X509_CRL_free);
}

Result<Certificate> Certificate::parse(const std::string& pem) {
  const std::shared_ptr<X509> parsed(
      PEM_read_bio_X509(buffer_of(pem).get(), nullptr, nullptr, nullptr), X509_free);
  if (!worked(parsed != nullptr)) return fail(Code::invalid, "it is not a certificate");
  return Certificate(parsed.get());
}

Result<Certificate> Certificate::read(const fs::path& file) {
  Result<Certificate> parsed = parse(read_file(file));
  if (parsed) return parsed;
  return fail(Code::invalid, file.string() + " is not a readable PEM file with a certificate");
}

Certificate::Certificate(X509* shared) : x509_(shared, X509_free) {
  ensure(shared != nullptr && X509_up_ref(shared) == 1, "there is a certificate");
}

uint64_t Certificate::serial() const { return number_in(X509_get0_serialNumber(native())); }

Result<std::string> Certificate::name() const {
  std::array<char, 256> name{};
  const int size = X509_NAME_get_text_by_NID(X509_get_subject_name(native()), NID_commonName,
                                             name.data(), name.size());
  if (size <= 0) return fail(Code::invalid, "its certificate has no common name; issue a new one");
  return std::string(name.data(), size);
}

std::chrono::sys_seconds Certificate::start() const {
  return time_in(X509_get0_notBefore(native()));
}

std::chrono::sys_seconds Certificate::expiry() const {
  return time_in(X509_get0_notAfter(native()));
}

bool Certificate::is_signed_by(const Certificate& authority) const {
  return worked(X509_verify(native(), X509_get0_pubkey(authority.native())) == 1);
}

bool Certificate::has_key_of(const Certificate& other) const {
  return worked(EVP_PKEY_eq(X509_get0_pubkey(native()), X509_get0_pubkey(other.native())) == 1);
}

// The list's dates are ignored. One that expired would cut off every node of a cluster whose
// operator had merely had nothing to revoke.
Result<Revocations> Certificate::parse_revocations(const std::string& pem) const {
  const std::shared_ptr<X509_CRL> list(
      PEM_read_bio_X509_CRL(buffer_of(pem).get(), nullptr, nullptr, nullptr), X509_CRL_free);
  if (!worked(list && X509_CRL_verify(list.get(), X509_get0_pubkey(native())) == 1))
    return fail(Code::invalid, "is not a revocation list of the cluster's authority");
  Revocations serials;
  const auto* entries = X509_CRL_get_REVOKED(list.get());
  for (int i = 0; i < sk_X509_REVOKED_num(entries); ++i)
    serials.insert(number_in(X509_REVOKED_get0_serialNumber(sk_X509_REVOKED_value(entries, i))));
  return serials;
}

fs::path revocation_file(fs::path authority_file) {
  return authority_file.replace_extension("crl");
}

Result<Revocations> read_revocations(const fs::path& authority_file) {
  const fs::path file = revocation_file(authority_file);
  if (std::error_code error; !fs::exists(file, error) && !error) return {};
  const Result<Certificate> authority = Certificate::read(authority_file);
  if (!authority) return fail(authority);
  Result<Revocations> serials = authority->parse_revocations(read_file(file));
  if (serials) return serials;
  return fail(Code::invalid, file.string() + " " + serials.error().message + "; restore it");
}

std::string read_file(const fs::path& file) {
  std::ostringstream text;
  text << std::ifstream(file).rdbuf();
  return std::move(text).str();
}

}  // namespace tierswap
