#include "cli/operate/key_writer.h"

#include "core/base/slots.h"

namespace harbor {
namespace {

constexpr size_t kFullRequestBytes = 4 * kMiB;
constexpr size_t kRequestsAtOnce = 32;
// A request may read the whole of a very large key.
constexpr CallOptions kPatientCall{.timeout = 10min};

// Divides a call's keys among requests, each for one log.
class Requests {
 public:
  struct Request {
    LogId log{};
    std::vector<size_t> places;  // Of its keys in the call.
    size_t bytes = 0;
  };

  explicit Requests(const Site& site) : logs_(site.view().log_map()) {
    HARBOR_CHECK(logs_.size() > 0);
  }

  void Add(BytesView key, size_t bytes) {
    const LogId log = logs_.LogOf(SlotOf(key));
    const auto [open, is_first] = open_.try_emplace(log);
    if (is_first || all[open->second].bytes >= kFullRequestBytes) {
      open->second = all.size();
      all.push_back({log});
    }
    all[open->second].places.push_back(added_++);
    all[open->second].bytes += bytes;
  }

  std::vector<Request> all;

 private:
  const LogMap logs_;
  std::map<LogId, size_t> open_;
  size_t added_ = 0;
};

template <class T>
void Scatter(std::vector<T>& answers, const std::vector<size_t>& places, std::vector<T>& out) {
  if (answers.size() != places.size()) Fail(Fault::kCorrupt, "a log answered for other keys");
  for (size_t i = 0; i < places.size(); ++i) {
    out[places[i]] = std::move(answers[i]);
  }
}

}  // namespace

Task<std::vector<KeyOutcome>> WriteKeys(Site& site, std::vector<KeyWrite> writes) {
  Requests requests(site);
  for (const KeyWrite& write : writes) {
    requests.Add(write.part.key, write.part.bytes());
  }
  const auto call = [&](size_t i) {
    WriteKeyParts request{requests.all[i].log};
    for (const size_t place : requests.all[i].places) {
      request.writes.push_back(std::move(writes[place]));
    }
    return site.CallOwner(std::move(request), kPatientCall);
  };
  auto replies = co_await ForEach<WriteKeyParts::Reply>(requests.all.size(), kRequestsAtOnce, call);
  std::vector<KeyOutcome> outcomes(writes.size());
  for (size_t i = 0; i < replies.size(); ++i) {
    Scatter(*replies[i], requests.all[i].places, outcomes);
  }
  co_return outcomes;
}

Task<KeyDigests> DigestKeys(Site& site, std::vector<Bytes> keys) {
  Requests requests(site);
  for (const Bytes& key : keys) {
    requests.Add(key, key.size() + sizeof(KeyDigest));
  }
  const auto call = [&](size_t i) {
    ReadKeyDigests request{requests.all[i].log};
    for (const size_t place : requests.all[i].places) {
      request.keys.push_back(std::move(keys[place]));
    }
    return site.CallOwner(std::move(request), kPatientCall);
  };
  auto replies = co_await ForEach<KeyDigests>(requests.all.size(), kRequestsAtOnce, call);
  KeyDigests found{std::vector<KeyDigest>(keys.size())};
  for (size_t i = 0; i < replies.size(); ++i) {
    Scatter(replies[i]->digests, requests.all[i].places, found.digests);
    found.date_ms = std::max(found.date_ms, replies[i]->date_ms);
  }
  co_return found;
}

}  // namespace harbor
