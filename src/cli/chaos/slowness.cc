// The faults that make a node slow, and leave it up.

#include <csignal>
#include <thread>

#include "cli/chaos/nemesis.h"
#include "cli/load/clock.h"

namespace harbor::load {
namespace {

constexpr Duration kShortestSpell = 2s;
constexpr Duration kLongestSpell = 10s;

}  // namespace

void Nemesis::TakeTurns(std::string_view what, Duration shortest, Duration longest) {
  const Names victims = PickVictims();
  Note(what, victims);
  const Instant end = Now() + dice_.Between(kShortestSpell, kLongestSpell);
  {
    std::vector<std::jthread> threads;
    for (const std::string& victim : victims) {
      threads.emplace_back([&, turns = Dice(dice_.Below(UINT64_MAX), 0)]() mutable {
        while (Now() < end) {
          for (const int signal : {SIGSTOP, SIGCONT}) {
            pair_.Signal({victim}, signal);
            std::this_thread::sleep_for(turns.Between(shortest, longest));
          }
        }
      });
    }
  }
  Note("back to full speed:", victims);
}

void Nemesis::SlowPath() {
  const std::string victim = dice_.Pick(nodes_);
  const std::string extra_ms = std::to_string(dice_.Between(20ms, 1s) / 1ms);
  Note(fmt::format("add {} ms to the link's path to", extra_ms), {victim});
  pair_.OnFolder({"link", "--slow", victim, "--slow-ms", extra_ms});
  Hold(kShortestSpell, kLongestSpell);
  Note("mend the path to", {victim});
  pair_.OnFolder({"link", "--slow", victim, "--slow-ms", "0"});
}

}  // namespace harbor::load
