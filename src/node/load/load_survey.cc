#include "node/load/load_survey.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

namespace harbor {
namespace {

// In samples. Stolen time comes in spells, and moves cannot follow those.
constexpr int kLoadSpan = 4;
constexpr int kSpeedSpan = 16;
// A figure changes only once it is off by this factor.
constexpr double kStep = 1.12;
// An idle log still takes memory, and may wake.
constexpr double kLeastWeight = 20;
constexpr double kLeastSpeed = 25;
constexpr double kMostSpeed = 400;
// A commit in coded stripes calls more holders, and cold reads share fewer calls.
constexpr double kCostOfCoding = 1.25;
// Below this share of the cores, the logs' rates say little of what they will be.
constexpr double kLeastTellingUse = 0.05;

double Seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

template <class T>
T InSteps(double measured, T published) {
  const auto was = static_cast<double>(published);
  const bool is_close = measured <= was * kStep && measured >= was / kStep;
  return is_close ? published : static_cast<T>(std::llround(measured));
}

double MedianOf(const std::map<uint64_t, double>& speeds) {
  std::vector<double> all;
  std::ranges::copy(std::views::values(speeds), std::back_inserter(all));
  std::ranges::sort(all);
  return all.empty() ? 1 : std::max(all[all.size() / 2], 1.0);
}

std::vector<uint32_t> WeightsOf(const std::vector<uint64_t>& work, std::vector<uint32_t> weights) {
  weights.resize(work.size(), kUsual);
  const double sum = std::accumulate(work.begin(), work.end(), 1.0);
  for (size_t log = 0; log < work.size(); ++log) {
    const double weight = kUsual * static_cast<double>(work[log] * work.size()) / sum;
    weights[log] = InSteps(std::max(weight, kLeastWeight), weights[log]);
  }
  return weights;
}

}  // namespace

void LoadSurvey::Mean::Add(double sample, int span) {
  samples = std::min(samples + 1, span);
  value += (sample - value) / samples;
}

void LoadSurvey::Note(NodeId id, const LoadReading& reading, Instant now) {
  Node& node = nodes_[id];
  if (node.last.machine != reading.machine) node = {};
  node.speed.Add(reading.power.speed, kSpeedSpan);
  // A count that falls is of a new process.
  if (node.at != Instant{} && now > node.at && reading.cpu_us >= node.last.cpu_us) {
    node.cpu.Add(Seconds((reading.cpu_us - node.last.cpu_us) * 1us) / Seconds(now - node.at),
                 kLoadSpan);
    node.stolen.Add(std::min<uint32_t>(reading.power.stolen_percent, 100), kSpeedSpan);
  }
  node.last = reading;
  node.at = now;
  for (const LogWork& work : reading.logs) {
    Log& log = logs_[work.log];
    if (log.last.epoch == work.epoch && now > log.at && work.work >= log.last.work) {
      log.rate.Add(static_cast<double>(work.work - log.last.work) / Seconds(now - log.at),
                   kLoadSpan);
    }
    log.last = work;
    log.at = now;
  }
}

void LoadSurvey::ForgetRates() {
  logs_.clear();
  for (auto& [id, node] : nodes_) {
    node.cpu = {};
  }
}

std::optional<PrimaryLoad> LoadSurvey::OwnLoad(const View& view) const {
  PrimaryLoad load{.is_coded = view.settings.code.k > 1};
  for (uint32_t number = 0; number < view.log_count(); ++number) {
    const auto log = logs_.find(LogId{number});
    if (log == logs_.end() || log->second.rate.samples == 0) return std::nullopt;
    load.work.push_back(std::llround(log->second.rate.value));
  }
  for (const auto& [id, node] : nodes_) {
    const Member* member = view.Find(id);
    if (member == nullptr || !member->Alive()) continue;
    load.cpu += std::llround(node.cpu.value * node.speed.value);
  }
  return load;
}

std::map<uint64_t, double> LoadSurvey::SpeedsOfMachines(const View& view) const {
  std::map<uint64_t, Mean> means;
  for (const auto& [id, node] : nodes_) {
    const Member* member = view.Find(id);
    if (member == nullptr || member->duty == Duty::kEvicted) continue;
    means[node.last.machine].Add(node.speed.value * (1 - node.stolen.value / 100), INT_MAX);
  }
  std::map<uint64_t, double> speeds;
  for (const auto& [machine, mean] : means) {
    speeds[machine] = mean.value;
  }
  return speeds;
}

LoadMap LoadSurvey::Draw(const View& view, const LoadMap& published,
                         const std::optional<PrimaryLoad>& load) const {
  const std::map<uint64_t, double> speeds = SpeedsOfMachines(view);
  const double median = MedianOf(speeds);
  LoadMap map{.weights = published.weights, .demand = published.demand};
  std::map<uint64_t, uint32_t> machines;
  for (const auto& [id, member] : view.members) {
    if (member.duty == Duty::kEvicted) continue;
    const auto known = published.nodes.find(id);
    if (known != published.nodes.end()) map.nodes[id] = known->second;
    if (const auto heard = nodes_.find(id); heard != nodes_.end()) {
      const LoadReading& last = heard->second.last;
      const double speed =
          std::clamp(kUsual * speeds.at(last.machine) / median, kLeastSpeed, kMostSpeed);
      NodeCores& cores = map.nodes[id];
      cores = {last.machine, last.power.millicores, last.power.quota, InSteps(speed, cores.speed)};
      machines[last.machine] = last.power.millicores;
    }
  }
  if (!load || load->work.size() != view.log_count() || speeds.empty()) return map;
  const bool costs_more = view.settings.code.k > 1 && !load->is_coded;
  const double demand =
      1000 * static_cast<double>(load->cpu) * (costs_more ? kCostOfCoding : 1) / median;
  const auto millicores = std::views::values(machines);
  const double least =
      kLeastTellingUse * std::accumulate(millicores.begin(), millicores.end(), 0.0);
  // An idle site's figure would change by a step all the time.
  if (!map.demand || std::max(demand, static_cast<double>(*map.demand)) >= least) {
    map.demand = InSteps(demand, map.demand.value_or(0));
  }
  if (demand >= least) map.weights = WeightsOf(load->work, published.weights);
  return map;
}

uint64_t LoadSurvey::DataBytesOf(LogId log) const {
  const auto found = logs_.find(log);
  return found == logs_.end() ? 0 : found->second.last.data_bytes;
}

}  // namespace harbor
