// How long landing streams take to commit on noisy hosts, and what they send, in simulated time.
// It charges nothing for CPU.
//
//   streams_bench SEED NOISE
//
// NOISE is in percent of that of journal/where-the-time-goes.md.

#include <spdlog/spdlog.h>

#include "bench/streams/noisy_hosts.h"
#include "cluster/members/placement/landing_streams.h"
#include "mirror/wire/messages.h"
#include "storage/blocks/messages.h"

namespace harbor::simulate {
namespace {

constexpr uint32_t kLogs = 16;
// A tenth of Tidewater's rate for each log, in writes that are ten times as large.
constexpr Duration kGap = 2ms;
constexpr size_t kValueBytes = 600;
// The load map takes a while to tell the noisy hosts.
constexpr Duration kIdleTime = 90s;
constexpr Duration kWarmingTime = 4s;
constexpr Duration kMeasuredTime = 15s;

Plan NoisyPlan() {
  Plan plan = MakePlan(Topology::kPair, {10, 4});
  plan.sites[0].nodes = 32;
  plan.sites[1].nodes = 48;
  plan.logs = kLogs;
  plan.every_value_bytes = kValueBytes;
  plan.expiring_share = 0;
  plan.places_by_load = true;
  plan.options.open_log = {};
  plan.options.blocks.journal_bytes = BlockStoreOptions{}.journal_bytes;
  plan.engine.buffer_bytes = 64 * kMiB;
  return plan;
}

std::string Quantiles(std::vector<Duration> times) {
  std::ranges::sort(times);
  const auto at = [&](size_t percent) {
    return std::chrono::duration<double, std::milli>(times.at(times.size() * percent / 100));
  };
  return fmt::format("{:.1f} {:.0f}", at(50).count(), at(99).count());
}

class Run {
 public:
  Run(uint64_t seed, double noise) : pair_(NoisyPlan(), seed), hosts_(pair_, noise, seed) {
    pair_.intercept = [this](const Scenario::Message& message) {
      Note(message);
      return hosts_.FateOf(message);
    };
    pair_.RunFor(kIdleTime);
    for (const LogId log : pair_.logs()) {
      writers_.Spawn(KeepWriting(log));
    }
    pair_.RunFor(kWarmingTime);
    sites_.clear();
    writes_.clear();
    pair_.RunFor(kMeasuredTime);
  }

  void Print() {
    fmt::print("write p50 p99 ms: {}", Quantiles(writes_));
    const auto written = static_cast<double>(writes_.size() * kValueBytes);
    for (const char* name : {"primary", "dr"}) {
      const OfSite& site = sites_.at(name);
      fmt::print(" | {}: lander {}, stream calls/s {}, bytes {:.1f}x + {:.1f}x", name,
                 Quantiles(site.landings), site.stream_calls / (kMeasuredTime / 1s),
                 static_cast<double>(site.stream_bytes) / written,
                 static_cast<double>(site.other_bytes) / written);
    }
    fmt::print("\n");
  }

 private:
  struct OfSite {
    std::vector<Duration> landings;  // From a call to a lander until that answers.
    size_t stream_calls = 0;
    size_t stream_bytes = 0;
    size_t other_bytes = 0;
  };

  void Note(const Scenario::Message& message) {
    OfSite& site = sites_[message.reply == nullptr ? message.to.site : message.from.site];
    if (message.method == AppendBlocks::kMethod && message.reply == nullptr) {
      const bool is_of_stream = IsLandingStream(Unpack<AppendBlocks>(message.request).copy.log);
      site.stream_calls += is_of_stream ? 1 : 0;
      (is_of_stream ? site.stream_bytes : site.other_bytes) += message.request.size();
    }
    if (message.method != AppendPieces::kMethod && message.method != Land::kMethod) return;
    const uint32_t call = Crc32c(message.request);
    if (message.reply == nullptr) {
      sent_at_[call] = Now();
    } else if (const auto sent = sent_at_.extract(call)) {
      site.landings.push_back(Now() - sent.mapped());
    }
  }

  Task<> KeepWriting(LogId log) {
    for (Node* owner = nullptr;; co_await Sleep(pair_.rng().Between(0us, 2 * kGap))) {
      if (owner == nullptr || !owner->Find(log)) owner = pair_.primary().Owner(log);
      if (owner != nullptr) writers_.Spawn(Write(*owner, log));
    }
  }

  Task<> Write(Node& owner, LogId log) {
    const Instant began = Now();
    const auto written = co_await Try(
        pair_.clients().Send(pair_.primary(), owner, log, Clients::Request::kBlindWrite));
    if (written.ok()) writes_.push_back(Now() - began);
  }

  Scenario pair_;
  NoisyHosts hosts_;
  std::map<uint32_t, Instant> sent_at_;
  std::map<std::string, OfSite> sites_;
  std::vector<Duration> writes_;
  Scope writers_;
};

}  // namespace
}  // namespace harbor::simulate

int main(int argc, char** argv) {
  if (argc != 3) {
    fmt::print(stderr, "usage: streams_bench SEED NOISE\n");
    return 2;
  }
  spdlog::set_level(spdlog::level::err);
  harbor::simulate::Run(std::stoul(argv[1]), std::stod(argv[2]) / 100).Print();
}
