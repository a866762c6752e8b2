#include "cli/operate/row_export.h"

#include <unordered_set>

#include "log/state/slot_note.h"
#include "node/requests/row_listing.h"

namespace harbor {
namespace {

constexpr CallOptions kPageCall = ListRows::kCall;
constexpr size_t kMaxWrittenBytes = 256 * kMiB;
constexpr size_t kBytesPerWrittenRow = 64;  // Beside its key.

enum class Counted : uint8_t { kAllEntries, kExportedEntries };

// The rows that a log's entries have changed since a fork, as far as it can be told.
class WrittenRows {
 public:
  WrittenRows(Site& site, LogId log, Position fork, Position first, Counted counted)
      : site_(site),
        log_(log),
        counted_(counted),
        next_(std::max(fork + 1, first)),
        complete_(first <= fork + 1) {}

  Task<> ReadThrough(Position last) {
    while (next_ <= last && !gave_up_) {
      auto read = co_await Try(site_.CallOwner(ReadLogEntries{log_, next_}, kPageCall));
      // Trimmed meanwhile, or too many to remember. More rows are exported then, never fewer.
      gave_up_ = read.Is(Fault::kNotFound) || bytes_ > kMaxWrittenBytes;
      if (gave_up_) co_return;
      if (read->entries.empty()) Fail(Fault::kRefused, "log {} went back meanwhile", Raw(log_));
      for (BytesView rest = read->entries; const auto entry = TakeEntry(rest); ++next_) {
        if (counted_ == Counted::kExportedEntries && !IsClientsWrite(*entry)) continue;
        ForEachEffect(entry->encoded, [this](const Effect& effect) { Note(effect); });
      }
    }
  }

  // Whether the entries tell all of the row. A patch does not: it may follow a trimmed entry.
  bool Has(BytesView row_key) const {
    const std::optional<BytesView> hash = FieldsPrefix(row_key);
    return rows_.contains(row_key) || (hash && cleared_.contains(*hash));
  }
  // By the user's key, since to apply one of its rows may undo a write to another.
  bool SurelyLacksKey(BytesView key) const {
    return complete_ && !gave_up_ && !keys_.contains(key) && !slots_.contains(SlotOf(key));
  }

 private:
  using Keys = std::unordered_set<Bytes, BytesHash, std::equal_to<>>;

  void Note(const Effect& effect) {
    if (!ShowsWrite(effect.kind)) return;
    if (const auto slot = NotedSlot(effect)) return void(slots_.insert(*slot));
    Insert(keys_, effect.key);
    if (IsPatch(effect.kind) || IsNote(effect.kind)) return;
    change_.Assign(effect);
    Insert(change_.op == RowChange::Op::kDeletePrefix ? cleared_ : rows_, change_.key);
  }

  void Insert(Keys& keys, BytesView key) {
    if (keys.emplace(key).second) bytes_ += key.size() + kBytesPerWrittenRow;
  }

  Site& site_;
  LogId log_;
  Counted counted_;
  Position next_;
  bool complete_;
  bool gave_up_ = false;
  Keys rows_;
  Keys keys_;
  std::set<uint16_t> slots_;
  Keys cleared_;  // The prefixes of hashes that lost all their fields.
  size_t bytes_ = 0;
  RowChange change_;
};

// One cluster's rows in order, with what it has written up to the moment of each.
class RowCursor {
 public:
  RowCursor(Site& site, ListRows request, Position fork, Position first, Counted counted)
      : site_(site),
        request_(std::move(request)),
        written_(site, request_.log, fork, first, counted) {}

  bool NeedsPage() const { return index_ == page_.rows.size() && !ended_; }
  Task<> NextPage() {
    page_ = co_await site_.CallOwner(request_, kPageCall);
    co_await written_.ReadThrough(page_.applied.position);
    index_ = 0;
    request_.from = page_.next;
    ended_ = page_.next.empty();
  }

  // Null after the last.
  const ListedRow* row() const {
    return index_ < page_.rows.size() ? &page_.rows[index_] : nullptr;
  }
  void Advance() { ++index_; }
  WallMs time_ms() const { return page_.applied.time_ms; }
  const WrittenRows& written() const { return written_; }

