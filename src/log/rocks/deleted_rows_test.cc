// What a scan of a collection costs does not grow with the rows that it once had.

#include "log/rocks/empty_spans.h"
#include "testkit/fakes/rocks_fixture.h"

namespace harbor {
namespace {

using enum EffectKind;

class DeletedRows : public RocksTest {
 protected:
  static Bytes Id(uint64_t number) { return fmt::format("{:08}", number); }

  std::shared_ptr<const harbor::Run> Fields(EffectKind kind, uint64_t first, uint64_t end) {
    std::deque<Bytes> ids;
    std::vector<Effect> effects;
    for (uint64_t number = first; number < end; ++number) {
      effects.push_back({kind, "queue", ids.emplace_back(Id(number))});
    }
    return Append(effects);
  }
  void Change(EffectKind kind, uint64_t first, uint64_t end) {
    loop_.Run(engine_->Apply({Fields(kind, first, end)}));
  }
  void Flush() { loop_.Run(engine_->Flush()); }
  void Reopen() {
    engine_.reset();
    engine_ = loop_.Run(roomy_.Open(store_));
  }

  // Looks at the queue's head, and yields how many deleted rows that passed.
  size_t CostOfHead(uint64_t expected) {
    size_t passed = 0;
    Bytes head;
    OffLoop([&, rows = engine_->TakeSnapshot()] {
      const auto on_row = [&](BytesView key, BytesView) {
        head = key.substr(prefix_.size());
        return false;
      };
      rows->Walk(prefix_, PrefixEnd(prefix_), on_row, [&](BytesView, size_t deleted) {
        passed += deleted;
        return true;
      });
    });
    EXPECT_EQ(head, Id(expected));
    return passed;
  }

  // The same for a list's tail.
  size_t CostOfTail(uint64_t expected) {
    size_t passed = 0;
    Bytes tail;
    OffLoop([&, rows = engine_->TakeSnapshot()] {
      const auto on_row = [&](BytesView key, BytesView) {
        tail = key.substr(elements_.size());
        return false;
      };
      rows->WalkBack(elements_, PrefixEnd(elements_), on_row, [&](BytesView, size_t deleted) {
        passed += deleted;
        return true;
      });
    });
    EXPECT_EQ(tail, Id(expected));
    return passed;
  }

