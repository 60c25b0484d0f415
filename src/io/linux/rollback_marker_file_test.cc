#include "io/linux/rollback_marker_file.h"

#include <gtest/gtest.h>

#include <fstream>

#include "io/linux/scratch_folder.h"

namespace tierswap {
namespace {

struct RollbackMarkerFileTest : testing::Test {
  std::unique_ptr<RollbackMarker> open() {
    return open_rollback_marker(folder / "run/witness").value();
  }

  ScratchFolder folder;
};

TEST_F(RollbackMarkerFileTest, RemembersTheLastMarkUntilErased) {
  EXPECT_FALSE(open()->read());
  for (uint64_t commits = 1; commits < 4; ++commits) {
    open()->write({7, commits});
    EXPECT_EQ(open()->read(), (CommitCounter{7, commits}));
  }
  open()->erase();
  EXPECT_FALSE(open()->read());
}

TEST_F(RollbackMarkerFileTest, ForgetsAMarkOfAnotherBoot) {
  open()->write({7, 1});
  std::string name;
  std::ifstream(folder / "run/witness") >> name;
  ASSERT_TRUE(std::filesystem::remove("/dev/shm/" + name));
  EXPECT_FALSE(open()->read());
}

TEST_F(RollbackMarkerFileTest, AMarkWithAnotherLayoutIsRefusedAndKept) {
  open()->write({7, 1});
  std::string name;
  std::ifstream(folder / "run/witness") >> name;
  const uint64_t bytes = std::filesystem::file_size("/dev/shm/" + name);
  std::filesystem::resize_file("/dev/shm/" + name, bytes + 8);
  EXPECT_TRUE(failed_with(open_rollback_marker(folder / "run/witness"), Code::invalid));
  std::filesystem::resize_file("/dev/shm/" + name, bytes);
  EXPECT_EQ(open()->read(), (CommitCounter{7, 1}));
}

TEST_F(RollbackMarkerFileTest, AFolderFromBeforeItWasClearedConfirmsNothing) {
  open()->write({7, 1});
  std::filesystem::rename(folder / "run", folder / "backup");
  open()->write({8, 2});
  std::filesystem::remove_all(folder / "run");
  std::filesystem::rename(folder / "backup", folder / "run");
  EXPECT_FALSE(open()->read());
}

TEST_F(RollbackMarkerFileTest, ARestoredFolderDoesNotTakeTheMarkBack) {
  open()->write({7, 1});
  std::filesystem::copy(folder / "run", folder / "backup");
  open()->write({7, 2});
  std::filesystem::remove_all(folder / "run");
  std::filesystem::copy(folder / "backup", folder / "run");
  EXPECT_EQ(open()->read(), (CommitCounter{7, 2}));
}

TEST_F(RollbackMarkerFileTest, ACopyOfTheFolderHasAMarkOfItsOwn) {
  open()->write({7, 1});
  std::filesystem::copy(folder / "run", folder / "copy");
  const auto copy = open_rollback_marker(folder / "copy/witness").value();
  EXPECT_FALSE(copy->read());
  copy->write({7, 2});
  EXPECT_FALSE(open()->read());
}

TEST_F(RollbackMarkerFileTest, ALinkToTheFolderLeadsToTheSameMark) {
  open()->write({7, 1});
  std::filesystem::create_directory_symlink(folder / "run", folder / "link");
  EXPECT_EQ(open_rollback_marker(folder / "link/witness").value()->read(), (CommitCounter{7, 1}));
}

}  // namespace
}  // namespace tierswap
