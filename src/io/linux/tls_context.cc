#include "io/linux/tls_context.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <array>
#include <boost/asio/ssl/error.hpp>
#include <charconv>

#include "base/versions.h"

namespace tierswap {
namespace {

namespace ssl = boost::asio::ssl;

// As ALPN lists them, the preferred one first: a length, then a name.
using Protocols = std::vector<unsigned char>;

constexpr std::string_view kProtocolPrefix = "tierswap/";

Protocols with(Protocols list, std::string_view name) {
  list.push_back(name.size());
  list.insert(list.end(), name.begin(), name.end());
  return list;
}

Protocols& protocols() {
  static Protocols list = [] {
    Protocols names;
    for (uint32_t version = kProtocolVersion; version >= kOldestProtocolVersion; --version)
      names = with(std::move(names), fmt::format("{}{}", kProtocolPrefix, version));
    return names;
  }();
  return list;
}

std::string no_shared_protocol() {
  return fmt::format("it does not speak tierswap/{} to tierswap/{}; {}", kOldestProtocolVersion,
                     kProtocolVersion, kOtherReleaseAdvice);
}

// `list` is the protocols that this end speaks.
int choose_protocol(SSL* /*session*/, const unsigned char** chosen, unsigned char* chosen_size,
                    const unsigned char* offered, unsigned offered_size, void* list) {
  const auto& own = *static_cast<const Protocols*>(list);
  const int outcome = SSL_select_next_proto(const_cast<unsigned char**>(chosen), chosen_size,
                                            own.data(), own.size(), offered, offered_size);
  return outcome == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_ALERT_FATAL;
}

std::unexpected<Error> unusable(std::string_view what, const std::filesystem::path& path) {
  ERR_clear_error();
  return fail(Code::invalid,
              fmt::format("{} is not a readable PEM file with {}", path.native(), what));
}

}  // namespace

Result<std::string> certified_peer(const SSL* session, TlsKeys& keys) {
  if (keys.has_revoked_peer(session)) return fail(Code::invalid, kWasRevoked);
  return Certificate(SSL_get0_peer_certificate(session)).name();
}

Result<ssl::context> make_tls_context(const TlsFiles& files) {
  ssl::context context(ssl::context::tlsv13);
  SSL_CTX* native = context.native_handle();
  if (SSL_CTX_load_verify_file(native, files.ca.c_str()) != 1) {
    return unusable("the cluster's authority", files.ca);
  }
  if (SSL_CTX_use_certificate_chain_file(native, files.certificate.c_str()) != 1) {
    return unusable("a certificate", files.certificate);
  }
  if (SSL_CTX_use_PrivateKey_file(native, files.key.c_str(), SSL_FILETYPE_PEM) != 1) {
    return unusable("the key of " + files.certificate.native(), files.key);
  }
  context.set_verify_mode(ssl::verify_peer | ssl::verify_fail_if_no_peer_cert);
  SSL_CTX_set_ciphersuites(native, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_num_tickets(native, 0);
  SSL_CTX_set_alpn_protos(native, protocols().data(), protocols().size());
  SSL_CTX_set_alpn_select_cb(native, choose_protocol, &protocols());
  return context;
}

void allow_http(SSL_CTX* context) {
  static Protocols list = with(protocols(), "http/1.1");
  SSL_CTX_set_alpn_select_cb(context, choose_protocol, &list);
}

uint32_t agreed_protocol(const SSL* session) {
  const unsigned char* protocol = nullptr;
  unsigned protocol_size = 0;
  SSL_get0_alpn_selected(session, &protocol, &protocol_size);
  const std::string_view name(reinterpret_cast<const char*>(protocol), protocol_size);
  uint32_t version = 0;
  if (name.starts_with(kProtocolPrefix))
    std::from_chars(name.begin() + kProtocolPrefix.size(), name.end(), version);
  return version;
}

Result<> check_protocol(const SSL* session) {
  if (agreed_protocol(session) != 0) return {};
  return fail(Code::invalid, no_shared_protocol());
}

Result<> check_identity(const TlsFiles& files, const std::string& name) {
  Result<ssl::context> context = make_tls_context(files);
  if (!context) return fail(context);
  const Result<std::string> certified =
      Certificate(SSL_CTX_get0_certificate(context->native_handle())).name();
  if (certified == name) return {};
  return fail(Code::invalid,
              fmt::format("{} is not the certificate of {}; correct `id` or `certificate`",
                          files.certificate.native(), name));
}

std::string explain_handshake(const boost::system::error_code& error) {
  if (error.category() != boost::asio::error::get_ssl_category()) return error.message();
  switch (ERR_GET_REASON(error.value())) {
    case SSL_R_NO_APPLICATION_PROTOCOL:
    case SSL_R_TLSV1_ALERT_NO_APPLICATION_PROTOCOL:
      return no_shared_protocol();
    case SSL_R_CERTIFICATE_VERIFY_FAILED:
      return fmt::format(
          "its certificate is another cluster's, or is not valid on {:%F}; check this machine's "
          "clock, and the keys at both ends",
          fmt::gmtime(std::time(nullptr)));
    default:
      return error.message();
  }
}

}  // namespace tierswap
