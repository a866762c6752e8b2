#pragma once

// What one cluster says to another. The sink alone decides what it takes.

#include "log/commit/rounds.h"
#include "log/format/chunk.h"
#include "log/format/directory_state.h"
#include "log/format/known_lack.h"
#include "mirror/wire/clock_comparison.h"
#include "mirror/wire/relay_messages.h"
#include "mirror/wire/row_tally.h"

namespace harbor {

struct Location {
  std::string name;  // Of the cluster.
  ClusterId id{};
  uint32_t logs = 0;
  Address owner;  // Empty if the log has no live owner.
  Epoch epoch{};
  std::vector<Address> others;  // More nodes to ask next time.

  Callee Owner() const { return PeerAt(name, owner); }
  HARBOR_FIELDS(name, id, logs, owner, epoch, others);
};

// Any node answers.
struct Locate {
  static constexpr std::string_view kMethod = "mirror.locate";
  using Reply = Location;

  LogId log{};
  // The answer waits up to `wait_ms` for an owner of a later epoch than `past`.
  Epoch past{};
  uint16_t wait_ms = 0;
  HARBOR_FIELDS(log, past, wait_ms);
};

struct Route {
  LogId log{};
  ClusterId from{};
  ClusterId to{};
  bool pass_on = false;  // A node that does not own the log is to ask the one that does.
  // Of the connection on which it came from another cluster. Only the log's owner knows the name
  // that goes with `from`, so the first node notes this, whatever the sender put here.
  Added<Signer> signer;

  void NoteSigner(const Signer& caller) {
    if (caller.trust != Trust::kOwnCluster) signer = caller;
  }
  // Throws kRefused if the sender may not use that cluster's name.
  void RequireFrom(const std::string& name) const {
    if (signer) signer->RequireSpeaksFor(name);
  }
  HARBOR_FIELDS(log, from, to, pass_on, signer);
};

// What a cluster knows of its history's promotions. Any node answers, with its own cluster's.
struct ReignNews {
  static constexpr std::string_view kMethod = "mirror.news";
  using Reply = ReignNews;

  Reign latest;
  std::vector<std::string> primaries;  // The names of the clusters that have led it.
  std::string leader;                  // The one that began `latest`, if that is known.
  Added<AwaitedPeers> awaited;         // With a reign to join, so that no entry comes before it.
  HARBOR_FIELDS(latest, primaries, leader, awaited);
};

// Tells a cluster that may ship to the sender where that is now. Any node answers.
struct Whereabouts {
  static constexpr std::string_view kMethod = "mirror.whereabouts";
  using Reply = Empty;

  Origin sender;

  void CheckSender(const Signer& caller) const { caller.RequireSpeaksFor(sender.name); }
  HARBOR_FIELDS(sender);
};

// Where a seed goes on, beside the row that is wanted.
struct SeedProgress {
  RowTally taken;      // The next piece's tally counts on from this.
  WallMs time_ms = 0;  // Of the entry that it started after.
  bool idle = false;   // Its source has sent nothing for a while, so another may finish it.
  HARBOR_FIELDS(taken, time_ms, idle);
};

struct SinkState {
  bool takes_entries = false;  // Whether it is a standby.
  Position last = 0;
  Term last_term;
  bool has_source_last = false;  // Whether it holds the source's last entry, on the same history.
  Reign reign;                   // Of its log.
  Reign followed;                // By its cluster.
  std::string origin_name;
  Filter filter;
  Seed seed;                 // With the row that it wants next.
  bool may_go_back = false;  // It is deposed, so its position is no promise.
  SeedProgress progress;
  std::vector<std::string> primaries;
  // Why the copy cannot be relied on, or empty. If set, the position means nothing.
  std::string damage;
  bool wants_rows = false;  // It has been emptied, perhaps because the whole log does not fit.
  bool lacks_room = false;  // It would refuse again what the source is waiting to send.
  std::optional<SinkTime> time;
  FormatLevel level = FormatLevel::kUnknown;  // Of its log, which takes nothing from a higher one.
  Added<CatchUpGoal> catch_up;                // As it has stored it.
  Added<bool> wants_goal;                     // It has gone back since, so that no longer holds.
  Added<Grant> grant;                         // As a receipt's. Only the log's origin is told it.
  HARBOR_FIELDS(takes_entries, last, last_term, has_source_last, reign, followed, origin_name,
                filter, seed, may_go_back, progress, primaries, damage, wants_rows, lacks_room,
                time, level, catch_up, wants_goal, grant);
};

// Asks, linearizably, where the sink stands. kCorrupt: its log is closed for having lost data.
struct Probe {
  static constexpr std::string_view kMethod = "mirror.probe";
  using Reply = SinkState;

  Route route;
  Position last = 0;
  TermId last_term{};
  std::string source_name;
  std::vector<Address> source_addresses;  // The sender's comes first.
  Reign to_join;  // Set by a source that is about to ship, for the sink's cluster to follow.
  ReignNews news;
  bool awaits_room = false;     // What the source last sent was refused with kNoSpace.
  Added<CatchUpGoal> catch_up;  // From a primary that awaits the sink.
  Added<SourceTime> time;       // As in a batch, since none may follow.
  Added<KnownLack> confirmed;   // The source's watermark, which the answer may lower.

  void CheckSender(const Signer& caller) const { caller.RequireSpeaksFor(source_name); }
  HARBOR_FIELDS(route, last, last_term, source_name, source_addresses, to_join, news, awaits_room,
                catch_up, time, confirmed);
};

// Tells a peer that is new, or holds other data, that the sender has the history of an earlier
// cluster of that peer's name. Any node answers.
struct Predecessor {
  static constexpr std::string_view kMethod = "mirror.predecessor";
  using Reply = Empty;

