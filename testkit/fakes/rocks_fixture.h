#pragma once

#include <algorithm>
#include <deque>

#include "log/rocks/rocks_engine.h"
#include "testkit/fakes/engine_fixture.h"

namespace harbor {

class RocksTest : public EngineFixture {
 protected:
  std::unique_ptr<Engine> Open() { return loop_.Run(factory_.Open(store_)); }

  Bytes RandomBytes(size_t size) {
    Bytes bytes(size, '\0');
    std::ranges::generate(bytes, std::ref(random_));
    return bytes;
  }

  std::shared_ptr<const harbor::Run> Set(BytesView key, size_t bytes, WallMs expires_ms = 0) {
    const Bytes value = RandomBytes(bytes);
    return Append({{.kind = EffectKind::kPutString,
                    .key = key,
                    .value = value,
                    .deadline = {expires_ms, 0}}});
  }

  std::shared_ptr<const harbor::Run> ChangeHashes(uint32_t hashes) {
    std::deque<Bytes> strings;
    std::vector<Effect> effects(100);
    for (Effect& effect : effects) {
      const uint32_t choice = random_() % 200;
      effect = {.kind = choice == 0   ? EffectKind::kDeleteFields
                        : choice < 20 ? EffectKind::kDeleteField
                                      : EffectKind::kPutField,
                .key = strings.emplace_back(std::to_string(random_() % hashes)),
                .field = strings.emplace_back(std::to_string(random_() % 100)),
                .value = strings.emplace_back(fmt::format("{}{}", random_(), random_()))};
    }
    return Append(effects);
  }

  void MakeTables(int count) {
    const auto engine = Open();
    for (int i = 0; i < count; ++i) {
      loop_.Run(engine->Apply({Set(std::to_string(i), 10)}));
      loop_.Run(engine->Flush());
    }
  }

  void FlushAndCompact(Engine& engine) {
    loop_.Run(engine.Flush());
    loop_.Run(engine.Apply({Set("a", 1), Set("z", 1)}));
    loop_.Run(engine.Flush());
    loop_.Run(engine.Settle());
  }

  Task<> Fill(Engine& engine, int values, size_t bytes) {
    for (int i = 0; i < values; ++i) {
      co_await engine.Apply({Set(std::to_string(i), bytes)});
    }
  }

  RocksEngineFactory factory_{{.memory_bytes = 8 * kMiB}};
};

}  // namespace harbor
