#include "cluster/etcd/past_reader.h"

#include <ranges>

#include "cluster/etcd/etcd_json.h"

namespace harbor {
namespace {

// What etcd allows in a transaction by default.
constexpr size_t kMostReads = 128;
constexpr auto kKind = EtcdGateway::Kind::kLargeRead;

}  // namespace

Task<MetaStore::Changes> PastReader::Read(std::string key, MetaStore::Revision at) {
  const auto wish = std::make_shared<Wish>(Wish{key, at, {}, key.ends_with('/')});
  if (!wish->goes_alone) wishes_.push_back(wish);
  const Mutex::Guard turn = co_await turn_.Lock();
  if (!wish->answer && !wish->goes_alone) co_await ReadForAll();
  if (wish->answer) co_return *wish->answer;
  co_return etcd_json::ParseRange(
      co_await member_.Post(kKind, "/v3/kv/range", etcd_json::PastRangeRequest(key, at)));
}

Task<> PastReader::ReadForAll() {
  wishes_.remove_if([](const std::weak_ptr<Wish>& weak) {
    const std::shared_ptr<Wish> wish = weak.lock();
    return !wish || wish->answer || wish->goes_alone;
  });
  std::vector<std::shared_ptr<Wish>> batch;
  std::vector<std::pair<std::string, MetaStore::Revision>> reads;
  for (const std::weak_ptr<Wish>& weak : wishes_ | std::views::take(kMostReads)) {
    const Wish& wish = *batch.emplace_back(weak);
    reads.emplace_back(wish.key, wish.at);
  }
  auto response =
      co_await Try(member_.Post(kKind, "/v3/kv/txn", etcd_json::PastReadsRequest(reads)));
  // One revision that is out of reach spoils all.
  if (response.Is(Fault::kInvalid) && batch.size() > 1) {
    for (const auto& wish : batch) {
      wish->goes_alone = true;
    }
    co_return;
  }
  std::vector<MetaStore::Changes> answers = etcd_json::ParseRanges(batch.size(), *response);
  for (size_t i = 0; i < batch.size(); ++i) {
    batch[i]->answer = std::move(answers[i]);
  }
}

}  // namespace harbor
