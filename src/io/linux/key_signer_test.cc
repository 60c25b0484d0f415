#include "io/linux/key_signer.h"

#include <gtest/gtest.h>

#include <thread>

#include "admin/setup/authority.h"
#include "daemon/files.h"
#include "io/linux/scratch_folder.h"

namespace tierswap {
namespace {

struct KeySigning : testing::Test {
  std::unique_ptr<Signer> signer_with(const Credentials& own, const Authority& trusted) {
    const std::string name = std::to_string(++made);
    const TlsFiles files{folder / (name + "ca.crt"), folder / (name + ".crt"),
                         folder / (name + ".key")};
    EXPECT_TRUE(write_file(files.ca, trusted.own().certificate) &&
                write_file(revocation_file(files.ca), trusted.revocation_list(revoked)) &&
                write_file(files.certificate, own.certificate) && write_file(files.key, own.key));
    return make_key_signer(files).value();
  }
  std::unique_ptr<Signer> signer_named(const std::string& name) {
    return signer_with(authority.certify(name), authority);
  }

  ScratchFolder folder;
  Authority authority = Authority::create("test");
  Revocations revoked;
  int made = 0;
};

TEST_F(KeySigning, HoldsOnlyForItsSignerStatementAndCluster) {
  const auto pool = signer_named("pool/0");
  const Bytes signature = signer_named("host/1")->sign("statement");
  EXPECT_TRUE(pool->verify("host/1", "statement", signature));
  EXPECT_FALSE(pool->verify("host/10", "statement", signature));
  EXPECT_FALSE(pool->verify("host/1", "another", signature));
  EXPECT_FALSE(pool->verify("host/1", "statement", pool->sign("statement")));
  const Authority other = Authority::create("test");
  EXPECT_FALSE(pool->verify("host/1", "statement",
                            signer_with(other.certify("host/1"), other)->sign("statement")));
}

TEST_F(KeySigning, WorksOnManyThreadsAtOnce) {
  const auto host = signer_named("host/1");
  std::vector<std::jthread> threads;
  for (const std::string statement : {"a", "b", "c", "d"}) {
    threads.emplace_back([&host, statement] {
      for (int i = 0; i < 100; ++i)
        EXPECT_TRUE(host->verify("host/1", statement, host->sign(statement)));
    });
  }
}

TEST_F(KeySigning, FailsIfAnyByteIsChangedCutOrAdded) {
  const auto host = signer_named("host/1");
  const Bytes signature = host->sign("statement");
  EXPECT_FALSE(host->verify("host/1", "statement", signature + "x"));
  for (size_t at = 0; at < signature.size(); ++at) {
    Bytes changed = signature;
    changed[at] ^= 0x40;
    EXPECT_FALSE(host->verify("host/1", "statement", changed)) << at;
    EXPECT_FALSE(host->verify("host/1", "statement", signature.substr(0, at))) << at;
  }
}

TEST_F(KeySigning, OutlastsExpiryRevocationAndARenewedAuthority) {
  Credentials former = authority.certify("host/1");
  const Certificate certificate = Certificate::parse(former.certificate).value();
  former.certificate = authority.renew(certificate, {}, std::chrono::days(-1));
  const Bytes signature = signer_with(former, authority)->sign("statement");
  authority.renew_own();
  revoked.insert(certificate.serial());
  EXPECT_TRUE(signer_named("host/1")->verify("host/1", "statement", signature));
}

}  // namespace
}  // namespace tierswap
