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
// But a machine that has no time left in two readings is building a queue, and the better of them
// counts in full. One alone is often a spike that has passed before a log can move.
constexpr uint32_t kNoTimeLeftPercent = 88;
// A machine that asks for less says little of how it would be served under load.
constexpr uint32_t kLeastAskedPercent = 50;
// With what is stolen. A node whose loop stays so busy falls behind its clients.
constexpr uint32_t kSpentLoopPercent = 95;
// But an heir has a cold cache and the move's backlog. To count that would move its logs again.
constexpr int kReadingsToCatchUp = 5;
// A machine that falls behind while most others do not is slower than it measures, whatever the
// cause. Unless it has so many times the mean machine's work, and would take that along.
constexpr double kWorkThatExplains = 1.75;
constexpr size_t kBehindAtMostOneIn = 3;
// At each reading. The least makes a machine give up one of two logs, but not its last.
constexpr double kLossOfStanding = 0.2;
constexpr double kGainOfStanding = 0.001;
constexpr double kLeastStanding = 0.55;
// A figure changes only once it is off by this factor.
constexpr double kStep = 1.12;
// An idle log still takes memory, and may wake.
constexpr double kLeastWeight = 20;
constexpr double kLeastSpeed = 25;
constexpr double kMostSpeed = 400;
// Otherwise the few fastest machines would be every log's heir.
constexpr double kClearlyFaster = 125;
// The percent of stolen time from which each level of noise begins.
constexpr std::array kNoiseBounds = {4.0, 10.0, 20.0};
constexpr int kSamplesForNoise = 5;
// On a machine that the nodes hardly use, and beyond this factor, the rest is other programs' work.
constexpr double kLeastUseForOverhead = 0.1;
constexpr double kMostOverhead = 2;
// A commit in coded stripes calls more holders, and cold reads share fewer calls.
constexpr double kCostOfCoding = 1.25;
// Below this share of the cores, the logs' rates say little of what they will be.
constexpr double kLeastTellingUse = 0.05;

double Seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

// In percent.
double StolenOf(const CpuPower& power) { return std::min<uint32_t>(power.stolen_percent, 100); }
double AskedOf(const CpuPower& power) { return StolenOf(power) + power.busy_percent; }
double DeniedOf(const CpuPower& power) {
  return 100 * StolenOf(power) / std::max<double>(AskedOf(power), kLeastAskedPercent);
}

template <class T>
T InSteps(double measured, T published) {
  const auto was = static_cast<double>(published);
  const bool is_close = measured <= was * kStep && measured >= was / kStep;
  return is_close ? published : static_cast<T>(std::llround(measured));
}

double MedianOf(std::vector<double> all) {
  std::ranges::sort(all);
  return all.at(all.size() / 2);
}

uint32_t SpeedOf(double measured, uint32_t published) {
  const bool is_a_little_faster = measured > kUsual && measured < kClearlyFaster;
  return InSteps(is_a_little_faster && published <= kUsual
                     ? kUsual
                     : std::clamp(measured, kLeastSpeed, kMostSpeed),
                 published);
}

uint8_t NoiseOf(double stolen_percent, uint8_t published) {
  const auto level = [](double percent) {
    return static_cast<uint8_t>(std::ranges::upper_bound(kNoiseBounds, percent) -
                                kNoiseBounds.begin());
  };
  return std::clamp(published, level(stolen_percent / kStep), level(stolen_percent * kStep));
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
    node.machine_cpu.Add(1e-5 * reading.power.busy_percent * reading.power.millicores, kLoadSpan);
    const bool is_spent = StolenOf(reading.power) + reading.power.loop_percent >= kSpentLoopPercent;
    if (reading.logs.size() > node.last.logs.size()) node.spent_readings = -kReadingsToCatchUp;
    node.spent_readings = is_spent ? node.spent_readings + 1 : std::min(node.spent_readings + 1, 0);
    const bool is_starved =
        std::min(AskedOf(reading.power), AskedOf(node.last.power)) >= kNoTimeLeftPercent;
    const auto note = [&](Mean& mean, double (*figure)(const CpuPower&)) {
      mean.Add(figure(reading.power), kSpeedSpan);
      if (!is_starved) return;
      mean.value = std::max(mean.value, std::min(figure(reading.power), figure(node.last.power)));
    };
    note(node.stolen, StolenOf);
    note(node.denied, DeniedOf);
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
    log.owner = id;
    log.at = now;
  }
  const double change = LagsAlone(node) ? -kLossOfStanding : kGainOfStanding;
  node.standing = std::clamp(node.standing + change, kLeastStanding, 1.0);
}

