#include "storage/repair/listings.h"

#include <algorithm>

namespace harbor {
namespace {

constexpr Duration kFirstPatience = 10s;
constexpr Duration kLongestPatience = 160s;

}  // namespace

Task<CopyList> Listings::List(NodeId node, LogId log) {
  const Member* member = cluster_.view().Find(node);
  const Process process{node, member != nullptr ? member->incarnation : Incarnation{}};
  const auto [line, is_new] = wanted_.try_emplace(process);
  const Future<CopyList> list = line->second.emplace_back(log).list;
  if (is_new) scope_.Spawn(Fetch(process));
  co_return co_await list.Get();
}

Task<> Listings::Fetch(Process process) {
  const NodeId node = process.first;
  std::deque<Wanted>& line = wanted_.at(process);
  while (!line.empty()) {
    ListCopiesOfLogs request;
    std::ranges::transform(line, std::back_inserter(request.logs), &Wanted::log);
    auto lists = co_await Call(node, request);
    if (lists.ok()) {
      HARBOR_CHECK(!lists->empty() && lists->size() <= request.logs.size());
      for (CopyList& list : *lists) {
        table_bytes_[node] = list.table_bytes;
        line.front().list.Set(std::move(list));
        line.pop_front();
      }
      continue;
    }
    // One log's folder may be bad, and the others sound.
    for (size_t failed = lists.Is(Fault::kIo) ? 1 : request.logs.size(); failed > 0; --failed) {
      line.front().list.Set(lists.error());
      line.pop_front();
    }
  }
  wanted_.erase(process);
}

Task<Result<std::vector<CopyList>>> Listings::Call(NodeId node, ListCopiesOfLogs request) {
  Patience& patience = patience_.try_emplace(node, kFirstPatience, kLongestPatience).first->second;
  const Duration given = patience.get();
  const Instant asked = Now();
  auto lists = co_await Try(cluster_.Call(node, request, {Priority::kFlush, given}));
  if (lists.Is(Fault::kTimeout)) patience.NoteTimeout(given);
  if (lists.ok()) patience.NoteAnswer(Now() - asked);
  co_return lists;
}

}  // namespace harbor
