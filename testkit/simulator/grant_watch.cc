#include "testkit/simulator/grant_watch.h"

namespace harbor::simulate {

void GrantWatch::SawPromise(LogId log, Position position) {
  logs_[log].promised = std::max(logs_[log].promised, position);
}

void GrantWatch::PromiseAtMost(LogId log, Position position) {
  logs_[log].promised = std::min(logs_[log].promised, position);
}

void GrantWatch::SawStored(LogId log, Position last) {
  logs_[log].stored = std::max(logs_[log].stored, last);
}

void GrantWatch::SawGrant(const CopyId& directory, const Grant& grant) {
  const LogId log = directory.log;
  OfLog& known = logs_[log];
  for (const LogId stream : grant.streams) {
    known.ever_named.emplace(grant.id, stream);
  }
  if (directory < known.directory) return;
  // An heir that has settled a stream's doubt raises `since`, and still collects the same batches.
  if (!grant.is_own() && std::ranges::equal(known.grant.since, grant.since, std::less_equal())) {
    known.grant.since = grant.since;
  }
  const bool ends = known.grant && known.grant != grant;
  verdict_.Require(!ends || known.stored >= known.promised || excused_,
                   "{} log {}: a grant ends with {} promised, but only {} in the log's own stripes",
                   site_, Raw(log), known.promised, known.stored);
  known.directory = directory;
  known.grant = grant;
}

void GrantWatch::SawPiece(const CopyId& extent, Position record, const Piece& piece) {
  verdict_.Require(logs_[piece.log].ever_named.contains({piece.grant, extent.log}),
                   "{} log {}: entry {} is in stream {} before a directory names that", site_,
                   Raw(piece.log), piece.chunk.last, Raw(extent.log));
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
