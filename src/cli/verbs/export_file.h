#pragma once

#include <array>
#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <set>

#include "cli/operate/export.h"

namespace harbor {

// Dropped entries and rows as JSON Lines. An existing file is only added to, and gets none twice,
// so that a second run keeps what the first has exported and already dropped.
class ExportFile final : public Export {
 public:
  // Throws kInvalid if the file cannot be written or holds anything else, and kRefused if another
  // command has it open.
  explicit ExportFile(std::filesystem::path path);

  void Add(LogId log, Position position, const Entry& entry) override;
  void AddRow(LogId log, Applied end, const Effect& effect, bool certain) override;
  // Says so on standard error.
  void NoteMissingRows(LogId log, std::string_view why) override;
  void Sync() override;
  // How many entries and rows the file holds.
  size_t size() const { return lines_.size() - rows_; }
  size_t rows() const { return rows_; }

 private:
  void ReadEarlierLines();
  // Gives whether the line is new.
  bool Remember(const nlohmann::ordered_json& line);
  void Write(const nlohmann::ordered_json& line);
  void Flush();

  struct Close {
    void operator()(std::FILE* file) const { std::ignore = std::fclose(file); }
  };

  std::filesystem::path path_;
  std::set<std::array<unsigned char, 32>> lines_;  // Their digests.
  size_t rows_ = 0;
  std::unique_ptr<std::FILE, Close> file_;
  std::string unwritten_;       // Whole lines.
  std::optional<int> failure_;  // The errno of the write that failed.
};

}  // namespace harbor
