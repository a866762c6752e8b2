#include "node/requests/key_requests.h"

#include "log/collections/key_parts.h"

namespace harbor {
namespace {

struct DigestJob final : Job {
  explicit DigestJob(std::vector<Bytes> wanted) : keys(std::move(wanted)) {}

  void Run(Transaction& data) override {
    found.date_ms = data.time().Date();
    for (const Bytes& key : keys) {
      found.digests.push_back(key.size() > kMaxKeyBytes ? KeyDigest() : DigestOf(data, key));
    }
  }

  void Foresee(std::vector<ReadHint>& hints) const override {
    for (const Bytes& key : std::span(keys).first(std::min(keys.size(), kMostHints))) {
      if (key.size() <= kMaxKeyBytes) hints.push_back({.key = key, .all_fields = true});
    }
  }

  const std::vector<Bytes> keys;
  KeyDigests found;
};

// One request, which may take several of the log's turns.
struct Writing {
  std::span<const KeyWrite> rest() const { return std::span(writes).subspan(outcomes.size()); }

  std::vector<KeyWrite> writes;
  std::vector<KeyOutcome> outcomes;
  // A key of several parts is too long to read in a turn. So if the next write expects one, it is
  // watched in one turn, read beside the log's writes, and written in a later turn.
  std::shared_ptr<KeyWatch> watch;
  KeyDigest watched;
  std::optional<Error> failure;
};

class WriteJob final : public Job {
 public:
  explicit WriteJob(std::shared_ptr<Writing> writing) : writing_(std::move(writing)) {
    size_t count = 0;
    for (const KeyWrite& write : writing_->rest()) {
      if (bytes_ >= KeyPart::kFullBytes) break;
      bytes_ += write.part.bytes();
      ++count;
    }
    writes_ = writing_->rest().first(count);
  }

  void Run(Transaction& data) override {
    for (const KeyWrite& write : writes_) {
      const std::optional<KeyOutcome> outcome = Try(data, write);
      if (!outcome) return;
      writing_->outcomes.push_back(*outcome);
      if (data.CommitIsFull() || bytes_read_ >= KeyPart::kFullBytes) return;
    }
  }

  size_t input_bytes() const override { return bytes_; }

  void Foresee(std::vector<ReadHint>& hints) const override {
    for (const auto& [part, expected] : writes_) {
      if (part.key.size() > kMaxKeyBytes) continue;
      hints.push_back({.key = part.key, .all_fields = expected.has_value()});
    }
  }

 private:
  using enum KeyOutcome::Kind;

  // Yields nothing if the job must end before this write.
  std::optional<KeyOutcome> Try(Transaction& data, const KeyWrite& write) try {
    const KeyPart& part = write.part;
    if (write.expected && part.first && part.key.size() <= kMaxKeyBytes) {
      const std::optional<KeyDigest> found = Find(data, part.key);
      if (writing_->watch) return std::nullopt;
      if (!found || !found->Matches(*write.expected)) {
        if (found && found->Matches(KeyDigest().Add(part))) return KeyOutcome{kWritten};
        return KeyOutcome{kChanged, "the key has changed"};
      }
    }
    StorePart(data, part);
    data.EndEntry();
    return KeyOutcome{kWritten};
  } catch (const Error& error) {
    data.AbandonEntry();
    if (error.fault() == Fault::kInvalid) return KeyOutcome{kInvalid, error.what()};
    if (error.fault() == Fault::kRefused) return KeyOutcome{kChanged, error.what()};
    writing_->failure = error;
    return std::nullopt;
  }

  // Yields nothing if it has begun to watch the key, or the key has changed since then.
  std::optional<KeyDigest> Find(Transaction& data, BytesView key) {
    if (const std::shared_ptr<KeyWatch> watch = std::move(writing_->watch)) {
      return data.Changed(*watch) ? std::nullopt : std::optional(writing_->watched);
    }
    PartCursor cursor;
    const KeyPart found = ReadPart(data, key, cursor);
    bytes_read_ += found.bytes();
    if (found.last) return KeyDigest().Add(found);
    writing_->watch = data.Watch(key);
    return std::nullopt;
  }

  const std::shared_ptr<Writing> writing_;
  std::span<const KeyWrite> writes_;
  size_t bytes_ = 0;
  size_t bytes_read_ = 0;
};

}  // namespace

Task<std::vector<KeyOutcome>> AnswerWriteKeyParts(OpenLog& open_log, WriteKeyParts request) {
  const auto writing = std::make_shared<Writing>(std::move(request.writes));
  while (!writing->rest().empty()) {
    if (writing->watch) {
      ReadKeyDigests read{request.log, {writing->rest().front().part.key}};
      writing->watched = (co_await AnswerReadKeyDigests(open_log, std::move(read))).digests[0];
    }
    co_await open_log.served()->Submit(std::make_shared<WriteJob>(writing)).Get();
    if (const std::optional<Error>& failure = writing->failure) throw Error(*failure);
  }
  co_return std::move(writing->outcomes);
}

Task<KeyDigests> AnswerReadKeyDigests(OpenLog& open_log, ReadKeyDigests request) {
  const auto job = std::make_shared<DigestJob>(std::move(request.keys));
  co_await open_log.served()->Read(job).Get();
  co_return std::move(job->found);
}

}  // namespace harbor
