#pragma once

// What a backup's objects hold, and their names. See docs/internals/formats.md. No I/O.
//
// For each log a backup has *chains*. A chain is a *base*, which is a seed of the log's rows, and
// then its entries with no gap. An agent stores what it fetches in *rounds*: first packs, which
// hold the parts of many chains, then a manifest, and then an empty seal.
//
// Invariants, which testkit/model/backup.pml checks:
// 1. A manifest is written only after all that it names or links to.
// 2. A chain uses no round that is older than its first. So pruning goes by rounds' stamps alone.

#include "node/messages/backup_messages.h"

namespace harbor {

constexpr uint8_t kBackupFormatVersion = 1;

struct LogRange {
  uint32_t first = 0;
  uint32_t last = 0;

  size_t size() const { return last - first + 1; }
  LogId operator[](size_t index) const { return static_cast<LogId>(first + index); }
  bool Has(LogId log) const { return first <= Raw(log) && Raw(log) <= last; }
  bool Covers(LogRange other) const { return first <= other.first && other.last <= last; }
  bool Overlaps(LogRange other) const { return first <= other.last && other.first <= last; }
  auto operator<=>(const LogRange&) const = default;
  HARBOR_FIELDS(first, last);
};

// `asked`, or by default all of so many logs. Throws kInvalid if it has others.
LogRange RangeAmong(std::optional<LogRange> asked, uint32_t logs);

struct RoundId {
  uint64_t stamp = 0;  // The agent's date, or more: it is above that of any round that it knew of.
  uint64_t run = 0;    // Random, for each start of an agent.
  LogRange logs;

  auto operator<=>(const RoundId&) const = default;
  HARBOR_FIELDS(stamp, run, logs);
};

inline const std::string kManifestFolder = "manifests";
inline const std::string kPackFolder = "packs";
inline const std::string kPruningFolder = "pruned";

std::string RoundText(const RoundId& round);
std::string ManifestName(const RoundId& round);
// It shows that the manifest existed, so that losing the newest one is noticed too.
std::string SealName(const RoundId& round);
std::string PackName(const RoundId& round, uint32_t number);
// Of any object whose name begins like one of those.
std::optional<RoundId> RoundOf(const std::string& name);

// Dates by the clocks of the primary, with both ends.
struct DateSpan {
  WallMs from_ms = 0;
  WallMs through_ms = 0;
};

// When an entry was written. That orders the forks of one reign, which positions do not: a primary
// that has accepted a loss uses them again.
struct WritingTime {
  TimeBase base;
  WallMs steady_ms = 0;

  static WritingTime Of(const Term& term, WallMs time_ms) {
    return {term.base, time_ms - term.lead_ms};
  }
  bool IsBefore(const WritingTime& other) const;
  HARBOR_FIELDS(base, steady_ms);
};

// Invariant: a chain that has this claims no date that its clocks skipped, and hides none that they
// showed before they were set back.
struct ChainDating {
  // The clocks were set from one date to another.
  struct Step {
    WallMs from_ms = 0;
    WallMs to_ms = 0;
    HARBOR_FIELDS(from_ms, to_ms);
  };

  WallMs end_ms = 0;        // The log's time at the chain's end.
  std::vector<Step> steps;  // Since it was whole.
  std::optional<WritingTime> of_end;
  HARBOR_FIELDS(end_ms, steps, of_end);
};

// Dates through which a log took its times by one ruler, and gave up no entry. A restore finds one
// moment only where all logs did so by the same ruler.
struct RuledSpan {
  static constexpr RulerId kAny{};  // Nothing is known.

  RulerId ruler{};
  WallMs from_ms = 0;
  WallMs through_ms = 0;
  HARBOR_FIELDS(ruler, from_ms, through_ms);
};

struct Chain {
  enum class Stage : uint8_t { kCopying = 1, kGrowing = 2, kEnded = 3 };

  // Logs put one date up to 200 ms apart, so a moment is not sought this near to a chain's ends.
  static constexpr int64_t kMarginMs = 250;

