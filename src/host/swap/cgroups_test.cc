#include "host/swap/cgroups.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <fstream>

#include "base/limits.h"
#include "io/linux/scratch_folder.h"

namespace tierswap {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::Field;
using testing::IsEmpty;

constexpr int64_t kPagesPerMiB = kMiB / kPageSize;

auto is_enclosure(const char* name, int64_t limit_mib, int64_t used_mib) {
  return AllOf(Field(&Enclosure::name, EndsWith(name)),
               Field(&Enclosure::limit, limit_mib * kPagesPerMiB),
               Field(&Enclosure::used, used_mib * kPagesPerMiB));
}

class CgroupsTest : public testing::Test {
 protected:
  void write(const std::string& name, const std::string& text) {
    const std::filesystem::path path = root_ / name;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << text << '\n';
  }

  void set(const std::string& file, int64_t mib) {
    write("sys/fs/cgroup/" + file, std::to_string(mib * kMiB));
  }

  void use(const std::string& cgroup, int64_t mib, int64_t cached_mib) {
    set(cgroup + "/memory.current", mib + 2 * cached_mib);
    write("sys/fs/cgroup/" + cgroup + "/memory.stat",
          fmt::format("file {0}\nshmem {0}\ninactive_file {1}\nactive_file {1}", mib * kMiB,
                      cached_mib * kMiB));
  }

  Result<std::vector<Enclosure>> limits() { return cgroup_limits_of(7, root_ / ""); }

 private:
  ScratchFolder root_;
};

TEST_F(CgroupsTest, FindsTheLimitOfEachAncestorAndLeavesCachedFilesOut) {
  write("proc/7/cgroup", "1:cpu:/other\n0::/machines/web/libvirt/emulator");
  set("machines/memory.max", 6400);
  set("machines/memory.high", 3200);
  use("machines", 1000, 500);
  set("machines/web/memory.max", 640);
  write("sys/fs/cgroup/machines/web/memory.high", "max");
  use("machines/web", 100, 20);
  write("sys/fs/cgroup/machines/web/libvirt/memory.max", "max");
  EXPECT_THAT(limits().value(), ElementsAre(is_enclosure("/machines", 3200 - 82, 1000),
                                            is_enclosure("/web", 640 - 42, 100)));
}

TEST_F(CgroupsTest, ReadsVersionOneWhereThatHasTheMemoryController) {
  write("proc/7/cgroup", "12:cpu:/other\n11:memory:/machines/web\n0::/");
  write("sys/fs/cgroup/memory/machines/memory.limit_in_bytes", "9223372036854771712");
  set("memory/machines/web/memory.limit_in_bytes", 640);
  set("memory/machines/web/memory.usage_in_bytes", 103);
  write("sys/fs/cgroup/memory/machines/web/memory.stat",
        "inactive_file 0\nactive_file 0\ntotal_inactive_file 1048576\ntotal_active_file 2097152");
  EXPECT_THAT(limits().value(), ElementsAre(is_enclosure("/web", 640 - 42, 100)));
}

TEST_F(CgroupsTest, TheLimitOfANamespacesTopBindsOnlyThoseInside) {
  set("memory.max", 640);
  use(".", 100, 0);
  write("proc/7/cgroup", "0::/");
  EXPECT_EQ(limits().value().size(), 1);
  write("proc/7/cgroup", "0::/../elsewhere");
  EXPECT_THAT(limits().value(), IsEmpty());
}

TEST_F(CgroupsTest, ALimitThatCannotBeReadIsNotTakenForNone) {
  write("proc/7/cgroup", "0::/web");
  write("sys/fs/cgroup/web/memory.max/makes-it-a-folder", "");
  EXPECT_FALSE(limits());
}

}  // namespace
}  // namespace tierswap
