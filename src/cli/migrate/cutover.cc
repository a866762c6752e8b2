#include "cli/migrate/cutover.h"

#include <fmt/ranges.h>

#include "cli/load/clock.h"
#include "cli/migrate/write_gate.h"
#include "front/status/words.h"

namespace harbor::migrate {
namespace {

class Cutover {
 public:
  Cutover(Session& session, Duration pause, CutoverTries& tries, const ImportConsole& console)
      : session_(session),
        pause_(pause),
        tries_(tries),
        console_(console),
        gate_(session.source(), session.succession().ReachedReplicas()) {}

  // Yields false if the pause was too short.
  bool Try() {
    console_.say("Closing the source. If this machine fails now, reopen it: " + HowToReopen());
    const Instant start = load::Now();
    try {
      if (!CloseAndProve()) {
        Reopen();
        console_.say("The pause ran out before both sides were shown to be the same.");
        return false;
      }
      session_.Succeed();
    } catch (const Error&) {
      Reopen();
      throw;
    }
    Announce(TimeSince(start));
    return true;
  }

 private:
  bool CloseAndProve() {
    gate_.Pause(pause_, tries_.watchdog);
    std::ranges::move(session_.CopyChanges(), std::back_inserter(read_in_pauses_));
    if (!gate_.Close()) return false;
    std::ranges::move(session_.CatchUp(), std::back_inserter(read_in_pauses_));
    // A paused server shows an expired key as missing, but still counts it.
    if (!session_.CountsAgree() && gate_.is_closed()) {
      gate_.RemoveExpired(session_.ThoseFoundMissing(read_in_pauses_));
      session_.source().Refresh();
      if (!session_.CountsAgree()) session_.CatchUp();
    }
    if (!gate_.is_closed()) return false;
    if (!session_.CountsAgree()) session_.FailForCounts();
    session_.CompareIfUnreported(pause_ / 2);
    session_.RequireNoSuccessor();
    return gate_.KeepClosed();
  }

  void Reopen() {
    auto owed = gate_.Reopen();
    console_.say(owed.empty() ? "That try has failed, and the source is as it was before."
                              : "A server of the source may still refuse writes. To end that, " +
                                    HowToReopen());
    tries_.owed_reopenings.merge(owed);
  }

  void Announce(const std::string& took) {
    const std::vector<std::string> closed = gate_.addresses();
    console_.say(
        fmt::format("Cut over in {}. The source now refuses writes, so move the applications.\nTo "
                    "undo that, {}",
                    took, HowToReopen()));
    Save();
    const std::set<std::string>& members = session_.succession().members();
    std::vector<std::string> open(members.begin(), members.end());
    std::erase_if(open,
                  [&](const std::string& one) { return std::ranges::count(closed, one) > 0; });
    if (!open.empty()) {
      console_.say(fmt::format("{} could not be closed, and would take writes after a failover.",
                               ListText(open)));
    }
  }

  void Save() {
    using enum SavedClosing::Place;
    std::vector<std::string> unsaved;
    bool has_rewritten = false;
    for (const auto& [server, saved] : gate_.Save()) {
      has_rewritten |= saved.place == kSettings;
      if (saved.place == kNowhere) unsaved.push_back(server);
      if (saved.place != kUsers) continue;
      console_.say(
          fmt::format("The file of users of {} now lets none write, so send it too: {}; ACL SAVE",
                      server, fmt::join(saved.undoing, "; ")));
    }
    if (has_rewritten) console_.say("Then send CONFIG REWRITE, since the setting has been saved.");
    if (!unsaved.empty()) {
      console_.say(fmt::format("{} cannot save the setting, and would take writes after a restart.",
                               ListText(unsaved)));
    }
  }

  std::string HowToReopen() const {
    const bool has_replicas = gate_.addresses().size() > session_.source().shards().size();
    return fmt::format("send each of its primaries{}: {}", has_replicas ? " and replicas" : "",
                       gate_.ReopeningCommand());
  }

  Session& session_;
  const Duration pause_;
  CutoverTries& tries_;
  const ImportConsole& console_;
  WriteGate gate_;
  std::vector<Bytes> read_in_pauses_;
};

}  // namespace

// Each round has only the changes made during the last, so rounds get shorter if they can.
void CutOver(Session& session, Duration pause, CutoverTries& tries, const ImportConsole& console) {
  constexpr int kMostRoundsWithoutGain = 10;
  session.CatchUp(Session::Resting::kWait);
  session.CompareIfUnreported();
  session.RequireNoSuccessor();
  session.TakeSlowest();
  Cutover cutover(session, pause, tries, console);
  Duration shortest = Duration::max();
  for (int without_gain = 0; without_gain < kMostRoundsWithoutGain && tries.pauses_left > 0;) {
    if (console.wants_stop()) FailStopped();
    const Instant start = load::Now();
    session.CatchUp();
    session.CompareIfUnreported(pause / 2);
    session.RequireNoSuccessor();
    const Duration took = load::Now() - start;
    console.show_progress(fmt::format("catching up, {} behind", TimeSince(start)));
    without_gain = took < shortest - shortest / 10 ? 0 : without_gain + 1;
    shortest = std::min(shortest, took);
    if (took > pause * 2 / 3) continue;
    --tries.pauses_left;
    if (cutover.Try()) return;
    if (!tries.owed_reopenings.empty())
      Fail(Fault::kUnavailable, "the source could not be reopened");
  }
  const auto [key, elements, took] = session.TakeSlowest();
  Fail(Fault::kRefused,
       "did not cut over, since catching up takes {} or more, and the pause may last {}.{} Allow "
       "more with --pause, or try when the source is quieter",
       SpanText(shortest / 1ms), SpanText(pause / 1ms),
       elements == 0 ? ""
                     : fmt::format(" The key {} keeps changing, and has {} elements.", Quoted(key),
                                   CountText(elements)));
}

}  // namespace harbor::migrate
