#include "core/system/cpu_quota.h"

#include <gtest/gtest.h>

#include <fstream>

namespace harbor {
namespace {

class CpuQuotaTest : public testing::Test {
 protected:
  ~CpuQuotaTest() override { std::filesystem::remove_all(root_); }
  void Put(const std::string& name, const std::string& text) {
    std::filesystem::create_directories((root_ / name).parent_path());
    std::ofstream(root_ / name) << text << '\n';
  }

  const std::filesystem::path root_ = testing::TempDir() + "quota-" + std::to_string(getpid());
};

TEST_F(CpuQuotaTest, IsTheLeastOfTheGroupAndThoseAbove) {
  EXPECT_EQ(CpuQuota(root_), std::nullopt);
  Put("proc/self/cgroup", "0::/pod/harbor");
  Put("sys/fs/cgroup/pod/harbor/cpu.max", "max 100000");
  EXPECT_EQ(CpuQuota(root_), std::nullopt);
  Put("sys/fs/cgroup/pod/cpu.max", "150000 100000");
  EXPECT_EQ(CpuQuota(root_), 1.5);
  Put("sys/fs/cgroup/pod/harbor/cpu.max", "5000 20000");
  EXPECT_EQ(CpuQuota(root_), 0.25);
}

TEST_F(CpuQuotaTest, IsFoundInAContainerOfVersion1) {
  Put("proc/self/cgroup", "3:cpuset:/other\n2:cpu,cpuacct:/docker/abc");
  Put("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000");
  Put("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1");
  EXPECT_EQ(CpuQuota(root_), std::nullopt);
  Put("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "50000");
  EXPECT_EQ(CpuQuota(root_), 0.5);
}

}  // namespace
}  // namespace harbor