void LoadSurvey::ForgetRates() {
  logs_.clear();
  for (auto& [id, node] : nodes_) {
    node.cpu = node.machine_cpu = {};
    node.spent_readings = 0;
    node.standing = 1;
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

LoadSurvey::Machines LoadSurvey::Summarize(const View& view) const {
  Machines machines;
  for (const auto& [id, node] : nodes_) {
    const Member* member = view.Find(id);
    if (member == nullptr || member->duty == Duty::kEvicted) continue;
    Machine& machine = machines[node.last.machine];
    machine.millicores = node.last.power.millicores;
    machine.speed.Add(node.speed.value * node.standing * (1 - node.denied.value / 100), INT_MAX);
    if (!member->Alive()) continue;
    if (node.stolen.samples >= kSamplesForNoise) machine.stolen.Add(node.stolen.value, INT_MAX);
    machine.cpu.Add(node.machine_cpu.value, INT_MAX);
    machine.cpu_of_nodes += node.cpu.value;
  }
  return machines;
}

bool LoadSurvey::LagsAlone(const Node& node) const {
  if (!node.FallsBehind()) return false;
  std::map<uint64_t, bool> is_behind;
  for (const auto& [id, other] : nodes_) {
    is_behind[other.last.machine] |= other.FallsBehind();
  }
  const size_t machines = is_behind.size();
  if (std::ranges::count(is_behind | std::views::values, true) * kBehindAtMostOneIn > machines) {
    return false;
  }
  double own = 0;
  double all = 0;
  for (const auto& [id, log] : logs_) {
    all += log.rate.value;
    if (nodes_.at(log.owner).last.machine == node.last.machine) own += log.rate.value;
  }
  return own < kWorkThatExplains * all / static_cast<double>(machines);
}

// The logs of a node that falls behind do less than they are asked to. If they lost weight for
// that, the node would seem to have room.
std::vector<uint64_t> LoadSurvey::WorkOffered(std::vector<uint64_t> done,
                                              const LoadMap& published) const {
  const uint64_t mean = std::accumulate(done.begin(), done.end(), uint64_t{0}) / done.size();
  for (uint32_t number = 0; number < done.size(); ++number) {
    const auto log = logs_.find(LogId{number});
    if (log == logs_.end() || !nodes_.at(log->second.owner).FallsBehind()) continue;
    const uint32_t weight = number < published.weights.size() ? published.weights[number] : 0;
    done[number] = std::max(done[number], mean * weight / kUsual);
  }
  return done;
}

std::optional<double> LoadSurvey::OverheadOf(const Machines& machines) {
  std::vector<double> ratios;
  for (const auto& [id, machine] : machines) {
    if (1000 * machine.cpu_of_nodes < kLeastUseForOverhead * machine.millicores) continue;
    ratios.push_back(std::clamp(machine.cpu.value / machine.cpu_of_nodes, 1.0, kMostOverhead));
  }
  return 2 * ratios.size() > machines.size() ? std::optional(MedianOf(ratios)) : std::nullopt;
}

LoadMap LoadSurvey::Draw(const View& view, const LoadMap& published,
                         const std::optional<PrimaryLoad>& load) const {
  const Machines machines = Summarize(view);
  if (machines.empty()) return published;
  std::vector<double> speeds;
  double least = 0;
  for (const auto& [id, machine] : machines) {
    speeds.push_back(machine.speed.value);
    least += kLeastTellingUse * machine.millicores;
  }
  const double median = std::max(MedianOf(speeds), 1.0);
  LoadMap map = published;
  map.nodes.clear();
  for (const auto& [id, member] : view.members) {
    if (member.duty == Duty::kEvicted) continue;
    const auto known = published.nodes.find(id);
    if (known != published.nodes.end()) map.nodes[id] = known->second;
    if (const auto heard = nodes_.find(id); heard != nodes_.end()) {
      const LoadReading& last = heard->second.last;
      const Machine& machine = machines.at(last.machine);
      NodeCores& cores = map.nodes[id];
      cores = {last.machine, last.power.millicores, last.power.quota,
               SpeedOf(kUsual * machine.speed.value / median, cores.speed), cores.noise};
      if (machine.stolen.samples > 0) cores.noise = NoiseOf(machine.stolen.value, cores.noise);
    }
  }
  if (const std::optional<double> overhead = OverheadOf(machines)) {
    map.overhead = InSteps(kUsual * *overhead, map.overhead);
  }
  if (!load || load->work.size() != view.log_count()) return map;
  const bool costs_more = view.settings.code.k > 1 && !load->is_coded;
  const double demand =
      1000 * static_cast<double>(load->cpu) * (costs_more ? kCostOfCoding : 1) / median;
  // An idle site's figure would change by a step all the time.
  if (!map.demand || std::max(demand, static_cast<double>(*map.demand)) >= least) {
    map.demand = InSteps(demand, map.demand.value_or(0));
  }
  if (demand >= least) {
    map.weights = WeightsOf(WorkOffered(load->work, published), published.weights);
  }
  return map;
}

uint64_t LoadSurvey::DataBytesOf(LogId log) const {
  const auto found = logs_.find(log);
  return found == logs_.end() ? 0 : found->second.last.data_bytes;
}

}  // namespace harbor
