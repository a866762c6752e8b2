// The strings that patches make a flush write again are bounded, though the entries are tiny.

#include "testkit/fakes/rocks_fixture.h"

namespace harbor {
namespace {

class PatchRoom : public RocksTest {
 protected:
  static constexpr size_t kStrings = 160;
  static constexpr size_t kStringBytes = 10 * kKiB;

  PatchRoom() {
    store_.patch_bytes = 20 * kStringBytes;
    loop_.Run(Fill(*engine_, kStrings, kStringBytes));
    loop_.Run(engine_->Flush());
    loop_.Run(engine_->Settle());
  }

  Task<> Renew(size_t times, size_t strings) {
    for (size_t i = 0; i < times; ++i) {
      const Bytes key = std::to_string(i % strings);
      co_await engine_->Apply({Append({{.kind = EffectKind::kPutExpiry,
                                        .key = key,
                                        .deadline = WallMs{1} << 50,
                                        .size = kStringBytes}})});
    }
  }

  RocksEngineFactory roomy_;
  std::unique_ptr<Engine> engine_ = loop_.Run(roomy_.Open(store_));
};

TEST_F(PatchRoom, BoundsWhatWaitsForAFlush) {
  loop_.Run(Renew(kStrings, kStrings));
  EXPECT_LE(engine_->applied().position - engine_->flushed().position, 4 * 22);
  ExpectExact(engine_->TakeSnapshot());
}

TEST_F(PatchRoom, IsNotUsedUpByOneString) {
  store_.patch_bytes = kStringBytes / 2;
  loop_.Run(Renew(kStrings, 1));
  EXPECT_EQ(engine_->flushed().position, kStrings);
}

}  // namespace
}  // namespace harbor
