#include "log/takeover/census_answers.h"

#include <ranges>

#include "core/runtime/promise.h"
#include "log/takeover/later_copies.h"

namespace harbor {
namespace {

Task<Tally> Answer(Party self, const BlockStore& store, EtcdMemory memory, AnswerCensus request) {
  Tally tally{.heard = {{self.node, self.incarnation}}, .memories = {{std::move(memory)}}};
  for (const LogId log : request.directories_of) {
    for (const StoredCopy& copy : store.Directories(log).copies) {
      tally.copies.push_back({self.node, copy.id});
    }
  }
  co_return tally;
}

Task<> CollectBeyond(BlockStore& store, std::vector<CopiesBeyond> questions,
                     std::vector<CopyId>& found) {
  const std::vector<LogId> held = store.Logs();
  for (const auto& [last_extent, before_generation] : questions) {
    if (!std::ranges::binary_search(held, last_extent.log)) continue;
    Result<CopyList> list = co_await Try(store.List(last_extent.log));
    if (!list.ok()) continue;
    bool has_table = false;
    for (const StoredCopy& copy : list->copies | std::views::reverse) {
      if (GenerationOf(copy.id.epoch) >= before_generation) continue;
      if (!IsBeyond(copy.id, last_extent)) continue;
      if (copy.id.kind == StreamKind::kTable && std::exchange(has_table, true)) continue;
      found.push_back(copy.id);
    }
  }
}

Task<std::vector<CopyId>> ListBeyond(BlockStore& store, ListCopiesBeyond request) {
  std::vector<CopyId> found;
  co_await FirstOf(CollectBeyond(store, std::move(request.beyond), found),
                   Pause(ListCopiesBeyond::kListingTime));
  co_return found;
}

}  // namespace

void ServeCensusAnswers(RpcServer& server, BlockStore& store, std::function<EtcdMemory()> recall) {
  server.Handle<AnswerCensus>([&server, &store, recall = std::move(recall)](AnswerCensus request) {
    return Answer(server.self(), store, recall(), std::move(request));
  });
  server.Handle<ListCopiesBeyond>(
      [&store](ListCopiesBeyond request) { return ListBeyond(store, std::move(request)); });
}

}  // namespace harbor
