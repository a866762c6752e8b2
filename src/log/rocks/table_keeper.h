#pragma once

#include <deque>
#include <set>

#include "log/rocks/hot_ranges.h"

namespace harbor {

// Returns when that many bytes of tails may be fetched.
using AdmitFill = std::function<Task<>(uint64_t)>;

// Brings the tails that are not on this node's disk there, newest first. Yields whether all are.
Task<bool> FetchTails(std::shared_ptr<FileBridge> bridge, std::shared_ptr<LocalTables> tables,
                      AdmitFill admit);

// Decides what of an engine's tables is on this node's disk: every tail, a stand-in for each
// lost range that clients keep reading, and the hot ranges. For the loop.
class TableKeeper {
 public:
  // A node's keepers take turns at `decoding`, since a decode holds ten times its size.
  TableKeeper(FileStore& files, std::shared_ptr<FileBridge> bridge,
              std::shared_ptr<LocalTables> tables, Mutex& decoding, AdmitFill admit);
  ~TableKeeper() { bridge_->on_client_read = nullptr; }

 private:
  Task<> KeepTails(AdmitFill admit);
  void NoteRead(const FileRange& read);
  Task<> KeepStandIns();
  Task<> FetchStandIn(FileRange lost);
  Task<> DropNeedlessStandIns();

  FileStore& files_;
  const std::shared_ptr<FileBridge> bridge_;
  const std::shared_ptr<LocalTables> tables_;
  Mutex& decoding_;

  std::map<FileRange, size_t> reads_of_lost_;
  Instant counting_since_ = Now();
  std::deque<FileRange> wanted_;
  Signal wanted_more_;
  std::set<FileRange> stand_ins_;
  HotRanges hot_{bridge_, tables_, decoding_};
  Scope scope_;
};

}  // namespace harbor
