// Peers depend on these. If one must change, so must the wire's version and docs/formats.md.

#include "mirror/messages.h"

#include "mirror/recollection.h"
#include "testkit/fakes/pinned_message.h"

namespace harbor {
namespace {

const Route kRoute{.log = LogId{1}, .from = ClusterId{2}, .to = ClusterId{3}, .pass_on = true};
const Reign kReign{.founder = ClusterId{4}, .era = 5, .stamp = 6};
const Filter kFilter{.prefixes = {"k"}};
const Term kTerm{.first = 10,
                 .id = TermId{11},
                 .founder = ClusterId{12},
                 .era = 13,
                 .tags = {ClusterId{14}},
                 .stamp = 15,
                 .lead_ms = 16,
                 .date_lead_ms = -17};
const Chunk kChunk{.first = 20,
                   .last = 21,
                   .first_time_ms = 22,
                   .last_time_ms = 23,
                   .compressed = true,
                   .bytes = "z"};
const SiteTime kSiteTime{.steady_ms = 30, .civil_ms = 31, .machines_ms = 32};
const SinkTime kSinkTime{.site = kSiteTime, .leads = {{SpellId{33}, 34}}};
const SourceTime kSourceTime{
    .sink_base = {.id = 35}, .site = kSiteTime, .leads = {{SpellId{33}, 34}}, .slack_ms = 36};
const GrantId kGrant{.epoch = Epoch{40}, .serial = 41};

TEST(GoldenMessages, FindingTheSink) {
  ExpectPinned("mirror.locate", Locate{.log = LogId{1}, .past = Epoch{2}, .wait_ms = 3}, "[1,2,3]");
  ExpectPinned(Location{.name = "dr",
                        .id = ClusterId{1},
                        .logs = 2,
                        .owner = "a:1",
                        .epoch = Epoch{3},
                        .others = {"b:1"}},
               R"(["dr", 1, 2, "a:1", 3, ["b:1"]])");
  ExpectPinned("mirror.probe",
               Probe{.route = kRoute,
                     .last = 50,
                     .last_term = TermId{51},
                     .source_name = "p",
                     .source_addresses = {"a:1"},
                     .to_join = kReign,
                     .news = {kReign, {"q"}},
                     .awaits_room = true},
               R"([[1,2,3,true], 50, 51, "p", ["a:1"], [4,5,6], [[4,5,6], ["q"]], true])");
  ExpectPinned("mirror.news", ReignNews{kReign, {"q"}}, R"([[4,5,6], ["q"]])");
  ExpectPinned(SinkState{.takes_entries = true,
                         .last = 50,
                         .last_term = kTerm,
                         .has_source_last = false,
                         .reign = kReign,
                         .followed = {ClusterId{7}, 8, 9},
                         .origin_name = "p",
                         .filter = kFilter,
                         .seed = {true, ClusterId{60}, 61, "r", 62, TermId{63}},
                         .may_go_back = true,
                         .progress = {{70, 71}, 72, true},
                         .primaries = {"q"},
                         .damage = "d",
                         .wants_rows = true,
                         .lacks_room = false},
               R"([true, 50, [10,11,12,13,[14],15,16,-17], false, [4,5,6], [7,8,9], "p", [["k"]],
                   [true,60,61,"r",62,63], true, [[70,71],72,true], ["q"], "d", true, false])");
}

TEST(GoldenMessages, Shipping) {
  ExpectPinned("mirror.batch",
               Batch{.route = kRoute,
                     .term_before = TermId{50},
                     .term = kTerm,
                     .filter = kFilter,
                     .lag_ms = 51,
                     .chunk = kChunk,
                     .reign = kReign,
                     .time = kSourceTime,
                     .sender = NodeId{52}},
               R"([[1,2,3,true], 50, [10,11,12,13,[14],15,16,-17], [["k"]], 51,
                   [20,21,22,23,true,"z"], [4,5,6], [[0,0,0,35],[30,31,32],[[33,34]],36], 52])");
  ExpectPinned(BatchReceipt{.last = 50,
                            .last_term = TermId{51},
                            .pace_us = 52,
                            .heir = "a:1",
                            .time = kSinkTime,
                            .grant = {.id = kGrant, .term = TermId{53}, .streams = {LogId{20000}}}},
               R"([50, 51, 52, "a:1", [[30,31,32],[[33,34]]], [[40,41], 53, [20000], []]])");
}

TEST(GoldenMessages, Landing) {
  ExpectPinned("mirror.land",
               Land{.route = kRoute,
                    .stream = LogId{20000},
                    .lag_ms = 51,
                    .compressed = true,
                    .batches = "b"},
               R"([[1,2,3,true], 20000, 51, true, "b"])");
  ExpectPinned(LandingBatch{.log = LogId{1}, .grant = kGrant, .term = TermId{50}, .chunk = kChunk},
               R"([1, [40,41], 50, [20,21,22,23,true,"z"]])");
  ExpectPinned(Landed{.held_us = 50}, "[50, {}]");
  ExpectPinned(
      "mirror.check_in",
      CheckIn{.route = kRoute,
              .source = {.name = "p", .addresses = {"a:1"}, .filter = kFilter},
              .lag_ms = 50,
              .time = kSourceTime,
              .confirmed = 51},
      R"([[1,2,3,true], ["p", ["a:1"], [["k"]]], 50, [[0,0,0,35],[30,31,32],[[33,34]],36], 51])");
}

TEST(GoldenMessages, SeedingAndRecalling) {
  ExpectPinned("mirror.seed",
               SeedRows{.route = kRoute,
                        .era = 50,
                        .start = {.position = 51, .time_ms = 52},
                        .history = {{kTerm}},
                        .filter = kFilter,
                        .row_format = 53,
                        .from_row = "a",
                        .next_row = "b",
                        .rows = "c",
                        .newest = {.position = 54, .time_ms = 55},
                        .newest_term = TermId{56},
                        .follows = 57,
                        .follows_term = TermId{58},
                        .reign = kReign,
                        .widening = Widening{kFilter, 59, {{kFilter, 49}}},
                        .tally = {60, 61}},
               R"([[1,2,3,true], 50, [51,52], [[[10,11,12,13,[14],15,16,-17]]], [["k"]], 53,
                   "a", "b", "c", [54,55], 56, 57, 58, [4,5,6], [[["k"]],59,[[[["k"]],49,[]]]], [60,61]])");
  ExpectPinned("mirror.recall",
               Recall{.route = kRoute, .name = "dr", .last = 50, .term = TermId{51}},
               R"([[1,2,3,true], "dr", 50, 51])");
  ExpectPinned("mirror.whereabouts", Whereabouts{{"dr", {"a"}}}, R"([["dr", ["a"], [[]]]])");
  ExpectPinned("mirror.predecessor", Predecessor{.holder = "dr", .name = "p", .reign = kReign},
               R"(["dr", "p", [4,5,6]])");
}

}  // namespace
}  // namespace harbor
