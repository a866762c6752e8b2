#include "cli/chaos/nemesis.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "cli/chaos/etcd_rot.h"
#include "cli/load/clock.h"

namespace harbor::load {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxFlips = 20;

// The node may be writing and deleting these files, so any step may find one gone.
size_t FlipBits(const fs::path& folder, Dice& dice) {
  std::vector<fs::path> files;
  std::error_code error;
  for (fs::recursive_directory_iterator item(folder, error), end; !error && item != end;
       item.increment(error)) {
    std::error_code gone;
    if (item->is_regular_file(gone)) files.push_back(item->path());
  }
  std::ranges::sort(files);

  size_t flipped = 0;
  for (size_t tries = 1 + dice.Below(kMaxFlips); tries > 0 && !files.empty(); --tries) {
    std::fstream file(dice.Pick(files), std::ios::in | std::ios::out | std::ios::binary);
    const std::streamoff size = file.seekg(0, std::ios::end).tellg();
    if (size <= 0) continue;
    const std::streamoff offset = dice.Below(size);
    const int byte = file.seekg(offset).get();
    if (file.seekp(offset).put(char(byte ^ (1 << dice.Below(8)))).flush()) ++flipped;
  }
  return flipped;
}

}  // namespace

const std::map<std::string, Mishap>& MishapsByName() {
  using enum Mishap;
  static const std::map<std::string, Mishap> kNames = {{"kill", kKill},
                                                       {"stop", kStop},
                                                       {"pause", kPause},
                                                       {"wipe", kWipe},
                                                       {"rollback", kRollback},
                                                       {"rot", kRot},
                                                       {"swap", kSwap},
                                                       {"foreign", kForeign},
                                                       {"twin", kTwin},
                                                       {"etcd", kEtcd},
                                                       {"checkpoint", kCheckpoint},
                                                       {"link", kLink},
                                                       {"switchover", kSwitchover},
                                                       {"promote", kPromote},
                                                       {"clock", kClock},
                                                       {"rival", kRival},
                                                       {"abandon", kAbandon},
                                                       {"unwritable", kUnwritable},
                                                       {"stutter", kStutter},
                                                       {"cpu", kCpu},
                                                       {"path", kPath},
                                                       {"overrun", kOverrun},
                                                       {"delay", kDelay}};
  return kNames;
}

std::string NameOf(Mishap mishap) {
  return std::ranges::find(MishapsByName(), mishap, &std::pair<const std::string, Mishap>::second)
      ->first;
}

void Retry(Duration patience, const std::function<void()>& attempt) {
  const Instant deadline = Now() + patience;
  while (true) {
    try {
      return attempt();
    } catch (const Error& error) {
      if (Now() > deadline) Fail(error.fault(), "after {} s, {}", patience / 1s, error.what());
    }
    std::this_thread::sleep_for(100ms);
  }
}

Nemesis::Nemesis(PairFolder& pair, std::string cluster, size_t tolerance, Dice dice,
                 Duration patience)
    : pair_(pair),
      cluster_(std::move(cluster)),
      tolerance_(tolerance),
      dice_(dice),
      patience_(patience),
      nodes_(pair.Names(cluster_, "node")) {}

Mishap Nemesis::Strike(const std::vector<Mishap>& choices) {
  if (damaged_.size() == tolerance_) AwaitRepair();
  const Mishap mishap = dice_.Pick(choices);
  if (mishap == Mishap::kKill) Restart(PickVictims(), SIGKILL);
  if (mishap == Mishap::kStop) Restart(PickVictims(), SIGTERM);
  if (mishap == Mishap::kPause) Pause(PickVictims());
  if (mishap == Mishap::kWipe) Wipe();
  if (mishap == Mishap::kRollback) Rollback();
  if (mishap == Mishap::kRot) Rot();
  if (mishap == Mishap::kSwap) SwapAddresses();
  if (mishap == Mishap::kForeign) InsertForeignDisk();
  if (mishap == Mishap::kTwin) StartTwin();
  if (mishap == Mishap::kEtcd) BreakEtcd();
  if (mishap == Mishap::kCheckpoint) Checkpoint();
  if (mishap == Mishap::kUnwritable) FreezeDisks();
  if (mishap == Mishap::kDelay) RerouteLink();
  if (mishap == Mishap::kStutter) TakeTurns("stutter", 20ms, 150ms);
  if (mishap == Mishap::kCpu) TakeTurns("halve the CPU of", 2ms, 8ms);
  if (mishap == Mishap::kPath) SlowPath();
  if (mishap == Mishap::kClock) JumpClocks();
  Hold(0s, 1s);
  return mishap;
}

