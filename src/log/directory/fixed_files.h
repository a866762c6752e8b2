#pragma once

#include "log/directory/file_reader.h"

namespace harbor {

// A copy of a list of a log's files, for reading them. It keeps none of them from being deleted,
// and does not learn of repairs, so it is for brief use.
class FixedFiles final : public FileReader {
 public:
  FixedFiles(Cluster& cluster, LogId log, StoredFiles files, ExtentTable extents,
             DamageReport report = {})
      : FileReader(cluster, std::move(report)),
        log_(log),
        state_{.extents = std::move(extents), .files = std::move(files)} {}

  LogId log() const override { return log_; }
  bool writable() const override { return false; }
  Task<> WriteSmall(std::string, Bytes, bool) override { Refuse(); }
  std::unique_ptr<TableWriter> NewTable() override { Refuse(); }
  Task<> Rename(std::string, std::string) override { Refuse(); }
  Task<> Remove(std::string) override { Refuse(); }

 private:
  [[noreturn]] static void Refuse() { Fail(Fault::kNotOwner, "these files are only for reading"); }
  const DirectoryState& state() const override { return state_; }

  const LogId log_;
  const DirectoryState state_;
};

}  // namespace harbor
