#include "cli/load/report.h"

#include <cmath>

namespace harbor::load {
namespace {

double Milliseconds(Duration duration) { return std::round(duration.count() / 10.0) / 100; }

Json Percentiles(const Histogram& histogram) {
  if (histogram.count() == 0) return nullptr;
  return {{"p50", Milliseconds(histogram.Percentile(50))},
          {"p99", Milliseconds(histogram.Percentile(99))},
          {"p999", Milliseconds(histogram.Percentile(99.9))},
          {"max", Milliseconds(histogram.max())}};
}

Json Counts(const Record& record) {
  uint64_t offered = 0, sent = 0, unknown = 0, refused = 0, covered = 0;
  for (const LaneRecord& lane : record.lanes) {
    offered += lane.offered;
    sent += lane.sent;
    unknown += lane.unknown.CountBelow(lane.sent);
    refused += lane.refused.CountBelow(lane.sent);
    covered += lane.AcknowledgedBelow(lane.covered);
  }
  return {{"seed", record.plan.seed},
          {"requests", record.reads ? "reads" : "writes"},
          {"lanes", record.lanes.size()},
          {"lanes_in_run", record.plan.lanes},
          {"start_unix_seconds", ToSeconds(Duration(record.start_unix_us))},
          {"seconds", ToSeconds(Duration(record.load_us))},
          {"offered", offered},
          {"acknowledged", sent - unknown - refused},
          {"unknown", unknown},
          {"refused", refused},
          {"unsent", offered - sent},
          {"covered", record.lag_measured ? Json(covered) : Json(nullptr)},
          {"wrong", record.measured.wrong.count}};
}

// Whether more than a tenth of a second's worth was answered after the load had ended.
bool IsTooMany(uint64_t late, uint64_t offered, const Record& record) {
  return late * ToSeconds(Duration(record.load_us)) > offered * 0.1;
}

// Whether all was acknowledged, and little of it late.
bool KeptUp(const Record& record, const Json& counts) {
  const double length = ToSeconds(Duration(record.load_us));
  const uint64_t offered = counts["offered"];
  uint64_t late = 0;
  for (size_t i = std::ceil(length); i < record.measured.seconds.size(); ++i) {
    late += record.measured.seconds[i].latency.count();
  }
  return counts["acknowledged"] == offered && !IsTooMany(late, offered, record);
}

// As with writes, late replies count in the percentiles unless the window has an end.
void AddReads(const Record& record, Window window, Json& summary) {
  const ReadMeasurements& reads = *record.measured.reads;
  const double to = window.to ? *window.to : ToSeconds(Duration(record.load_us));
  Histogram latency;
  uint64_t answered = 0, in_time = 0, late = 0;
  for (size_t i = 0; i < reads.seconds.size(); ++i) {
    const uint64_t count = reads.seconds[i].count();
    answered += count;
    if (int64_t(i) * 1s >= Duration(record.load_us)) late += count;
    if (i < window.from || i >= window.to.value_or(SIZE_MAX)) continue;
    latency.Merge(reads.seconds[i]);
    if (i < to) in_time += count;
  }
  summary["reads_offered"] = reads.offered;
  summary["reads_answered"] = answered;
  summary["reads_per_second"] = to > window.from ? std::llround(in_time / (to - window.from)) : 0;
  summary["read_ms"] = Percentiles(latency);
  if (answered < reads.offered || IsTooMany(late, reads.offered, record)) {
    summary["kept_up"] = false;
  }
}

Json WorstOf(const std::vector<int64_t>& ticks_us, Duration from, Duration to) {
  Histogram worst;
  const size_t end_tick = std::min<size_t>(to / kLagTick, ticks_us.size());
  for (size_t tick = from / kLagTick; tick < end_tick; ++tick) {
    worst.Add(Duration(ticks_us[tick]));
  }
  return Percentiles(worst);
}

// Earlier releases asked only owners.
const std::vector<int64_t>& AnyLagOf(const Measurements& measured) {
  return measured.worst_any_lag_us ? *measured.worst_any_lag_us : measured.worst_lag_us;
}

void AddExposure(const ExposureMeasurements& exposure, Window window, Duration to, Json& summary) {
  Histogram each;
  for (size_t i = window.from; i < std::min(window.to.value_or(SIZE_MAX), exposure.seconds.size());
       ++i) {
    each.Merge(exposure.seconds[i]);
  }
  summary["exposure_ms"] = Percentiles(each);
  summary["worst_exposure_ms"] = WorstOf(exposure.worst_us, int64_t(window.from) * 1s, to);
  summary["exposed_at_end"] = exposure.at_end;
}

Json TicksOf(const std::vector<int64_t>& ticks_us) {
  Json ticks = Json::array();
  for (const int64_t lag_us : ticks_us) {
    ticks.push_back(Milliseconds(Duration(lag_us)));
  }
  return ticks;
}

Json Series(const Measurements& measured) {
  Json seconds = Json::array();
  for (const Measurements::Second& second : measured.seconds) {
    seconds.push_back({{"acknowledged", second.latency.count()},
                       {"write_ms", Percentiles(second.latency)},
                       {"lag_ms", Percentiles(second.lag)}});
  }
  for (size_t i = 0; measured.reads && i < measured.reads->seconds.size(); ++i) {
    if (i < seconds.size()) seconds[i]["read_ms"] = Percentiles(measured.reads->seconds[i]);
  }
  Json series = {{"seconds", seconds},
                 {"tick_ms", Milliseconds(kLagTick)},
                 {"worst_lag_ms", TicksOf(measured.worst_lag_us)},
                 {"worst_any_lag_ms", TicksOf(AnyLagOf(measured))}};
  if (measured.exposure) {
    series["worst_exposure_ms"] = TicksOf(measured.exposure->worst_us);
    series["most_exposed_log"] = measured.exposure->worst_log;
  }
  return series;
}

std::string DescribePercentiles(std::string_view label, const Json& percentiles) {
  if (percentiles.is_null()) return "";
  return fmt::format("{:<17} p50 {:.1f} ms, p99 {:.1f} ms, max {:.1f} ms\n", label,
                     percentiles["p50"].get<double>(), percentiles["p99"].get<double>(),
                     percentiles["max"].get<double>());
}

std::string DescribeExamples(std::string_view label, const Json& examples) {
  std::string text;
  for (const auto& example : examples.items()) {
    const uint64_t times = example.value();
    text += fmt::format("{}: {}{}\n", label, example.key(),
                        times > 1 ? fmt::format(" ({} times)", times) : "");
  }
  return text;
}

}  // namespace

Json ToJson(const Complaints& complaints) { return complaints.examples; }

std::string Dump(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

Json Summarize(const Record& record, Window window, bool series) {
  const Measurements& measured = record.measured;
  const Duration length(record.load_us);
  const Duration from = int64_t(window.from) * 1s;
  const Duration to = window.to ? int64_t(*window.to) * 1s : length;

  // Without an end, late replies count in the percentiles, but never in the rate.
  Measurements::Second total;
  uint64_t in_time = 0;
  for (size_t i = window.from; i < std::min(window.to.value_or(SIZE_MAX), measured.seconds.size());
       ++i) {
    total.latency.Merge(measured.seconds[i].latency);
    total.lag.Merge(measured.seconds[i].lag);
    if (int64_t(i) * 1s < to) in_time += measured.seconds[i].latency.count();
  }

  Json summary = Counts(record);
  summary["kept_up"] = KeptUp(record, summary);
  summary["acknowledged_per_second"] = to > from ? std::llround(in_time / ToSeconds(to - from)) : 0;
  summary["write_ms"] = Percentiles(total.latency);
  summary["lag_ms"] = Percentiles(total.lag);
  summary["worst_lag_ms"] = WorstOf(measured.worst_lag_us, from, to);
  summary["worst_any_lag_ms"] = WorstOf(AnyLagOf(measured), from, to);
  if (measured.exposure) AddExposure(*measured.exposure, window, to, summary);
  if (measured.reads) AddReads(record, window, summary);
  summary["wrong_examples"] = ToJson(measured.wrong);
  summary["error_examples"] = ToJson(measured.errors);
  if (series) summary["series"] = Series(measured);
  return summary;
}

std::string DescribeRun(const Json& summary) {
  const auto count = [&](const char* name) { return summary[name].get<uint64_t>(); };
  std::string text = fmt::format(
      "{:<17} {} {} in {:.1f} s, with seed {}\n"
      "{:<17} {} ({} a second); unknown {}, refused {}, unsent {}\n",
      "offered", count("offered"), summary["requests"].get<std::string>(),
      summary["seconds"].get<double>(), count("seed"), "acknowledged", count("acknowledged"),
      count("acknowledged_per_second"), count("unknown"), count("refused"), count("unsent"));
  if (!summary["covered"].is_null()) {
    text += fmt::format("{:<17} {}\n", "covered", count("covered"));
  }
  text += DescribePercentiles("latency", summary["write_ms"]);
  text += DescribePercentiles("lag per write", summary["lag_ms"]);
  text += DescribePercentiles("worst log's lag", summary["worst_lag_ms"]);
  text += DescribePercentiles("by any node", summary["worst_any_lag_ms"]);
  text += DescribePercentiles("worst exposure", summary.value("worst_exposure_ms", Json()));
  if (summary.contains("read_ms")) {
    text += fmt::format("{:<17} {} of {} answered ({} a second)\n", "reads",
                        count("reads_answered"), count("reads_offered"), count("reads_per_second"));
    text += DescribePercentiles("read latency", summary["read_ms"]);
  }
  text += fmt::format("{:<17} {}\n", "wrong answers", count("wrong"));
  text += DescribeExamples("wrong", summary["wrong_examples"]);
  text += DescribeExamples("error", summary["error_examples"]);
  if (count("lanes") < count("lanes_in_run")) {
    text +=
        fmt::format("These are {} of the run's {} lanes.\n", count("lanes"), count("lanes_in_run"));
  }
  if (!summary["kept_up"]) text += "Not all of the offered load was acknowledged in time.\n";
  return text;
}

Json Summarize(const ReadBackResult& result) {
  return {{"ok", result.ok()},
          {"writes_checked", result.writes_checked},
          {"keys_read", result.keys_read},
          {"missing", result.missing.count},
          {"wrong", result.wrong.count},
          {"gaps", result.gaps.count},
          {"unreadable", result.unreadable.count},
          {"uncovered_absent", result.unpromised_absent},
          {"examples",
           {{"missing", ToJson(result.missing)},
            {"wrong", ToJson(result.wrong)},
            {"gap", ToJson(result.gaps)},
            {"unreadable", ToJson(result.unreadable)}}}};
}

std::string DescribeReadBack(const Json& summary) {
  const auto count = [&](const char* name) { return summary[name].get<uint64_t>(); };
  std::string text;
  for (const auto& kind : summary["examples"].items()) {
    text += DescribeExamples(kind.key(), kind.value());
  }
  return text +
         fmt::format(
             "{}: checked {} writes in {} keys; {} missing, {} wrong, {} gaps, {} unreadable "
             "lanes\n",
             summary["ok"] ? "PASS" : "FAIL", count("writes_checked"), count("keys_read"),
             count("missing"), count("wrong"), count("gaps"), count("unreadable"));
}

}  // namespace harbor::load
