#pragma once

// Landing streams are more logs, with owners and directories of their own. Each holds recent
// batches of many logs, until their owners have stored them. The first few are shared by quiet
// nodes, and the rest are there for busy ones. All of this decides only what a commit costs: a log
// relies on the streams that its grant names. See journal/stream-placement.md.

#include "cluster/members/placement/ownership.h"
#include "cluster/members/placement/planning.h"

namespace harbor {

// Above any log's number.
constexpr uint32_t kFirstLandingStream = 20000;
constexpr uint32_t kMostStreams = 1024;

inline bool IsLandingStream(LogId log) {
  return Raw(log) >= kFirstLandingStream && Raw(log) < kFirstLandingStream + kMostStreams;
}

// So many logs, and then every stream that any release may have made beside them.
std::vector<LogId> LogsAndPossibleStreams(uint32_t logs);
// A stream stays once it exists, in any role.
std::vector<LogId> ExistingStreams(const View& view);
// The logs, and then the streams that exist.
std::vector<LogId> LogsAndStreams(const View& view);
// Those, and then the logs of the branches.
std::vector<LogId> AllLogs(const View& view);
// Of those.
bool OwnsAnyLog(const View& view, NodeId node);

// The shared streams that do the work once this site is the primary.
std::vector<LogId> FirstChoicesAsPrimary(const View& view);
// The two shared streams for the batches of one node, of this site or another: first choice, then
// second. They may not exist yet. When nodes fail or streams move, only a second changes, so as to
// be on another machine than the first.
std::vector<LogId> SharedStreamsFor(const View& view, NodeId sender);
// Where this site's node commits its clients' writes: first choice, then second. A busy node's
// first is one that it owns. Empty until both exist.
std::vector<LogId> StreamsOfNode(const View& view, NodeId node);

// As PlanMoves. Streams are kept apart, in other failure domains where there are enough. With
// `create`, the missing shared streams are planned too, and one for each busy node that has none.
std::vector<Move> PlanStreamMoves(const View& view, bool create);
// Shared streams gather on the nodes that stop last or start first. This yields one move that
// parts them, or else one that takes a stream from a noisy machine to a calm one, if there is any.
std::vector<Move> PlanStreamSpread(const View& view);

}  // namespace harbor
