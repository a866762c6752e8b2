#include "node/health/precedent.h"

namespace harbor {
namespace {

// Delays within this factor of each other are alike.
constexpr int kAlike = 4;
// The move has helped if the heir is quick for this long. Clients need seconds to follow a log.
constexpr Duration kProofOfCure = 10s;
constexpr Duration kFirstExcuse = 2min;
constexpr uint32_t kMostDoublings = 6;

bool IsAboutAsLate(const Delays& own, const Precedent& precedent, size_t periods = 3,
                   size_t latest = 16) {
  return own.Reached(precedent.symptom, periods, latest) >= precedent.delay_us * 1us / kAlike;
}

// The last late period may be the takeover's, and one more counts only if it came just before.
bool WasLateBeforeLog(const Delays& own, const Precedent& precedent) {
  return IsAboutAsLate(own, precedent) || IsAboutAsLate(own, precedent, 2, 4);
}

}  // namespace

void Precedents::Receive(const Precedent& precedent, Instant now) {
  // What came before the log is this node's own.
  if (std::holds_alternative<Shunned>(state_) || WasLateBeforeLog(own_, precedent)) return;
  state_ = Inherited{precedent, now};
}

void Precedents::Review(Instant now) {
  Inherited* inherited = std::get_if<Inherited>(&state_);
  if (inherited == nullptr) return;
  if (IsAboutAsLate(own_, inherited->precedent)) {
    inherited->last_late = now;
  } else if (now >= inherited->last_late.value_or(inherited->received) + kProofOfCure) {
    state_ = {};
  }
}

bool Precedents::Excuses(Symptom symptom, Instant now) const {
  const Inherited* inherited = std::get_if<Inherited>(&state_);
  if (inherited == nullptr || inherited->precedent.symptom != symptom) return false;
  const Precedent& precedent = inherited->precedent;
  const int doubled = 1 << std::min(precedent.repeats, kMostDoublings);
  return now < inherited->received + doubled * kFirstExcuse &&
         LevelOf(symptom, own_) < kAlike * precedent.delay_us * 1us;
}

void Precedents::NoteShunned(Symptom symptom) {
  const std::optional<Precedent> before = Bequest();
  const uint32_t repeats = before && before->symptom == symptom ? before->repeats + 1 : 0;
  state_ = Shunned{{symptom, LevelOf(symptom, own_) / 1us, repeats}};
}

std::optional<Precedent> Precedents::Bequest() const {
  if (const Shunned* shunned = std::get_if<Shunned>(&state_)) return shunned->precedent;
  const Inherited* inherited = std::get_if<Inherited>(&state_);
  if (inherited == nullptr || !inherited->last_late) return std::nullopt;
  return inherited->precedent;
}

}  // namespace harbor
