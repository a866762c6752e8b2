#pragma once

// A standby's landing streams are more logs, with owners and directories of their own. Each holds
// recent batches of many logs, until their owners have stored them.

#include "cluster/members/ownership.h"
#include "cluster/members/planning.h"

namespace harbor {

// Above any log's number.
constexpr uint32_t kFirstLandingStream = 20000;

inline bool IsLandingStream(LogId log) { return Raw(log) >= kFirstLandingStream; }

// So many logs, and then the streams that a cluster with those may have.
std::vector<LogId> LogsAndPossibleStreams(uint32_t logs);
// Where a log's batches land: first choice, then second.
std::vector<LogId> StreamsFor(const Settings& settings, LogId log);
// The logs, and then the streams that exist. A stream stays once it does, in any role.
std::vector<LogId> LogsAndStreams(const View& view);

// As PlanMoves. Streams are kept apart, in other failure domains where there are enough. With
// `create`, a standby's missing streams are planned too.
std::vector<Move> PlanStreamMoves(const View& view, bool create);

}  // namespace harbor
