// The harbor command's writes of whole keys, beside clients and through faults.

#include "cli/operate/key_writer.h"
#include "testkit/fakes/sample_keys.h"
#include "testkit/fakes/test_errors.h"
#include "testkit/simulator/clocks_fixture.h"
#include "testkit/simulator/console.h"

namespace harbor::simulate {
namespace {

using enum KeyOutcome::Kind;

// It is in log 0.
constexpr const char* kKey = "{b}";

struct WholeKeys : Clocks, testing::Test {
  WholeKeys() { *Attempt(console.Refresh()); }

  KeyDigest Digest() { return Attempt(DigestKeys(console, {kKey}))->digests[0]; }
  KeyOutcome::Kind Store(const KeyPart& part, std::optional<KeyDigest> expected = {}) {
    return Attempt(WriteKeys(console, {{part, expected}}))->at(0).kind;
  }

  Task<> SetFieldLater(Node& owner, Duration delay) {
    const auto set = [](Transaction& data) { data.SetField(kKey, "client", "1"); };
    co_await Sleep(delay);
    co_await owner.machine.Call(Perform(owner, std::make_shared<FunctionJob>(set), true));
  }

  Console console{primary()};
};

TEST_F(WholeKeys, AWriteNeedsTheExpectedKeyAndMayBeRepeated) {
  const KeyPart first = SampleKey(kKey, KeyType::kStream, 3);
  const KeyPart second = SampleKey(kKey, KeyType::kList, 3);
  EXPECT_EQ(Store(first, KeyDigest()), kWritten);
  EXPECT_EQ(Store(first, KeyDigest()), kWritten);
  EXPECT_EQ(Store(second, KeyDigest()), kChanged);
  EXPECT_EQ(Store(second, KeyDigest().Add(first)), kWritten);
  EXPECT_EQ(Store(first, KeyDigest()), kChanged);
  EXPECT_EQ(Store(SampleKey(kKey, KeyType::kSet, 0)), kInvalid);
  EXPECT_EQ(Digest(), KeyDigest().Add(second));

  Console standby(dr());
  *Attempt(standby.Refresh());
  EXPECT_TRUE(FailedWith(Attempt(WriteKeys(standby, {{first}})), Fault::kReadOnly));
}

TEST_F(WholeKeys, NoClientsWriteIsLostWhileALargeKeyIsChecked) {
  const KeyPart large = SampleKey(kKey, KeyType::kHash, 40, Bytes(10 * kKiB, 'v'));
  std::set<KeyOutcome::Kind> outcomes;
  for (Duration delay = 20us; delay < 200ms; delay += delay / 4) {
    ASSERT_EQ(Store(large), kWritten);
    Scope client;
    client.Spawn(SetFieldLater(Owner(primary()), delay));
    const auto outcome = Store(SampleKey(kKey, KeyType::kHash, 2), KeyDigest().Add(large));
    Await("the client's write", [&] { return client.size() == 0; });
    EXPECT_EQ(Digest().elements, outcome == kWritten ? 3 : 41);
    outcomes.insert(outcome);
  }
  EXPECT_EQ(outcomes, (std::set{kWritten, kChanged}));
}

Task<> CutPowerLater(Node& node, Duration delay) {
  co_await Sleep(delay);
  node.machine.LosePower();
}

TEST_F(WholeKeys, EachPartIsWrittenOnceThoughItsOwnerDies) {
  KeysInMemory source;
  source.Store(SampleKey(kKey, KeyType::kList, 800, Bytes(10 * kKiB, 'v')));
  Duration delay = 500us;
  for (const KeyPart& part : source.PartsOf(kKey)) {
    Node& owner = Owner(primary());
    Scope fault;
    fault.Spawn(CutPowerLater(owner, delay *= 2));
    EXPECT_EQ(Store(part, KeyDigest()), kWritten);
    RunFor(1s);
    primary().Boot(owner);
    RunFor(5s);
  }
  EXPECT_EQ(Digest(), DigestOf(source.data, kKey));
}

}  // namespace
}  // namespace harbor::simulate
