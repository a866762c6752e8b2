#pragma once

#include <filesystem>
#include <set>

#include "operate/going_back.h"

namespace harbor {

// Dropped entries as JSON Lines. An existing file is only added to, and gets no entry twice, so
// that a second run keeps what the first has exported and already dropped.
class ExportFile final : public Export {
 public:
  // Throws kInvalid if the file cannot be written or holds anything else.
  explicit ExportFile(std::filesystem::path path);
  ExportFile(const ExportFile&) = delete;
  ~ExportFile() override;

  void Add(LogId log, Position position, const Entry& entry) override;
  void Sync() override;
  size_t size() const { return lines_.size(); }

 private:
  void ReadEarlierLines();

  std::filesystem::path path_;
  std::set<std::tuple<uint32_t, Position, WallMs>> lines_;
  std::FILE* file_ = nullptr;
};

}  // namespace harbor
