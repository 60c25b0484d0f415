#include "host/placement/prepaged_pages.h"

#include <gmock/gmock.h>

namespace tierswap {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct Prepaged : testing::Test {
  Prepaged() {
    for (const PageNo page : {5, 4, 6}) pages.insert(page);
  }
  std::vector<PageNo> victims() {
    std::vector<PageNo> all;
    while (const std::optional<PageNo> page = pages.evict()) all.push_back(*page);
    return all;
  }

  PrepagedPages pages{8};
};

TEST_F(Prepaged, PagesLeaveOnceEachAndTheLatestFirst) {
  pages.erase(4);
  pages.erase(5);
  pages.insert(5);
  EXPECT_THAT(victims(), ElementsAre(6, 5));
}

TEST_F(Prepaged, PagesShowTheirUseOnlyFromTheSecondScan) {
  EXPECT_THAT(pages.on_scanned({4, 4}, {true, true, true, true}), IsEmpty());
  EXPECT_THAT(pages.on_scanned({4, 4}, {false, true, false, true}), ElementsAre(5));
  EXPECT_THAT(victims(), ElementsAre(6, 4));
}

TEST_F(Prepaged, VictimsAreNewUnlessTheyHaveBeenScanned) {
  pages.on_scanned({4, 1}, {true});
  victims();
  EXPECT_FALSE(pages.is_new(4));
  EXPECT_TRUE(pages.is_new(5));
  pages.erase(5);
  EXPECT_FALSE(pages.is_new(5));
}

}  // namespace
}  // namespace tierswap
