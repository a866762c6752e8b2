#pragma once

#include <nlohmann/json.hpp>

#include "cli/load/read_back.h"

namespace harbor::load {

using Json = nlohmann::ordered_json;

// The seconds of a run that its rate and percentiles describe. Counts are for the whole run.
struct Window {
  size_t from = 0;
  std::optional<size_t> to;  // By default, the end of the load.
};

// With `series`, adds figures for each second and the worst log's lag for each tick.
Json Summarize(const Record& record, Window window, bool series);
std::string DescribeRun(const Json& summary);

Json Summarize(const ReadBackResult& result);
std::string DescribeReadBack(const Json& summary);

Json ToJson(const Complaints& complaints);
// One line, even if a server's message is not UTF-8.
std::string Dump(const Json& json);

}  // namespace harbor::load
