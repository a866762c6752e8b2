#include "testkit/simulator/grant_watch.h"

namespace harbor::simulate {

void GrantWatch::SawPromise(LogId log, Position position) {
  logs_[log].promised = std::max(logs_[log].promised, position);
  RequireInReach(log);
}

void GrantWatch::Require(LogId log, const LineWatch::Wrong& wrong) {
  verdict_.Require(!wrong, "{} log {}: {}", site_, Raw(log), wrong.value_or(""));
}

void GrantWatch::RequireInReach(LogId log) {
  const OfLog& known = logs_[log];
  if (!known.has_moved || excused_) return;
  const Position reach = known.line.Reach(known.stored, known.grant);
  verdict_.Require(reach >= known.promised,
                   "{} log {}: {} is promised, but the streams of its grant reach only {}", site_,
                   Raw(log), known.promised, reach);
}

void GrantWatch::PromiseAtMost(LogId log, Position position) {
  logs_[log].promised = std::min(logs_[log].promised, position);
}

void GrantWatch::SawStored(LogId log, Position last) {
  logs_[log].stored = std::max(logs_[log].stored, last);
}

void GrantWatch::SawStored(LogId log, const Chunk& chunk) {
  OfLog& known = logs_[log];
  const bool is_news = chunk.last > known.stored;
  SawStored(log, chunk.last);
  if (is_news && known.grant.term != TermId{}) Require(log, known.line.SawStored(chunk));
}

void GrantWatch::SawGrant(const CopyId& directory, const Grant& grant, const History& history) {
  const LogId log = directory.log;
  OfLog& known = logs_[log];
  for (const LogId stream : grant.streams) {
    known.ever_named.emplace(grant.id, stream);
  }
  if (directory < known.directory) return;
  // A standby's may move to other streams. Its heir may settle a stream's doubt, and raise `since`.
  const bool goes_on = grant.term != TermId{} && grant.id == known.grant.id;
  const bool ends = known.grant && known.grant != grant && !goes_on;
  if (!goes_on) known.line = {};
  known.has_moved = goes_on && (known.has_moved || grant.streams != known.grant.streams);
  known.line.SawHistory(history);
  verdict_.Require(!ends || known.stored >= known.promised || excused_,
                   "{} log {}: a grant ends with {} promised, but only {} in the log's own stripes",
                   site_, Raw(log), known.promised, known.stored);
  known.directory = directory;
  known.grant = grant;
  RequireInReach(log);
}

void GrantWatch::SawPiece(const CopyId& extent, Position record, const Piece& piece) {
  verdict_.Require(logs_[piece.log].ever_named.contains({piece.grant, extent.log}),
                   "{} log {}: entry {} is in stream {} before a directory names that", site_,
                   Raw(piece.log), piece.chunk.last, Raw(extent.log));
  if (OfLog& log = logs_[piece.log]; log.grant.term != TermId{} && log.grant.id == piece.grant) {
    Require(piece.log, log.line.SawPiece(extent.log, piece));
  }
  Record& known = streams_[extent.log][record];
  if (known.extent < extent) known = {extent};
  if (known.extent == extent) known.batches.emplace(piece.log, piece.grant, piece.chunk.last);
}

void GrantWatch::SawTrim(LogId stream, Position through) {
  std::map<Position, Record>& records = streams_[stream];
  while (!records.empty() && records.begin()->first <= through) {
    const auto trimmed = records.extract(records.begin());
    for (const Batch& batch : trimmed.mapped().batches) {
      const auto& [log, grant, last] = batch;
      const OfLog& known = logs_[log];
      if (excused_ || !known.grant || known.grant.id != grant || last <= known.stored) continue;
      const auto has_it = [&batch](const auto& one) { return one.second.batches.contains(batch); };
      verdict_.Require(std::ranges::any_of(records, has_it),
                       "{} log {}: stream {} trims entry {}, but the log has stored only {}", site_,
                       Raw(log), Raw(stream), last, known.stored);
    }
  }
}

}  // namespace harbor::simulate