  RoundId began;   // Names it among its log's.
  RoundId latest;  // The last that has parts of it.
  Stage stage = Stage::kCopying;
  BaseCursor base;
  LogPoint end;
  WallMs end_date_ms = 0;
  bool is_still = false;  // Its log was seen to get nothing more, not even a heartbeat.
  uint64_t bytes = 0;
  FormatLevel level{};        // The least that a cluster needs to take it.
  Reign reign;                // Of its end.
  Added<ChainDating> dating;  // In chains that began at kSafeguards or later.
  // In those that began at kContinuity or later, in the order of their entries.
  // Invariant: no time is listed that a restore refuses for a change of ruler or a loss.
  Added<std::vector<RuledSpan>> rulers;

  // Whether it gives the log's exact state at any position.
  bool IsWhole() const { return base.next_row.empty() && end.position >= base.ready.position; }
  // The dates of those states, in the order of its entries.
  std::vector<DateSpan> Dates() const;
  // Those that it surely has.
  std::vector<DateSpan> Spans() const;
  // Call it before Reach, with the time of the first entry too.
  void NoteRuler(const Term& term, WallMs first_ms, WallMs last_ms);
  // Moves its end over entries of one term.
  void Reach(const Term& term, Applied last);
  // Whether its last entry was surely written before that of another of its reign. Dates decide
  // unless both have a dating.
  bool EndsBefore(const Chain& other) const;
  // Whether it is of a later reign, or of the same and has more keys.
  bool Outranks(const Chain& other) const;
  HARBOR_FIELDS(began, latest, stage, base, end, end_date_ms, is_still, bytes, level, reign, dating,
                rulers);
};

// A chain that has only its end, to compare others with.
Chain EndingAt(const Term& term, Applied last);
// Whether the chain ends in entries that were given up before `last`, in a log with this history.
bool WasGivenUp(const Chain& chain, const History& history, Applied last);

inline auto RankOfEnd(const Chain& chain) {
  return std::tuple(chain.reign.Rank(), chain.end.position);
}

// A range of a pack, which holds a BasePart or a list of Chunks.
struct PartPlace {
  uint32_t pack = 0;
  uint64_t offset = 0;
  uint64_t size = 0;
  Bytes sha256;
  Applied last;  // Of its entries. Position 0 for rows.
  HARBOR_FIELDS(pack, offset, size, sha256, last);
};

// These fields are as in SeedRows. The tally is of its own rows.
struct BasePart {
  uint8_t row_format = 0;
  Bytes from_row;
  Bytes next_row;
  Bytes rows;
  RowTally tally;
  HARBOR_FIELDS(row_format, from_row, next_row, rows, tally);
};

// What one round adds to one chain.
struct ChainLink {
  std::optional<RoundId> previous;
  std::vector<PartPlace> parts;
  std::vector<Term> terms;  // Those that no earlier link has.
  HARBOR_FIELDS(previous, parts, terms);
};

struct BackupSource {
  std::string name;  // Of the cluster that was read. Any of the same history may go on.
  ClusterId founder{};
  uint32_t logs = 0;
  Added<LogMap> split_logs;  // Set if a log has a child. A restore needs a cluster with this map.

  LogMap log_map() const { return split_logs.value_or(LogMap{logs}); }
  bool IsSameHistory(const BackupSource& other) const {
    return founder == other.founder && log_map() == other.log_map();
  }
  HARBOR_FIELDS(name, founder, logs, split_logs);
};

// Each log's, by the rounds that began them.
using Chains = std::map<LogId, std::map<RoundId, Chain>>;
using ChainId = std::pair<LogId, RoundId>;

struct BackupManifest {
  RoundId round;
  BackupSource source;
  Chains chains;  // All that its agent knew of, for the round's logs.
  std::map<ChainId, ChainLink> links;
  // For other runs, a stamp. `chains` has all that their manifests up to that one have.
  std::map<uint64_t, uint64_t> covers;
  HARBOR_FIELDS(round, source, chains, links, covers);
};

// For each log, a stamp. The chains that began before it are dropped.
using Horizons = std::map<LogId, uint64_t>;

std::string HorizonsName(uint64_t random);
bool IsHorizonsName(const std::string& name);

// An object that checks itself: a manifest, or Horizons.
Bytes WrapRecord(BytesView packed);
// Throws kCorrupt, or kRefused for another version, naming the object.
Bytes UnwrapRecord(const std::string& name, BytesView object);

// Throws kCorrupt.
[[noreturn]] void FailAsDamaged(const std::string& name, std::string_view how);

}  // namespace harbor
