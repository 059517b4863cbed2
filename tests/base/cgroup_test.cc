#include "base/cgroup.h"

#include <unistd.h>

#include <fstream>
#include <string>

#include <gtest/gtest.h>

namespace farlist {
namespace {

class Cgroups : public testing::Test {
 protected:
  void TearDown() override { remove_all(root_); }

  void join(const std::string& lines) { write(root_ / "proc/self/cgroup", lines); }
  void set(const std::string& file, const std::string& text) {
    write(root_ / "sys/fs/cgroup" / file, text);
  }
  static void write(const std::filesystem::path& file, const std::string& text) {
    create_directories(file.parent_path());
    std::ofstream(file) << text << '\n';
  }

  const std::filesystem::path root_ = testing::TempDir() + "cgroups" + std::to_string(getpid());
};

TEST_F(Cgroups, TheTightestGroupAboveTheProcessCounts) {
  join("0::/slice/unit");
  set("cpuset.cpus.effective", "0-7");
  set("slice/cpu.max", "25000 50000");
  set("slice/unit/cpu.max", "200000 100000");
  set("slice/other/cpu.max", "1000 100000");
  set("slice/pids.max", "100");
  set("slice/pids.current", "95");
  set("slice/unit/pids.max", "20");
  set("slice/unit/pids.current", "1");
  set("slice/memory.max", "max");
  set("slice/unit/memory.max", "4096");
  EXPECT_EQ(cgroup::cpu_quota(root_), 0.5);
  EXPECT_EQ(cgroup::tasks_left(root_), 5U);
  EXPECT_EQ(cgroup::memory_bytes(root_), 4096U);
}

TEST_F(Cgroups, AContainerOfVersionOneHasItsOwnGroupAtTheTop) {
  join("4:memory:/docker/abc\n3:cpuset:/docker/abc\n2:cpu,cpuacct:/docker/abc\n0::/");
  set("cpuset/cpuset.effective_cpus", "0-7");
  set("cpu,cpuacct/cpu.cfs_quota_us", "150000");
  set("cpu,cpuacct/cpu.cfs_period_us", "100000");
  set("memory/memory.limit_in_bytes", "8192");
  EXPECT_EQ(cgroup::cpu_quota(root_), 1.5);
  EXPECT_EQ(cgroup::memory_bytes(root_), 8192U);
  EXPECT_EQ(cgroup::tasks_left(root_), std::nullopt);
  set("cpu,cpuacct/cpu.cfs_quota_us", "-1");
  EXPECT_EQ(cgroup::cpu_quota(root_), std::nullopt);
}

TEST_F(Cgroups, AQuotaOfAllTheCoresOfTheCpusetIsNone) {
  join("0::/");
  set("cpu.max", "300000 100000");
  set("cpuset.cpus.effective", "2-3,8");
  EXPECT_EQ(cgroup::cpu_quota(root_), std::nullopt);
  set("cpuset.cpus.effective", "2-4,8");
  EXPECT_EQ(cgroup::cpu_quota(root_), 3.0);
}

}  // namespace
}  // namespace farlist
