#pragma once

// The node that had a log before did the very same work, so it is the best yardstick of all.

#include <variant>

#include "node/health/symptoms.h"

namespace harbor {

// Tells the heir of a log how late its former owner was.
struct Precedent {
  static constexpr std::string_view kMethod = "node.precedent";
  using Reply = Empty;

  Symptom symptom = Symptom::kDisk;
  int64_t delay_us = 0;
  uint32_t repeats = 0;  // How many moves before have failed to cure it.
  HARBOR_FIELDS(symptom, delay_us, repeats);
};

// Keeps a move that did not help from being repeated. A delay that arrives with a log, and is about
// what the former owner had, belongs to the log. That could be chance, so it is excused only for a
// while, which doubles with each move that fails.
class Precedents {
 public:
  // `own` is this node's delays. It must outlive this object.
  explicit Precedents(const Delays& own) : own_(own) {}

  void Receive(const Precedent& precedent, Instant now);
  // To be called after each period.
  void Review(Instant now);
  bool Excuses(Symptom symptom, Instant now) const;
  void NoteShunned(Symptom symptom);
  void NoteRecovered() { state_ = {}; }
  // What the heir of one of this node's logs should be told now.
  std::optional<Precedent> Bequest() const;

 private:
  struct Inherited {
    Precedent precedent;
    Instant received;
    std::optional<Instant> last_late;
  };
  struct Shunned {
    Precedent precedent;
  };

  const Delays& own_;
  std::variant<std::monostate, Inherited, Shunned> state_;
};

}  // namespace harbor
