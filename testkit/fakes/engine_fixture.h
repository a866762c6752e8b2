#pragma once

#include <gtest/gtest.h>

#include <random>

#include "core/runtime/future.h"
#include "core/system/asio_loop.h"
#include "log/state/overlay.h"
#include "log/state/row_map.h"
#include "testkit/fakes/fake_file_store.h"

namespace harbor {

// Without the rows that an engine is free to drop.
inline Rows LastingRows(const Snapshot& snapshot, BytesView from = "", BytesView to = "") {
  Rows rows;
  snapshot.Scan(from, to, [&](BytesView key, BytesView value) {
    if (!IsDroppable(key, value, snapshot.applied().time_ms)) rows.emplace_back(key, value);
    return true;
  });
  return rows;
}

// As WalkBack finds them, but in ascending order.
inline Rows RowsWalkedBack(const Snapshot& snapshot, BytesView from, BytesView to) {
  Rows rows;
  const auto note = [&](BytesView key, BytesView value) {
    rows.emplace_back(key, value);
    return true;
  };
  snapshot.WalkBack(from, to, note, nullptr);
  return {rows.rbegin(), rows.rend()};
}

// Drives an engine on a real loop, and keeps its log to compare it with.
class EngineFixture : public testing::Test {
 protected:
  // Runs `work` on another thread while the loop turns.
  template <class Work>
  auto OffLoop(Work work) {
    return loop_.Run(Blocking(std::move(work)));
  }

  void RunUntil(const std::function<bool()>& done) { loop_.Run(Until(done)); }

  // Adds an entry to the log. Its time is its position.
  std::shared_ptr<const harbor::Run> Append(const std::vector<Effect>& list) {
    Bytes effects;
    for (const Effect& effect : list) {
      AppendEffect(effects, effect);
    }
    const Position position = log_.size() + 1;
    Bytes entry;
    AppendEntry(entry, position, effects);
    return log_.emplace_back(std::make_shared<harbor::Run>(ParseRun(position, entry)));
  }

  std::shared_ptr<const harbor::Run> AppendRandom() {
    std::deque<Bytes> strings;
    std::vector<Effect> effects(random_() % 8);
    for (Effect& effect : effects) {
      effect.kind = static_cast<EffectKind>(random_() % 2 ? 1 + random_() % 7 : 5);
      effect.key = strings.emplace_back(random_() % 5, random_() % 2 ? 'k' : '\xff');
      effect.field = strings.emplace_back(random_() % 8, 'f');
      effect.value = strings.emplace_back(random_() % 50, 'a' + random_() % 26);
      effect.field_count = 1;
      const WallMs at_ms = random_() % 2 ? 0 : log_.size() + random_() % 10;
      effect.deadline = {at_ms, static_cast<uint32_t>(at_ms % 3)};
    }
    return Append(effects);
  }

  // Checks scans and point reads against the log.
  void ExpectExact(std::shared_ptr<const Snapshot> snapshot) {
    const auto model = Overlay(EmptySnapshot(), log_, snapshot->applied().position);
    ASSERT_EQ(snapshot->applied().time_ms, model->applied().time_ms);
    OffLoop([&] {
      EXPECT_EQ(LastingRows(*snapshot), LastingRows(*model));
      EXPECT_EQ(LastingRows(*snapshot, "f\2kkf", "hk"), LastingRows(*model, "f\2kkf", "hk"));
      for (const char* key : {"", "k", "kkk", "\xff", "\xff\xff"}) {
        const Bytes from = RowKey(RowKind::kField, key, Bytes(log_.size() % 3, 'f'));
        const Bytes to = PrefixEnd(RowKey(RowKind::kField, key));
        EXPECT_EQ(LastingRows(*snapshot, from, to), LastingRows(*model, from, to));
      }
      RowChange change;
      std::vector<Bytes> row_keys;
      for (size_t i = log_.size() - std::min<size_t>(log_.size(), 50); i < log_.size(); ++i) {
        ForEachEffect(log_[i]->entries, [&](const Effect& effect) {
          change.Assign(effect);
          const std::optional<Bytes> value = model->Get(change.key);
          if (value && IsDroppable(change.key, *value, model->applied().time_ms)) return;
          row_keys.push_back(change.key);
        });
      }
      for (const auto& [key, value] : snapshot->GetMany(row_keys)) {
        EXPECT_EQ(value, model->Get(key));
      }
      for (const Bytes& key : row_keys) {
        EXPECT_EQ(snapshot->Get(key), model->Get(key));
      }
    });
  }

  // Rounds of random entries, each flushed.
  Task<> Work(Engine& engine, int rounds) {
    for (; rounds > 0; --rounds) {
      co_await engine.Apply({AppendRandom(), AppendRandom(), AppendRandom()});
      co_await engine.Flush();
    }
  }

  AsioLoop loop_;
  FakeFileStore store_;
  std::mt19937 random_{1};
  std::vector<std::shared_ptr<const harbor::Run>> log_;

 private:
  static Task<> Until(const std::function<bool()>& done) {
    const Instant deadline = Now() + 60s;
    while (!done()) {
      if (Now() > deadline) Fail(Fault::kTimeout, "a condition never came true");
      co_await Sleep(1ms);
    }
  }
};

}  // namespace harbor
