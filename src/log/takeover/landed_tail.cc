#include "log/takeover/landed_tail.h"

#include "log/commit/collection.h"

namespace harbor {
namespace {

// Where the log's own extents end, without a stripe that is unsure.
Position SureEnd(const Inheritance& found) {
  for (size_t i = found.last_stripes.size(); found.last_is_unsure && i > 0; --i) {
    const std::vector<Chunk> chunks = UnpackStripe<LogStripe>(found.last_stripes[i - 1]).chunks;
    if (!chunks.empty()) return chunks.front().first - 1;
  }
  return found.state.SealedEnd().position;
}

}  // namespace

Task<> CollectLanded(LogContext& context, Inheritance& found) {
  const DirectoryState& state = found.state;
  const Position stored = SureEnd(found);
  Gather<Collected> answers;
  for (const LogId stream : state.grant.streams) {
    const Collect request{.stream = stream,
                          .log = context.claim.log(),
                          .order = {context.claim.epoch(), 0},
                          .grant = state.grant.id,
                          .linearizable = true,
                          .shown = stored};
    answers.Add(Raw(stream), CollectUntilAnswered(context.cluster, request));
  }
  std::vector<Chunk> pool;
  while (answers.pending() > 0) {
    if (auto answer = co_await answers.Next(Now() + 1s)) {
      Collected& collected = *answer->result;
      context.unsure.NoteAnswer(static_cast<LogId>(answer->tag), collected.context,
                                collected.unsure);
      std::ranges::move(collected.chunks, std::back_inserter(pool));
    } else if (!context.standing.HasLost()) {
      context.standing.Become(Standing::Searching{Standing::Searching::Wait::kStreams});
    }
  }
  std::vector<Chunk> landed = TakeFollowing(pool, stored);
  found.landed_through = landed.empty() ? stored : landed.back().last;
  found.landed = TakeFollowing(landed, state.SealedEnd().position);
}

}  // namespace harbor
