#include "front/resp/session/log_page.h"

#include <algorithm>

#include "log/state/shown_effect.h"

namespace harbor::resp {
namespace {

constexpr size_t kLogPageBytes = kMiB;
// More than the lengths and numbers before an entry's effects, with the length of the page.
constexpr size_t kEntryHeadBytes = 80;

struct DatedEntry {
  BytesView effects;
  LogTime dates;
};

struct DetailWriter {
  Reply& reply;

  void operator()(BytesView bytes) const { reply.Bulk(bytes); }
  void operator()(const EffectDetail::Words& words) const {
    reply.Array(words.size());
    std::ranges::for_each(words, *this);
  }
  void operator()(int64_t number) const { reply.Integer(number); }
  void operator()(EffectDetail::Expiry expiry) const { reply.Integer(expiry.date_ms); }
};

// Its numbers come last.
void ReplyEffect(const Effect& effect, const LogTime& dates, Reply& reply) {
  const std::vector<EffectDetail> details = DetailsOf(effect, dates);
  reply.Array(1 + details.size());
  reply.Bulk(TraitsOf(effect.kind).log_word);
  for (const bool numbers : {false, true}) {
    for (const auto& [name, value] : details) {
      const bool is_number = std::holds_alternative<int64_t>(value) ||
                             std::holds_alternative<EffectDetail::Expiry>(value);
      if (is_number == numbers) std::visit(DetailWriter{reply}, value);
    }
  }
}

// An entry may have millions of effects, so they are not gathered. `visit` returns false to stop.
void ForEachShown(BytesView effects, size_t skip, const std::function<bool(const Effect&)>& visit) {
  while (const std::optional<Effect> effect = TakeEffect(effects)) {
    if (IsBookkeeping(effect->kind)) continue;
    if (skip > 0) {
      --skip;
    } else if (!visit(*effect)) {
      return;
    }
  }
}

// How many of an entry's effects fit a reply.
struct Fit {
  size_t effects = 0;
  bool whole = true;
};

// Takes their bytes from `room`.
Fit Measure(const DatedEntry& entry, size_t skip, size_t& room) {
  if (room < kEntryHeadBytes) return {.whole = false};
  room -= kEntryHeadBytes;
  Fit fit;
  Bytes text;
  ForEachShown(entry.effects, skip, [&](const Effect& effect) {
    text.clear();
    Reply reply(text, Protocol::kResp2);
    ReplyEffect(effect, entry.dates, reply);
    fit.whole = text.size() <= room;
    if (!fit.whole) return false;
    room -= text.size();
    ++fit.effects;
    return true;
  });
  return fit;
}

// For each entry that fits, how many of its effects do.
std::vector<size_t> WhatFits(const LogPage& page, std::span<const DatedEntry> entries) {
  const size_t skip = page.skip.value_or(0);
  size_t room = page.most_bytes;
  std::vector<size_t> counts;
  for (const DatedEntry& entry : entries) {
    const Fit fit = Measure(entry, skip, room);
    if (!fit.whole && !counts.empty()) break;
    if (!fit.whole && fit.effects == 0) {
      Reject("ERR an effect of entry {} exceeds the limit of {} bytes for a reply", page.from,
             page.most_bytes);
    }
    if (!fit.whole && !page.skip) {
      Reject(
          "ERR entry {} exceeds the limit of {} bytes for a reply; read it in parts, by adding how "
          "many of its effects to skip",
          page.from, page.most_bytes);
    }
    counts.push_back(fit.effects);
  }
  return counts;
}

void ReplyEntries(const LogPage& page, std::span<const DatedEntry> entries,
                  std::span<const size_t> counts, Reply& reply) {
  const size_t skip = page.skip.value_or(0);
  reply.Array(counts.size());
  for (size_t i = 0; i < counts.size(); ++i) {
    reply.Array(3);
    reply.Integer(page.from + i);
    reply.Integer(entries[i].dates.Date());
    reply.Array(counts[i]);
    ForEachShown(entries[i].effects, skip, [&, left = counts[i]](const Effect& effect) mutable {
      if (left == 0) return false;
      --left;
      ReplyEffect(effect, entries[i].dates, reply);
      return true;
    });
  }
}

void ReplyToken(TermId term, Reply& reply) {
  reply.Array(2);
  reply.Bulk(fmt::format("{:x}", Raw(term)));
}

}  // namespace

Task<> ReplyLogPage(std::shared_ptr<ServedLog> log, LogPage page, Reply& reply) {
  const Position from = page.from;
  const uint64_t count = page.count;
  log->RequireNotOutranked();
  // A former owner must not pass its own end off as the log's.
  const Position last = co_await log->ConfirmLast();
  const Position previous = page.skip > 0U ? from : from - 1;
  // A standby may only lag. If it has forked, that shows once it gets there.
  const bool awaits_seed = last == 0 && !log->settings().TakesWrites();
  if (previous > last && (awaits_seed || (page.after && log->settings().TakesEntries()))) {
    if (page.after) ReplyToken(*page.after, reply);
    co_return reply.Array(0);
  }
  if (page.after && page.after != TermId{} && page.after != log->TermAt(previous)) {
    Reject("ERR the log has gone back, and no longer has the entry that was read at {}", previous);
  }
  // What this connection has read proves nothing, since readers share connections.
  if (!page.after && previous > 0 && log->MayHaveForkedBy(previous)) {
    Reject(
        "ERR after a promotion or a loss, another entry may have had position {}; add AFTER, with "
        "your last token or 0",
        previous);
  }
  std::vector<std::shared_ptr<const Run>> runs;
  size_t bytes = 0;
  // One read ends with its extent.
  for (Position next = from; next <= last && next - from < count && bytes < kLogPageBytes;) {
    const auto more = co_await log->ReadLog(next, kLogPageBytes - bytes, Priority::kRead);
    if (more.empty()) break;
    for (const auto& run : more) {
      bytes += run->entries.size();
      runs.push_back(run);
    }
    next = more.back()->last + 1;
  }
  std::vector<DatedEntry> entries;
  for (const auto& run : runs) {
    BytesView rest = run->entries;
    for (Position at = run->first; at <= run->last && entries.size() < count; ++at) {
      const std::optional<Entry> entry = TakeEntry(rest);
      if (!entry || at > from + entries.size()) Fail(Fault::kCorrupt, "entry {} is missing", at);
      if (at >= from) entries.push_back({entry->effects, log->DatesAt(at, entry->time_ms)});
    }
  }
  const std::vector<size_t> counts = WhatFits(page, entries);
  if (page.after) ReplyToken(log->TermAt(from + counts.size() - 1), reply);
  ReplyEntries(page, entries, counts, reply);
}

}  // namespace harbor::resp