  const Bytes elements_ = MemberRowKey("queue", MemberKind::kElement);
  const Bytes prefix_ = RowKey(RowKind::kField, "queue");
  RocksEngineFactory roomy_;
  std::unique_ptr<Engine> engine_ = loop_.Run(roomy_.Open(store_));
};

TEST_F(DeletedRows, ArePassedAFewTimesEachByTheReaderOfAQueue) {
  constexpr uint64_t kRows = 50'000;
  constexpr uint64_t kStep = 100;
  Change(kPutField, 0, kRows);
  Flush();
  size_t passed = 0;
  for (uint64_t head = 0; head < kRows; head += kStep) {
    passed += CostOfHead(head);
    Change(kDeleteField, head, head + kStep);
    Change(kPutField, kRows + head, kRows + head + kStep);
  }
  EXPECT_LE(passed, 3 * kRows);
}

TEST_F(DeletedRows, ArePassedAFewTimesEachFromTheOtherEndToo) {
  constexpr uint64_t kRows = 50'000;
  constexpr uint64_t kStep = 100;
  Change(kPutElement, 0, kRows);
  Flush();
  size_t passed = 0;
  for (uint64_t end = kRows; end > 0; end -= kStep) {
    passed += CostOfTail(end - 1);
    Change(kDeleteElement, end - kStep, end);
  }
  EXPECT_LE(passed, 3 * kRows);
}

TEST_F(DeletedRows, HideNoOtherRowFromAScanThatGoesBack) {
  for (int round = 0; round < 40 && !HasFailure(); ++round) {
    const uint64_t first = random_() % 9000;
    Change(round % 2 ? kDeleteElement : kPutElement, first, first + random_() % 4000);
    Change(random_() % 2 ? kPutGroup : kPutMessage, 0, 3);
    if (random_() % 10 == 0) loop_.Run(engine_->Apply({Append({{kDeleteMembers, "queue"}})}));
    if (random_() % 2 == 0) Flush();
    const auto model = Overlay(EmptySnapshot(), log_, log_.size());
    OffLoop([&, rows = engine_->TakeSnapshot()] {
      for (int scan = 0; scan < 4; ++scan) {
        const Bytes from = elements_ + (scan % 2 ? Id(random_() % 6000) : "");
        const Bytes to = scan / 2 ? elements_ + Id(6000 + random_() % 6000) : PrefixEnd(elements_);
        EXPECT_EQ(RowsWalkedBack(*rows, from, to), LastingRows(*model, from, to));
        EXPECT_EQ(LastingRows(*rows, from, to), LastingRows(*model, from, to));
      }
    });
  }
}

TEST_F(DeletedRows, MayLeadAScanBackToRowsOfAnotherKind) {
  Change(kPutElement, 0, 3);
  Change(kDeleteElement, 0, 1);
  Flush();
  OffLoop([&, rows = engine_->TakeSnapshot()] {
    EXPECT_EQ(RowsWalkedBack(*rows, elements_, PrefixEnd(elements_)).size(), 2);
  });
}

TEST_F(DeletedRows, AreLeftOutOfTheEstimateOfKeys) {
  const auto change = [this](EffectKind kind, uint64_t first, uint64_t end) {
    for (; first < end; ++first) {
      loop_.Run(engine_->Apply({Append({{.kind = kind, .key = Id(first), .field_count = 1}})}));
    }
  };
  change(kPutString, 0, 300);
  change(kPutSet, 300, 350);
  Change(kPutField, 0, 1000);
  Flush();
  change(kDeleteString, 0, 100);
  Flush();
  change(kDeleteString, 100, 120);
  OffLoop([rows = engine_->TakeSnapshot()] {
    EXPECT_EQ(rows->EstimateRows(RowKind::kString), 180);
    EXPECT_EQ(rows->EstimateRows(RowKind::kHash), 50);
  });
}

TEST_F(DeletedRows, AreNotFlushedIfTheyHideNothing) {
  Change(kPutField, 5000, 5010);
  Flush();
  Change(kPutField, 0, 5000);
  Change(kPutField, 5010, 20'001);
  Change(kDeleteField, 0, 20'000);
  Flush();
  Reopen();
  EXPECT_EQ(CostOfHead(20'000), 0);
}

TEST_F(DeletedRows, AreCompactedOnceScansHavePaidForIt) {
  // Beside these the deleted rows weigh too little to be cleaned for their space.
  loop_.Run(Fill(*engine_, 10'000, 1000));
  Change(kPutField, 0, 30'001);
  Flush();
  loop_.Run(engine_->Reclaim());
  Change(kDeleteField, 0, 30'000);
  Flush();
  loop_.Run(engine_->Settle());
  Reopen();
  // A load makes the engine forget what the last scan found.
  for (int scan = 0; scan < 3; ++scan) {
    loop_.Run(engine_->Load({}, engine_->applied()));
    CostOfHead(30'000);
  }
  loop_.Run(engine_->Settle());
  Reopen();
  EXPECT_EQ(CostOfHead(30'000), 0);
}

TEST_F(DeletedRows, LeaveTablesExactWhicheverAreLeftOut) {
  for (int round = 0; round < 12; ++round) {
    for (int step = 0; step < 4; ++step) {
      const uint64_t first = random_() % 12'000;
      Change(step % 2 ? kDeleteField : kPutField, first, first + random_() % 6000);
      if (random_() % 16 == 0) loop_.Run(engine_->Apply({Append({{kDeleteFields, "queue"}})}));
    }
    Flush();
    ExpectExact(engine_->TakeSnapshot());
  }
}

TEST_F(DeletedRows, AreSkippedWithoutHidingARowOfAnySnapshot) {
  const auto spans = std::make_shared<EmptySpans>();
  const auto spans_back = std::make_shared<EmptySpans>();
  std::vector<std::shared_ptr<const Snapshot>> plain;
  RowMap rows;
  for (int write = 0; write < 600 && !HasFailure(); ++write) {
    const uint64_t first = random_() % 1000;
    const bool puts = random_() % 3 > 0;
    const auto run = Fields(puts ? kPutField : kDeleteField, first,
                            first + (puts ? 1 + random_() % 3 : random_() % 400));
    spans->NoteEntries({&run, 1});
    spans_back->NoteEntries({&run, 1});
    ForEachEffect(run->entries, [&](const Effect& effect) { rows.Apply(effect); });
    plain.push_back(Layered(EmptySnapshot(), std::make_shared<RowMap>(rows), {}));
    for (int scan = 0; scan < 8; ++scan) {
      const size_t writes = plain.size() - random_() % std::min<size_t>(plain.size(), 1 << scan);
      const Bytes from = prefix_ + (random_() % 2 ? Id(random_() % 1400) : "");
      const Bytes to = random_() % 2 ? prefix_ + Id(random_() % 1400) : PrefixEnd(prefix_);
      EXPECT_EQ(LastingRows(*spans->Skipping(plain[writes - 1], writes), from, to),
                LastingRows(*plain[writes - 1], from, to));
      EXPECT_EQ(RowsWalkedBack(*spans_back->Skipping(plain[writes - 1], writes), from, to),
                LastingRows(*plain[writes - 1], from, to));
    }
  }
}

}  // namespace
}  // namespace harbor
