#include "daemon/boot_list.h"

#include <gmock/gmock.h>

#include <fstream>

#include "io/linux/certificate.h"

namespace tierswap {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct BootList : testing::Test {
  ~BootList() override { std::filesystem::remove(list); }

  const std::string config = testing::TempDir() + std::to_string(getpid()) + "-host.toml";
  const std::string list = config + ".boots";
};

TEST_F(BootList, HasEachEarlierBootOnceAndInOrder) {
  constexpr BootId kLarge{UINT64_MAX};
  EXPECT_THAT(note_boot(config, kLarge), IsEmpty());
  EXPECT_THAT(note_boot(config, kLarge), IsEmpty());
  EXPECT_THAT(note_boot(config, BootId{26}), ElementsAre(kLarge));
  EXPECT_THAT(note_boot(config, BootId{26}), ElementsAre(kLarge));
  EXPECT_THAT(note_boot(config, BootId{3}), ElementsAre(kLarge, BootId{26}));
}

TEST_F(BootList, ThatIsDamagedVouchesForNoBootAndIsKept) {
  std::ofstream(list) << "01\n#2\n03\n";
  EXPECT_THAT(note_boot(config, BootId{4}), ElementsAre(BootId::unknown));
  EXPECT_EQ(read_file(list), "01\n#2\n03\n");
}

}  // namespace
}  // namespace tierswap