 private:
  Site& site_;
  ListRows request_;
  WrittenRows written_;
  RowPage page_;
  size_t index_ = 0;
  bool ended_ = false;
};

Row RowOf(const ListedRow& listed) { return ParseRow(listed.key, listed.value); }

// Yields whether there were any.
Task<bool> ExportRowsOf(Site& site, ListRows request, Applied end, bool certain, Export& out) {
  bool any = false;
  do {
    RowPage page = co_await site.CallOwner(request, kPageCall, /*patience=*/{});
    if (page.applied.position != end.position || page.applied.time_ms != end.time_ms) {
      Fail(Fault::kRefused, "log {} has changed meanwhile", Raw(request.log));
    }
    for (const ListedRow& row : page.rows) {
      out.AddRow(request.log, end, EffectThatPuts(RowOf(row)), certain);
      any = true;
    }
    request.from = std::move(page.next);
  } while (!request.from.empty());
  co_return any;
}

// A copy that was once filtered lacks older keys, but so does a primary that followed it since.
bool WasSent(const ForkedLog& log, BytesView key) {
  if (log.ours.seed.copying) return false;
  const Widening* widening =
      log.ours.widening ? log.ours.widening->LatestToLack({{Bytes(key)}}) : nullptr;
  return widening == nullptr || widening->at <= log.fork;
}

}  // namespace

Task<> ExportRowsOfKey(Site& site, LogId log, Applied end, Bytes row_key, bool certain,
                       Export& out) {
  ListRows request{log, {}, ListRows::Detail::kValues, row_key, row_key + '\0'};
  const bool exists = co_await ExportRowsOf(site, request, end, certain, out);
  if (!exists || !row_key.starts_with(Raw(RowKind::kHash))) co_return;
  const BytesView key = BytesView(row_key).substr(1);
  const std::array prefixes = {RowKey(RowKind::kField, key), MembersPrefix(key)};
  for (const Bytes& prefix : prefixes) {
    request.from = prefix;
    request.to = PrefixEnd(prefix);
    co_await ExportRowsOf(site, request, end, certain, out);
  }
}

bool HasEntriesOfSeed(const LogDescription& theirs, const LogDescription& ours) {
  const Seed& seed = ours.seed;
  return ours.whole ||
         (theirs.end.position >= seed.ready_at &&
          seed.EndsIn(theirs.history.IdAt(seed.ready_at), theirs.settings.id, theirs.settings.era));
}

bool ForkedLog::EntriesTellAll() const {
  return fork_is_known && fork + 1 >= ours.first && HasEntriesOfSeed(theirs, ours);
}

Task<std::set<Bytes>> UnwrittenSinceFork(Site& primary, LogId log, Fork fork,
                                         std::set<Bytes> row_keys) {
  auto now = co_await Try(primary.CallOwner(DescribeLog{log}));
  if (!now.ok() || !now->history.Has(fork.position, fork.term)) co_return {};
  for (Position next = fork.position + 1; next <= now->end.position && !row_keys.empty();) {
    auto read = co_await Try(primary.CallOwner(ReadLogEntries{log, next}, kPageCall));
    if (!read.ok() || read->entries.empty()) co_return {};
    for (BytesView rest = read->entries; const auto entry = TakeEntry(rest); ++next) {
      ForEachEffect(entry->encoded, [&row_keys](const Effect& effect) {
        if (const std::optional<uint16_t> slot = NotedSlot(effect)) {
          std::erase_if(row_keys, [&](BytesView row) { return SlotOf(row.substr(1)) == *slot; });
          return;
        }
        row_keys.erase(RowKey(RowKind::kString, effect.key));
        row_keys.erase(RowKey(RowKind::kHash, effect.key));
      });
    }
  }
  co_return row_keys;
}

Task<> ReviewExport(Site& primary, LogId log, Export& out) {
  for (auto& [fork, keys] : out.EarlierKeys(log)) {
    std::set<Bytes> rows;
    for (const Bytes& key : keys) {
      rows.insert(RowKey(RowKind::kString, key));
    }
    rows = co_await UnwrittenSinceFork(primary, log, fork, std::move(rows));
    std::erase_if(keys,
                  [&](const Bytes& key) { return !rows.contains(RowKey(RowKind::kString, key)); });
    out.ReviewEarlierRows(log, fork, keys);
  }
}

Task<uint64_t> ExportDifferingRows(RoleChange& change, Site& primary, ForkedLog log, Export& out) {
  if (log.EntriesTellAll()) co_return 0;
  out.NoteIncomplete(log.id);
  out.NoteTerms(log.id, log.ours.history);
  const Filter& filter = log.ours.origin.filter;
  RowCursor ours(change.site(), {log.id, filter, ListRows::Detail::kValues}, log.fork,
                 log.ours.first, Counted::kExportedEntries);
  RowCursor theirs(primary, {log.id, filter}, log.fork, log.theirs.first, Counted::kAllEntries);
  uint64_t exported = 0;
  const auto offer = [&](BytesView row_key, const Effect& effect, bool they_have_row) {
    if (ours.written().Has(row_key)) return;
    // An unfinished seed's row may be from before the fork, and the primary's may have expired.
    // Our collection may have expired, while the primary gave its own a new deadline.
    const bool may_be_expiry = IsDelete(effect.kind) && FieldsPrefix(row_key) &&
                               theirs.written().Has(RowKey(RowKind::kHash, effect.key));
    // Only a string vanishes without an entry. A hash's fields must not be applied without its
    // deadline.
    const bool may_have_vanished = !they_have_row && effect.kind == EffectKind::kPutString &&
                                   effect.deadline.IsReachedBy(theirs.time_ms());
    const bool certain = !may_be_expiry && log.fork_is_known && log.ours.whole &&
                         theirs.written().SurelyLacksKey(effect.key) && !may_have_vanished;
    out.AddRow(log.id, log.ours.end, effect, certain);
    ++exported;
  };

  while (true) {
    for (RowCursor* cursor : {&ours, &theirs}) {
      while (cursor->NeedsPage()) {
        co_await cursor->NextPage();
        co_await change.Check();
      }
    }
    const ListedRow* our = ours.row();
    const ListedRow* their = theirs.row();
    if (our == nullptr && (their == nullptr || log.ours.seed.copying)) break;
    if (our == nullptr || (their != nullptr && their->key < our->key)) {
      // We deleted it, unless the primary wrote it later or we were never sent it.
      const Effect deletion = EffectThatDeletes(RowOf(*their));
      if (!theirs.written().Has(their->key) && WasSent(log, deletion.key)) {
        offer(their->key, deletion, true);
      }
      theirs.Advance();
      continue;
    }
    const bool both = their != nullptr && their->key == our->key;
    if (!both || their->hash != our->hash) offer(our->key, EffectThatPuts(RowOf(*our)), both);
    ours.Advance();
    if (both) theirs.Advance();
  }
  co_return exported;
}

}  // namespace harbor
