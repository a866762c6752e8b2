#include "log/state/key_reader.h"
#include "log/state/workspace.h"

namespace harbor {
namespace {

// Some hundredths of a second's work.
constexpr uint64_t kMostRowsOfShortRead = 1 << 16;
constexpr uint64_t kMostRowsOnLoop = 256;
constexpr size_t kBytesPerRow = 512;

class SnapshotReading final : public Reading, private KeyReader {
 public:
  SnapshotReading(std::shared_ptr<const Snapshot> snapshot, LogTime time,
                  std::optional<WallMs> stop_after_ms) {
    time_ = std::move(time);
    stop_after_ms_ = stop_after_ms;
    // Rows that expired before the snapshot's time may be gone, so none of them may show.
    time_.now_ms = std::max(time_.now_ms, snapshot->applied().time_ms);
    snapshot_.Reset(std::move(snapshot));
  }

  Transaction& transaction() override { return *this; }
  void SetOnLoop(std::shared_ptr<const Prefetched> rows) override {
    snapshot_.on_loop = rows != nullptr;
    snapshot_.Use(std::move(rows));
  }
  WallMs latest_expiry_seen() const override { return latest_expiry_seen_; }
  WallMs time_told() const override { return time_told_; }

 private:
  [[noreturn]] static void Refuse() { Fail(Fault::kReadOnly, "this transaction only reads"); }

  const LogTime& time() const override {
    time_told_ = time_.now_ms;
    return time_;
  }
  const Snapshot& rows() override { return snapshot_; }
  ReadAhead& base() override { return snapshot_; }

  void AllowRows(uint64_t /*rows*/) override {
    BeginRequest();
    rows_passed_ = 0;
  }
  // A read that may be stopped has one of the few places for short ones.
  void PassOver(uint64_t rows, size_t bytes) override {
    rows_passed_ += rows + bytes / kBytesPerRow;
    const uint64_t most = snapshot_.on_loop ? kMostRowsOnLoop : kMostRowsOfShortRead;
    if (stop_after_ms_ && rows_passed_ > most) throw NeedsThread();
  }

  void SetString(BytesView, BytesView, Deadline) override { Refuse(); }
  void SetRange(BytesView, Key, size_t, BytesView) override { Refuse(); }
  bool Delete(BytesView) override { Refuse(); }
  bool SetExpiry(BytesView, Deadline) override { Refuse(); }
  bool SetField(BytesView, BytesView, BytesView) override { Refuse(); }
  bool DeleteField(BytesView, BytesView) override { Refuse(); }
  void StartCollection(BytesView) override { Refuse(); }
  void PutHeader(BytesView, const Key&) override { Refuse(); }
  void DeleteHeader(BytesView, const Key&) override { Refuse(); }
  void ChangeMembers(const Effect&) override { Refuse(); }
  void TidyHashes(std::span<const Bytes>, std::optional<BytesView>) override { Refuse(); }
  void Attempt(const std::function<void()>& work) override { work(); }
  void EndEntry() override {}
  void AbandonEntry() override {}
  std::shared_ptr<KeyWatch> Watch(BytesView) override { Refuse(); }
  bool Changed(const KeyWatch&) override { Refuse(); }

  ReadAhead snapshot_;
  uint64_t rows_passed_ = 0;
  mutable WallMs time_told_ = 0;
};

}  // namespace

std::unique_ptr<Reading> Reading::Create(std::shared_ptr<const Snapshot> snapshot, LogTime time,
                                         std::optional<WallMs> stop_after_ms) {
  return std::make_unique<SnapshotReading>(std::move(snapshot), std::move(time), stop_after_ms);
}

}  // namespace harbor
