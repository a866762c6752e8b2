#pragma once

#include "front/resp/protocol/counters.h"
#include "front/status/reading.h"
#include "front/web/process.h"

namespace harbor {

struct NodeFigures {
  const View& view;
  const NodeReading& reading;
  const Totals& totals;
  const RespCounters& clients;
  ProcessUsage process;
};

// Prometheus's text format. It covers this node and its logs only, so that scraping every node is
// linear in the cluster's size. A figure that is not known has no series.
std::string MetricsText(const NodeFigures& figures);

}  // namespace harbor
