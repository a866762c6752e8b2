#include "node/requests/key_reads.h"

#include "log/state/unfinished.h"

namespace harbor {
namespace {

// So many are fetched side by side. Any of them may be a string of the largest size.
constexpr size_t kFetchedAtOnce = 64;
constexpr uint64_t kElementsPerCall = 1'000'000;

template <class Request, class Reply = typename Request::Reply>
class ReadJob final : public Job {
 public:
  using Read = Reply (*)(Transaction&, const Request&);

  ReadJob(Read read, Request request) : read_(read), request_(std::move(request)) {}
  void Run(Transaction& data) override { reply = read_(data, request_); }

  Reply reply;

 private:
  const Read read_;
  const Request request_;
};

template <class Request>
Task<typename Request::Reply> Answer(OpenLog& open_log, typename ReadJob<Request>::Read read,
                                     Request request) {
  const auto job = std::make_shared<ReadJob<Request>>(read, std::move(request));
  // It is of a moment before its parent's first entry. Any other empty log would await a seed.
  if (IsBranchLog(open_log.id()) && open_log.whole() && co_await open_log.ConfirmLast() == 0) {
    job->Run(Reading::Create(EmptySnapshot(), {})->transaction());
  } else {
    co_await open_log.served()->Read(job).Get();
  }
  co_return std::move(job->reply);
}

// Calls `read` for each key, until it returns false.
void ForEachKey(Transaction& data, std::span<const Bytes> keys,
                const std::function<bool(const Bytes&)>& read) {
  for (size_t i = 0; i < keys.size(); ++i) {
    if (i % kFetchedAtOnce == 0) {
      std::vector<ReadHint> hints;
      for (const Bytes& key : keys.subspan(i, std::min(kFetchedAtOnce, keys.size() - i))) {
        hints.push_back({.key = key, .all_fields = true});
      }
      data.Prefetch(hints);
    }
    if (!read(keys[i])) return;
  }
}

PartPage PartsOf(Transaction& data, const ReadKeyParts& request) {
  const UnfinishedKeysShown shown;  // Their deadlines tell the caller.
  PartPage page{.next = request.cursor};
  size_t bytes = 0;
  ForEachKey(data, request.keys, [&](const Bytes& key) {
    HeldPart& held = page.parts.emplace_back(HeldPart{ReadPart(data, key, page.next)});
    if (held.part.expires_ms != 0 || !held.part.last) held.deadline = data.Get(key).deadline;
    bytes += held.part.bytes();
    return held.part.last && bytes < KeyPart::kFullBytes;
  });
  return page;
}

KeyNames NamesOf(Transaction& data, const ListKeyNames& request) {
  KeyNames page;
  page.next = data.ScanKeys(request.type, std::max(request.from, request.prefix),
                            [&](BytesView key, KeyType) {
                              if (!key.starts_with(request.prefix)) return false;
                              page.keys.emplace_back(key);
                              return true;
                            });
  if (page.next && !page.next->starts_with(request.prefix)) page.next.reset();
  return page;
}

KeyStates StatesOf(Transaction& data, const ReadKeyStates& request) {
  KeyStates found{.now_ms = data.time().now_ms, .gaps = data.time().gaps};
  uint64_t elements = 0;
  const UnfinishedKeysShown shown;
  ForEachKey(data, request.keys, [&](const Bytes& key) {
    KeyState& state = found.states.emplace_back(KeyState{DigestOf(data, key)});
    if (std::exchange(state.digest.expires_ms, 0) != 0) state.deadline = data.Get(key).deadline;
    elements += state.digest.elements;
    return elements < kElementsPerCall;
  });
  return found;
}

}  // namespace

Task<PartPage> AnswerKeyParts(OpenLog& open_log, ReadKeyParts request) {
  return Answer(open_log, PartsOf, std::move(request));
}

Task<KeyNames> AnswerKeyNames(OpenLog& open_log, ListKeyNames request) {
  if (request.type == KeyType::kNone) Fail(Fault::kInvalid, "no key has that type");
  return Answer(open_log, NamesOf, std::move(request));
}

Task<KeyStates> AnswerKeyStates(OpenLog& open_log, ReadKeyStates request) {
  return Answer(open_log, StatesOf, std::move(request));
}

}  // namespace harbor