void Nemesis::AwaitRepair() {
  Note("await repair of", {damaged_.begin(), damaged_.end()});
  Retry(patience_, [&] {
    pair_.OnCluster(cluster_, {"scrub"});
    const nlohmann::json stripes = pair_.Status(cluster_)["stripes"];
    if (stripes["degraded"] != 0 || stripes["unreadable"] != 0) {
      Fail(Fault::kUnavailable, "{} is not repaired: {}", cluster_, stripes.dump());
    }
  });
  damaged_.clear();
  Note("repaired", {});
}

Nemesis::Names Nemesis::Choose(Names names, size_t count) {
  count = std::min(count, names.size());
  for (size_t i = 0; i < count; ++i) {
    std::swap(names[i], names[i + dice_.Below(names.size() - i)]);
  }
  names.resize(count);
  return names;
}

std::vector<std::string> Nemesis::PickVictims() {
  const size_t room = tolerance_ - damaged_.size();
  return Choose(nodes_, dice_.OneIn(2) ? 1 : 1 + dice_.Below(room));
}

void Nemesis::Note(std::string_view what, const Names& names) {
  pair_.Note(fmt::format("{}: {} {}", cluster_, what, fmt::join(names, " ")));
}

void Nemesis::Hold(Duration least, Duration most) {
  std::this_thread::sleep_for(dice_.Between(least, most));
}

void Nemesis::Restart(const Names& victims, int signal, const std::function<void()>& while_down) {
  Note(signal == SIGKILL ? "kill" : "stop", victims);
  // Sometimes one at a time, so that a later victim dies while it takes over from an earlier.
  if (dice_.OneIn(2)) {
    for (const std::string& victim : victims) {
      pair_.End({victim}, signal);
      Hold(0s, 300ms);
    }
  }
  pair_.End(victims, signal);
  while_down();
  Hold(0s, dice_.OneIn(4) ? 0s : 1500ms);
  Note("start", victims);
  pair_.Start(victims);
}

void Nemesis::Pause(const Names& victims) {
  Note("pause", victims);
  pair_.Signal(victims, SIGSTOP);
  Hold(dice_.OneIn(3) ? 200ms : 2s, 5s);
  Note("resume", victims);
  pair_.Signal(victims, SIGCONT);
}

void Nemesis::Wipe() {
  const Names victims = PickVictims();
  damaged_.insert(victims.begin(), victims.end());
  Restart(victims, SIGKILL, [&] {
    Note("wipe", victims);
    for (const std::string& victim : victims) {
      fs::remove_all(pair_.DataOf(victim));
    }
  });
}

// Each rollback restores the disk that the one before it copied.
void Nemesis::Rollback() {
  const fs::path backup = pair_.folder() / (cluster_ + "-chaos-backup");
  if (!backed_up_.empty()) {
    damaged_.insert(backed_up_);
    Restart({backed_up_}, SIGKILL, [&] {
      Note("roll back", {backed_up_});
      fs::remove_all(pair_.DataOf(backed_up_));
      fs::rename(backup, pair_.DataOf(backed_up_));
    });
    backed_up_.clear();
    if (damaged_.size() == tolerance_) return;
  }
  backed_up_ = dice_.Pick(nodes_);
  Restart({backed_up_}, SIGKILL, [&] {
    Note("copy the disk of", {backed_up_});
    fs::remove_all(backup);
    fs::copy(pair_.DataOf(backed_up_), backup, fs::copy_options::recursive);
  });
}

