#include "mirror/source/ship_decision.h"

#include <gtest/gtest.h>

namespace harbor {
namespace {

using enum ShipState;

const Filter kNarrow{{"a"}};

// A healthy standby, which holds a part of its primary's log.
struct Case {
  Peer peer{.name = "dr"};
  SourceFacts source{
      .level = FormatLevel::kNewest, .sink_is_behind = true, .standing = ReignStanding::kFollowed};
  SinkState sink{.takes_entries = true, .last = 5, .level = FormatLevel::kNewest};
};

struct TableRow {
  std::string_view name;
  void (*change)(Case&);
  ShipState next;
  std::string_view says;  // A part of its error if it has one, and otherwise of its problem.
  std::optional<Fault> fault;
  Obstacle obstacle = Obstacle::kOther;
};

// clang-format off
const TableRow kTable[] = {
    {"healthy", [](Case&) {}, kStreaming},
    {"empty", [](Case& c) { c.sink.last = 0; }, kStreaming},
    {"paused", [](Case& c) { c.peer.paused = true; }, kBlocked, "paused"},
    {"paused, and needs a seed", [](Case& c) { c.peer.paused = c.source.sink_needs_seed = true; },
     kBlocked, "paused"},
    {"no standby", [](Case& c) { c.sink.takes_entries = false; }, kBlocked, "not a standby"},
    {"no standby, and lacks nothing",
     [](Case& c) { c.sink.takes_entries = c.source.sink_is_behind = false; }, kBlocked},
    {"lower level", [](Case& c) { c.sink.level = FormatLevel::kUnknown; },
     kBlocked, "level", {}, Obstacle::kLowerLevel},

    {"empty, and the log is trimmed",
     [](Case& c) { c.sink.last = 0; c.source.sink_needs_seed = true; }, kSeeding},
    {"within a seed", [](Case& c) { c.sink.seed.copying = true; }, kSeeding},
    {"behind the trim", [](Case& c) { c.source.sink_needs_seed = true; },
     kBlocked, "new seed", Fault::kRefused, Obstacle::kNeedsSeed},
    {"another log's seed", [](Case& c) { c.source.seed_fit = SeedFit::kNever; },
     kBlocked, "new seed", Fault::kRefused, Obstacle::kNeedsSeed},
    {"a newer seed", [](Case& c) { c.source.seed_fit = SeedFit::kNotYet; },
     kBlocked, "newer", Fault::kUnavailable},

    {"wider than the source", [](Case& c) { c.source.filter = kNarrow; },
     kBlocked, "keys that this one lacks", Fault::kRefused, Obstacle::kNeedsSeed},
    {"wider than asked", [](Case& c) { c.peer.filter = kNarrow; },
     kStreaming, "old filter", {}, Obstacle::kNeedsSeed},
    {"narrower than asked", [](Case& c) { c.sink.filter = kNarrow; },
     kStreaming, "old filter", {}, Obstacle::kTooNarrow},

    {"an empty relay", [](Case& c) { c.source.standing.reset(); }, kBlocked},
    {"yet to join", [](Case& c) { c.source.standing = ReignStanding::kToBeJoined; }, kProbing},
    {"did not join",
     [](Case& c) { c.source.standing = ReignStanding::kToBeJoined; c.source.asked_to_join = true; },
     kBlocked, "yet to join"},
    {"superseded", [](Case& c) { c.source.standing = ReignStanding::kSuperseded; },
     kBlocked, "later promotion"},
    {"a superseded relay",
     [](Case& c) { c.source.standing = ReignStanding::kSuperseded; c.source.takes_entries = true; },
     kBlocked},
    {"foreign", [](Case& c) { c.source.standing = ReignStanding::kForeign; },
     kBlocked, "other data", Fault::kRefused, Obstacle::kFork},

    {"full", [](Case& c) { c.sink.lacks_room = true; }, kBlocked, "full", Fault::kNoSpace},
    {"full, and yet to join",
     [](Case& c) { c.sink.lacks_room = true; c.source.standing = ReignStanding::kToBeJoined; },
     kProbing},
};
// clang-format on

TEST(DecideShipping, FollowsTheTable) {
  for (const TableRow& row : kTable) {
    SCOPED_TRACE(row.name);
    Case c;
    row.change(c);
    const ShipDecision decision = DecideShipping(c.peer, c.source, c.sink);
    const std::optional<Error>& error = decision.error;
    const std::string text = error ? error->what() : decision.problem.text;
    EXPECT_EQ(decision.next, row.next);
    EXPECT_EQ(error ? std::optional(error->fault()) : std::nullopt, row.fault);
    EXPECT_EQ(error ? decision.error_obstacle : decision.problem.obstacle, row.obstacle);
    EXPECT_EQ(text.empty(), row.says.empty()) << text;
    EXPECT_NE(text.find(row.says), std::string::npos) << text;
    EXPECT_TRUE(decision.filter || decision.next == kBlocked);
  }
}

TEST(DecideShipping, AnEmptyCopyGetsTheNarrowerFilterAndAnyOtherKeepsItsOwn) {
  Case c;
  c.peer.filter = kNarrow;
  EXPECT_EQ(DecideShipping(c.peer, c.source, c.sink).filter, Filter{});
  c.sink.last = 0;
  EXPECT_EQ(DecideShipping(c.peer, c.source, c.sink).filter, kNarrow);
  std::swap(c.peer.filter, c.source.filter);
  EXPECT_EQ(DecideShipping(c.peer, c.source, c.sink).filter, kNarrow);
}

}  // namespace
}  // namespace harbor