  std::string holder;  // The cluster that has the data.
  std::string name;    // Of the cluster that it came from.
  Reign reign;

  void CheckSender(const Signer& caller) const { caller.RequireSpeaksFor(holder); }
  HARBOR_FIELDS(holder, name, reign);
};

struct BatchReceipt {
  Position last = 0;  // Committed. At least the batch's last entry.
  TermId last_term{};
  int64_t pace_us = 0;           // How far apart the sink would like batches to be.
  Address heir;                  // Where the log is about to move, if it is.
  std::optional<SinkTime> time;  // The sink's, when it answered.
  // Under which later batches may land. What landed under any other counts no longer, since it was
  // beyond a gap when that grant was revoked.
  Grant grant;
  // From when the batch had a place in a commit. Any wait before that was in a queue.
  uint32_t held_us = 0;
  HARBOR_FIELDS(last, last_term, pace_us, heir, time, grant, held_us);
};

// Consecutive entries of one term. Repeats are ignored; gaps and forks are kRefused.
struct Batch {
  static constexpr std::string_view kMethod = "mirror.batch";
  using Reply = BatchReceipt;

  Route route;
  TermId term_before{};  // Of the entry before the first.
  Term term;             // Its tags include the sender.
  Filter filter;         // What the entries were reduced to.
  int64_t lag_ms = 0;    // As the source sees it, to steer the sink's repair.
  Chunk chunk;
  Reign reign;  // Of the sender's log.
  std::optional<SourceTime> time;
  NodeId sender{};                           // All of one node's logs are granted the same streams.
  FormatLevel level = FormatLevel::kNewest;  // Of the sender's log, once it had read the entries.

  void CheckSender(const Signer& caller) { route.NoteSigner(caller); }
  HARBOR_FIELDS(route, term_before, term, filter, lag_ms, chunk, reign, time, sender, level);
};

// Of a batch that is sent to a lander.
constexpr size_t kMaxLandingBytes = 192 * kKiB;

// Consecutive entries of one term of a grant's line, for a landing stream's owner to commit. They
// count once all before them do. The same entries may land twice, and go to the sink as well.
struct LandingBatch {
  LogId log{};
  GrantId grant;
  TermId term{};  // As the grant has it.
  Chunk chunk;
  Added<RelayBase> base;
  Added<Bytes> begins;  // As Piece has it.
  HARBOR_FIELDS(log, grant, term, chunk, base, begins);
};

// Every batch has landed, but for those that are refused.
struct Landed {
  uint32_t held_us = 0;  // By the lander. The rest of the round trip was spent on the link.
  std::map<size_t, std::pair<Fault, std::string>> refused;  // By their places in the message.
  HARBOR_FIELDS(held_us, refused);
};

// The batches of one node's logs for one stream.
struct Land {
  static constexpr std::string_view kMethod = "mirror.land";
  using Reply = Landed;

  Route route;  // Of the first batch. From level 4, a door passes it on to the stream's owner.
  LogId stream{};
  int64_t lag_ms = 0;  // The worst of those logs'.
  bool compressed = false;
  Bytes batches;  // A packed list of LandingBatch.
  Round round;
  HARBOR_FIELDS(route, stream, lag_ms, compressed, batches, round);
};

// While its batches land, a source tells the sink now and then what they would have.
struct CheckIn {
  static constexpr std::string_view kMethod = "mirror.check_in";
  using Reply = std::optional<SinkTime>;

  Route route;
  Origin source;
  int64_t lag_ms = 0;
  std::optional<SourceTime> time;
  Position confirmed = 0;  // Some seconds ago. kUnavailable if the log has not reached it.

  void CheckSender(const Signer& caller) const { caller.RequireSpeaksFor(source.name); }
  HARBOR_FIELDS(route, source, lag_ms, time, confirmed);
};

struct CheckedIn {
  std::optional<SinkTime> time;
  Grant grant;  // With the streams that the source should use.
  HARBOR_FIELDS(time, grant);
};

// Takes the place of CheckIn now and then, from level 4, so that the grant follows its source.
struct CheckInForGrant : CheckIn {
  static constexpr std::string_view kMethod = "mirror.check_in_for_grant";
  using Reply = CheckedIn;

  NodeId sender{};
  HARBOR_FIELDS(route, source, lag_ms, time, confirmed, sender);
};

// A piece of the source's rows, for a sink that is empty or already in this seed.
struct SeedRows {
  static constexpr std::string_view kMethod = "mirror.seed";
  using Reply = Empty;

  Route route;
  uint64_t era = 0;
  Applied start;    // The log is replayed from after this entry.
  History history;  // Through that entry. Only a piece that begins a seed has it.
  Filter filter;
  uint8_t row_format = 0;
  Bytes from_row;
  Bytes next_row;  // Empty after the last piece. It tells of no key that the filter drops.
  Bytes rows;      // Packed Rows, compressed.
  Applied newest;  // No row sent so far is from after this entry.
  TermId newest_term{};
  // The entry that the sink knows as the newest so far, which the source's log holds too.
  Position follows = 0;
  TermId follows_term{};
  Reign reign;                       // Of the sender's log.
  std::optional<Widening> widening;  // If the rows lack older keys that the filter keeps.
  RowTally tally;                    // Of the rows so far, with these.
  // Of the sender's log, once it had read the rows.
  FormatLevel level = FormatLevel::kNewest;

  void CheckSender(const Signer& caller) { route.NoteSigner(caller); }
  HARBOR_FIELDS(route, era, start, history, filter, row_format, from_row, next_row, rows, newest,
                newest_term, follows, follows_term, reign, widening, tally, level);
};

}  // namespace harbor
