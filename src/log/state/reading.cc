#include "log/state/key_reader.h"
#include "log/state/workspace.h"

namespace harbor {
namespace {

// A workspace deletes the overdue keys that it is asked for.
class Deletion final : public Job {
 public:
  explicit Deletion(std::map<Bytes, WallMs, std::less<>> overdue) : overdue_(std::move(overdue)) {}

  void Run(Transaction& transaction) override {
    for (const auto& [key, expires_ms] : overdue_) {
      if (!HasExpired(expires_ms, transaction.now_ms() + transaction.guessed_ms)) {
        Fail(Fault::kUnavailable, "the clocks have been corrected meanwhile");
      }
      transaction.Get(key);
    }
  }

 private:
  const std::map<Bytes, WallMs, std::less<>> overdue_;
};

class SnapshotReading final : public Reading, private KeyReader {
 public:
  SnapshotReading(std::shared_ptr<const Snapshot> snapshot, WallMs now_ms) {
    // Rows that expired before the snapshot's time may be gone, so none of them may show.
    now_ms_ = std::max(now_ms, snapshot->applied().time_ms);
    snapshot_.Reset(std::move(snapshot));
  }

  Transaction& transaction() override { return *this; }
  WallMs latest_expiry_seen() const override { return latest_expiry_seen_; }
  std::shared_ptr<Job> TakeDeletion() override {
    return overdue_.empty() ? nullptr : std::make_shared<Deletion>(std::exchange(overdue_, {}));
  }

 private:
  [[noreturn]] static void Refuse() { Fail(Fault::kReadOnly, "this transaction only reads"); }

  const Snapshot& rows() override { return snapshot_; }
  ReadAhead& base() override { return snapshot_; }

  void SetString(BytesView, BytesView, WallMs) override { Refuse(); }
  void SetRange(BytesView, Key, size_t, BytesView) override { Refuse(); }
  bool Delete(BytesView) override { Refuse(); }
  bool SetExpiry(BytesView, WallMs) override { Refuse(); }
  void NoteLife(BytesView, WallMs) override { Refuse(); }
  void CarryLife(BytesView, BytesView) override { Refuse(); }
  bool SetField(BytesView, BytesView, BytesView) override { Refuse(); }
  bool DeleteField(BytesView, BytesView) override { Refuse(); }
  void TidyHashes(std::span<const Bytes>, std::optional<BytesView>) override { Refuse(); }
  void Attempt(const std::function<void()>& work) override { work(); }
  void EndEntry() override {}
  void AbandonEntry() override {}
  std::shared_ptr<KeyWatch> Watch(BytesView) override { Refuse(); }
  bool Changed(const KeyWatch&) override { Refuse(); }

  ReadAhead snapshot_;
};

}  // namespace

std::unique_ptr<Reading> Reading::Create(std::shared_ptr<const Snapshot> snapshot, WallMs now_ms) {
  return std::make_unique<SnapshotReading>(std::move(snapshot), now_ms);
}

}  // namespace harbor