void Nemesis::Rot() {
  const Names victims = PickVictims();
  damaged_.insert(victims.begin(), victims.end());
  // The number of files differs from run to run, and must not shift later choices.
  Dice places(dice_.Below(UINT64_MAX), 0);
  const auto flip = [&] {
    for (const std::string& victim : victims) {
      const size_t flipped = FlipBits(pair_.DataOf(victim) / "blocks", places);
      Note(fmt::format("flip {} bits of", flipped), {victim});
    }
  };
  dice_.OneIn(2) ? flip() : Restart(victims, SIGKILL, flip);
}

void Nemesis::BreakEtcd() {
  const Names all = pair_.Names(cluster_, "etcd");
  if (dice_.OneIn(3)) {
    // Always the same member, so that the others keep a sound copy.
    Dice places(dice_.Below(UINT64_MAX), 0);
    return Restart({all.back()}, SIGKILL, [&] {
      const size_t flipped = RotEtcdValues(pair_.DataOf(all.back()), places);
      Note(fmt::format("flip {} bits of", flipped), {all.back()});
    });
  }
  const Names members = Choose(all, 1 + dice_.Below(all.size()));
  if (dice_.OneIn(3)) return Pause(members);
  if (dice_.OneIn(2)) return Restart(members, SIGKILL);
  // A node dies while nobody can be made its heir.
  const Names victims = PickVictims();
  Note("kill", members);
  pair_.End(members, SIGKILL);
  Restart(victims, SIGKILL, [&] {
    Hold(0s, 2s);
    Note("start", members);
    pair_.Start(members);
  });
}

void Nemesis::JumpClocks() {
  const Names victims = dice_.OneIn(3) ? nodes_ : PickVictims();
  const Duration size = dice_.Between(2s, dice_.OneIn(2) ? 1min : 24h);
  const int64_t skew_ms = (dice_.OneIn(2) ? size : -size) / 1ms;
  const auto skew_file = [this](const std::string& node) {
    return pair_.folder() / (node + ".clock-skew");
  };
  Note(fmt::format("move by {} ms the clock of", skew_ms), victims);
  for (const std::string& victim : victims) {
    std::ofstream(skew_file(victim)) << skew_ms;
  }
  Hold(1s, 3s);
  if (dice_.OneIn(2)) Restart(Choose(victims, 1), dice_.OneIn(2) ? SIGKILL : SIGTERM);
  Note("correct the clock of", victims);
  for (const std::string& victim : victims) {
    fs::remove(skew_file(victim));
  }
  const nlohmann::json status = pair_.Status(cluster_);
  const WallMs now_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms;
  for (const nlohmann::json& log : status["logs"]) {
    if (log["last_time_ms"].is_number() && log["last_time_ms"] > now_ms + 1000) {
      Fail(Fault::kCorrupt, "a wrong clock has put a log of {} ahead: {}", cluster_, log.dump());
    }
  }
}

void Nemesis::Checkpoint() {
  Note("checkpoint", {});
  Retry(patience_, [&] { pair_.OnCluster(cluster_, {"checkpoint"}); });
}

void Nemesis::FreezeDisks() {
  const Names victims = PickVictims();
  Note("refuse the writes of", victims);
  pair_.ForbidWrites(victims);
  Hold(500ms, 5s);
  Restart(victims, SIGKILL);
}

// It lasts until the next change.
void Nemesis::RerouteLink() {
  const Duration round_trip = dice_.Between(2ms, 300ms);
  pair_.Note(fmt::format("give the link a round trip of {} ms", round_trip / 1ms));
  pair_.SetRoundTrip(round_trip);
}

}  // namespace harbor::load
