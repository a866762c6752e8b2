#pragma once

// For tests of history. Their keys have the hash tag {b}, which is in log 0.

#include "cli/operate/past_key.h"
#include "testkit/fakes/test_errors.h"
#include "testkit/simulator/clocks_fixture.h"
#include "testkit/simulator/console.h"

namespace harbor::simulate {

class Pasts : public Clocks {
 public:
  static inline const Bytes kKey = "{b}";

  // What the key held at a date.
  struct Mark {
    WallMs date_ms = 0;
    Bytes value;
  };

  using Clocks::Clocks;

  static harbor::Site Console(Site& site) {
    return {site.name(), site.admin().network(), site.admin().meta(), CommandCeiling(site)};
  }

  static void Keep(Site& site, Duration keep, Duration floor = {}) {
    site.ChangeSettings([&](Settings& settings) { settings.history = {keep / 1ms, floor / 1ms}; });
  }

  // Gives the key a new value, which does not compress.
  Mark Change(Site& site, size_t bytes = 8) {
    Bytes value(bytes, ' ');
    std::ranges::generate(value, [this] { return static_cast<char>(rng().Below(256)); });
    Do(site, true, [&](Transaction& data) { data.SetString(kKey, value, 0); });
    RunFor(300ms);
    const WallMs date_ms = WallNow();
    RunFor(300ms);
    return {date_ms, value};
  }

  // Afterwards only history has the states of log 0 so far.
  void TrimAll(Site& site) {
    const Position last = Status(site).last;
    Await("a trim", [&] {
      Checkpoint(site);
      return Status(site).first > last;
    });
  }

  // Each is trimmed from DR before the next.
  std::vector<Mark> ChangeOften(size_t count, Duration between, size_t bytes = 8) {
    std::vector<Mark> marks;
    while (marks.size() < count) {
      marks.push_back(Change(primary(), bytes));
      TrimAll(dr());
      RunFor(between);
    }
    return marks;
  }

  // A missing key reads as "nil".
  Result<Bytes> Read(Site& site, PastTime time, const Bytes& key = kKey) {
    harbor::Site console = Console(site);
    auto found = Attempt(ReadPastKey(console, key, time));
    if (!found.ok()) return found.error();
    const Transaction::Key held = found->reading->transaction().Get(key);
    return held.type == Transaction::Type::kNone ? "nil" : held.value;
  }
  Result<Bytes> Read(Site& site, const Mark& mark) { return Read(site, PastTime{mark.date_ms}); }
  static PastTime AgeOf(const Mark& mark) { return {.age = 1ms * (WallNow() - mark.date_ms)}; }

  Result<PastMoment> Moment(Site& site, PastTime time) {
    harbor::Site console = Console(site);
    return Attempt(FindPastMoment(console, time));
  }

  testing::AssertionResult Remembers(Site& site, const std::vector<Mark>& marks) {
    for (size_t i = 0; i < marks.size(); ++i) {
      Result<Bytes> read = Read(site, marks[i]);
      if (read.ok() && *read == marks[i].value) continue;
      return testing::AssertionFailure()
             << "mark " << i << ": " << (read.ok() ? "a wrong value" : read.error().what());
    }
    return testing::AssertionSuccess();
  }
};

}  // namespace harbor::simulate
