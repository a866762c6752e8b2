#pragma once

// The outcome of asking several parties. Neither type converts to bool: on silence, each caller
// must choose to wait, to refuse, or to go on.

#include <map>
#include <set>

#include "core/runtime/task.h"

namespace harbor {

enum class Truth : uint8_t { kUnknown, kNo, kYes };

template <class Who, class Answer>
class Poll {
 public:
  // It is silent until it has answered.
  void NoteAsked(const Who& who) { silent_.insert(who); }
  // An error is no answer.
  void Note(const Who& who, Result<Answer> result) {
    if (!result.ok()) return NoteAsked(who);
    silent_.erase(who);
    answers_.insert_or_assign(who, std::move(*result));
  }

  const std::map<Who, Answer>& answers() const { return answers_; }
  const std::set<Who>& silent() const { return silent_; }

  // Whether any answer says yes. It takes everyone's answer to say no.
  template <class SaysYes>
  Truth Any(SaysYes says_yes) const {
    for (const auto& [who, answer] : answers_) {
      if (says_yes(answer)) return Truth::kYes;
    }
    return silent_.empty() ? Truth::kNo : Truth::kUnknown;
  }

 private:
  std::map<Who, Answer> answers_;
  std::set<Who> silent_;
};

}  // namespace harbor
