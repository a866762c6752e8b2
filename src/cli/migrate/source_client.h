#pragma once

#include <span>

#include "cli/migrate/source.h"

namespace harbor::migrate {

// One encoded command, which only reads.
struct Question {
  Question(uint32_t for_slot, Bytes encoded) : slot(for_slot), command(std::move(encoded)) {}
  Question(uint32_t for_slot, std::initializer_list<BytesView> words) : slot(for_slot) {
    load::AppendCommand(command, words);
  }

  uint32_t slot;
  Bytes command;
};

// One thread's connections to a source.
class SourceClient {
 public:
  explicit SourceClient(Source& source) : source_(source), client_(source.router().credentials()) {}

  // Pipelines each question to the server of its slot, and yields the replies in order. It waits
  // for a log of Harbor's to move. Any other redirection or outage is thrown. `bytes` is about the
  // most that the replies take.
  std::vector<load::Reply> Ask(std::span<const Question> questions, size_t bytes = 0);
  load::Reply Ask(const Question& question) { return std::move(Ask({&question, 1})[0]); }

  // Shows every key that exists throughout at least once, a page at a time, while `take` yields
  // true.
  void Scan(const std::function<bool(std::vector<Bytes>)>& take);

 private:
  Source& source_;
  load::Client client_;
};

}  // namespace harbor::migrate
