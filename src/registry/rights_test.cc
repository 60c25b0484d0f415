#include "registry/rights.h"

#include <gtest/gtest.h>

namespace tierswap {
namespace {

TEST(Rights, ANodeWritesOnlyItsOwnKeys) {
  const std::multimap<std::string, std::string> owned = {
      {"host/1", "hosts/1"},   {"host/1", "disks/host/1"},   {"host/1", "owned/host/1/a"},
      {"host/10", "hosts/10"}, {"host/10", "disks/host/10"}, {"host/10", "owned/host/10/a"},
      {"pool/1", "pool/1"},    {"pool/1", "disks/pool/1"},   {"pool/10", "disks/pool/10"}};
  for (const auto& [owner, key] : owned) {
    for (const char* node : {"host/1", "host/10", "pool/1", "pool/10", "", "host/"})
      EXPECT_EQ(may_swap(node, key, "{}", {}), node == owner) << node << " " << key;
  }
  for (const char* key : {"", "other", "other/1", "disks/host/1/0", "disks/host/01", "hosts/01",
                          "retired/host/1", "retired/host/2"})
    EXPECT_FALSE(may_swap("host/1", key, {}, "{}")) << key;
}

TEST(Rights, ARecordMustParseAndBearItsOwnName) {
  EXPECT_TRUE(may_swap("pool/1", "pool/1", {}, R"({"id":1})"));
  EXPECT_FALSE(may_swap("pool/1", "pool/1", {}, R"({"id":2,"state":"LEFT"})"));
  EXPECT_TRUE(may_swap("host/1", "hosts/1", {}, R"({"id":1})"));
  EXPECT_FALSE(may_swap("host/1", "hosts/1", {}, R"({"id":2})"));
  EXPECT_FALSE(may_swap("host/1", "disks/host/1", {}, "rubbish"));
}

TEST(Rights, ARecordMayHaveUnknownFieldsButMustNotShutOutThisBuild) {
  EXPECT_TRUE(may_swap("host/1", "hosts/1", {}, R"({"id":1,"version":99,"rack":{"row":4}})"));
  EXPECT_FALSE(may_swap("host/1", "hosts/1", {}, R"({"id":1,"min_version":99})"));
  const std::string deep = std::string(50, '[') + std::string(50, ']');
  EXPECT_FALSE(may_swap("host/1", "hosts/1", {}, R"({"id":1,"rack":)" + deep + "}"));
}

TEST(Rights, AHostMayOnlyVoidTheCheckOfItsOwnRemoval) {
  EXPECT_TRUE(may_swap("host/1", "checks/host/1", "7", {}));
  EXPECT_FALSE(may_swap("host/1", "checks/host/1", {}, "7"));
  EXPECT_FALSE(may_swap("host/1", "checks/host/2", "7", {}));
  EXPECT_FALSE(may_swap("pool/1", "checks/pool", "7", {}));
}

TEST(Rights, AHostRecordsItsSecretOnce) {
  EXPECT_TRUE(may_swap("host/1", "secrets/host/1", {}, R"({"check":"AA=="})"));
  EXPECT_FALSE(may_swap("host/2", "secrets/host/1", {}, R"({"check":"AA=="})"));
  EXPECT_FALSE(may_swap("host/1", "secrets/host/1", R"({"check":"AA=="})", {}));
}

TEST(Rights, AVmsRecordIsItsHosts) {
  const std::string of_host_1 = R"({"name":"a","owner":1})";
  const std::string of_host_2 = R"({"name":"a","owner":2})";
  EXPECT_TRUE(may_swap("host/1", "vms/a", {}, of_host_1));
  EXPECT_TRUE(may_swap("host/1", "vms/a", of_host_1, {}));
  EXPECT_FALSE(may_swap("host/1", "vms/b", {}, of_host_1));
  EXPECT_FALSE(may_swap("pool/1", "vms/a", {}, of_host_1));
  EXPECT_FALSE(may_swap("host/2", "vms/a", {}, of_host_1));
  EXPECT_FALSE(may_swap("host/2", "vms/a", of_host_1, {}));
  EXPECT_FALSE(may_swap("host/2", "vms/a", of_host_1, of_host_2));
}

TEST(Rights, AHostMayMendTheNameInItsOwnVmsRecord) {
  const std::string damaged = R"({"name":"c","owner":1})";
  EXPECT_TRUE(may_swap("host/1", "vms/a", damaged, R"({"name":"a","owner":1})"));
  EXPECT_FALSE(may_swap("host/2", "vms/a", damaged, R"({"name":"a","owner":2})"));
}

}  // namespace
}  // namespace tierswap
