#include "front/config/witness_folder.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

namespace fs = std::filesystem;

TEST(WitnessFolder, TrustsOnlyThoseThatMayLeadAndIsItselfNoCluster) {
  const fs::path root = fs::path(testing::TempDir()) / fmt::format("witness-{}", getpid());
  const auto make_cluster = [&](const std::string& name) {
    Config config{.tls_dir = root / name};
    config.core.initial.name = name;
    CreateClusterAuthority(config);
    return config;
  };
  const Config primary = make_cluster("primary");
  TrustEachOther(primary, make_cluster("dr"));
  TrustEachOther(primary, make_cluster("far"));
  const fs::path folder = root / "third";
  const WitnessEntry witness{"witness", "127.0.0.1:7400"};
  const auto trusted = [&] { return TrustedClusters({.tls_dir = folder}); };

  WriteWitnessFolder(folder, witness, primary);
  TrustWitness(primary, witness.name, folder);
  EXPECT_EQ(trusted(), (std::vector<std::string>{"dr", "far", "primary"}));
  EXPECT_EQ(WitnessAddressIn(folder), witness.address);
  // A primary that is rebuilt waits for each of these.
  EXPECT_EQ(TrustedClusters(primary), (std::vector<std::string>{"dr", "far"}));

  SetRight(primary, "far", PeerRight::kReceive);
  WriteWitnessFolder(folder, witness, primary);
  EXPECT_EQ(trusted(), (std::vector<std::string>{"dr", "primary"}));
  fs::remove_all(root);
}

}  // namespace
}  // namespace harbor
