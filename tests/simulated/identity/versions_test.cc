#include <gtest/gtest.h>

#include "testkit/simulator/scenario.h"

namespace harbor::simulate {
namespace {

TEST(UnknownVersion, IsNamedInTheStatusAndTheLogOpensOnceItIsReadable) {
  Scenario scenario(QuietSite({1, 2}, 4));
  Site& site = scenario.primary();
  scenario.Write(3);
  scenario.Owner(site).machine.Crash();
  const std::string key = PointerKey(Scenario::kLog);
  const Bytes pointer = site.etcd().Get(key).value;
  site.etcd().Apply({.put = {{key, "\2" + pointer.substr(1)}}});
  scenario.RunFor(32s);

  const Owner owner = site.view().OwnerOf(Scenario::kLog);
  EXPECT_LT(Raw(owner.epoch), 10);
  {
    Node& heir = site.node(owner.node);
    const auto entered = heir.machine.Enter();
    EXPECT_EQ(heir.core->Status().logs.at(0).problem,
              "a record in etcd has format version 2; this build reads version 1");
  }
  site.etcd().Apply({.put = {{key, pointer}}});
  scenario.Finish();
}

}  // namespace
}  // namespace harbor::simulate
