#pragma once

#include <array>
#include <filesystem>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <set>

#include "cli/operate/export.h"
#include "core/cipher/cipher.h"

namespace harbor {

// The fork that a line of an export names.
std::optional<Fork> ForkOf(const nlohmann::ordered_json& line);

// Dropped entries and rows as JSON Lines. An existing file loses none, and gets none twice,
// so that a second run keeps what the first has exported and already dropped. A row in it stops
// being certain if the second run doubts it, or another cluster's lines tell of a later value.
// No line from a copy is certain. An entry loses that mark when its writer exports it too.
class ExportFile final : public Export {
 public:
  // Throws kInvalid if the file cannot be written or holds anything else, and kRefused if another
  // command has it open, or if it needs another key. With a key, it encrypts each line that it
  // writes.
  explicit ExportFile(std::filesystem::path path, std::optional<CipherKey> key = {});

  void Add(LogId log, Position position, const Entry& entry) override;
  void AddRow(LogId log, Applied end, const Effect& effect, bool certain) override;
  void NoteTerms(LogId log, const History& history) override { terms_[log] = history; }
  void NoteCopy(LogId log) override { copies_.insert(log); }
  void NoteIncomplete(LogId log) override { incomplete_.insert(log); }
  void NoteTrimmed(LogId log, Position first, Position last) override;
  void NoteFork(LogId log, Fork fork) override { forks_[log] = fork; }
  std::map<Fork, std::set<Bytes>> EarlierKeys(LogId log) override;
  void ReviewEarlierRows(LogId log, Fork fork, const std::set<Bytes>& unwritten) override;
  // Says so on standard error.
  void NoteMissingRows(LogId log, std::string_view why) override;
  void Sync() override;
  // How many entries and rows the file holds.
  size_t size() const { return entries_; }
  size_t rows() const { return rows_; }

 private:
  using Digest = std::array<unsigned char, 32>;
  using Place = std::pair<WallMs, Position>;

  struct CertainRow {
    Digest identity;
    Bytes key;
    std::optional<Fork> fork;  // If its line has none, this run's counts.
  };

  nlohmann::ordered_json Parse(std::string line) const;
  void ReadEarlierLines();
  // Gives whether the line is new.
  bool Remember(const nlohmann::ordered_json& line);
  void Write(const nlohmann::ordered_json& line);
  void Flush();
  void DoubtOutdatedRows();
  void RewriteMarks();

  struct Close {
    void operator()(std::FILE* file) const { std::ignore = std::fclose(file); }
  };

  using File = std::unique_ptr<std::FILE, Close>;

  static Digest IdentityOf(const nlohmann::ordered_json& line);
  // That of a line with only this one of its effects.
  static Digest IdentityOf(const nlohmann::ordered_json& line,
                           const nlohmann::ordered_json& effect);
  static Place PlaceOf(const nlohmann::ordered_json& line);
  File Lock(int descriptor) const;

  std::filesystem::path path_;
  std::optional<CipherKey> key_;
  std::map<Digest, bool> lines_;  // Whether each is a certain row.
  std::set<Digest> doubted_;      // Rows that the file still calls certain.
  std::map<LogId, std::vector<CertainRow>> earlier_rows_;
  std::map<LogId, std::vector<std::pair<Position, Digest>>> earlier_unmarked_;  // Entries.
  std::map<LogId, Fork> forks_;
  std::map<LogId, History> terms_;
  std::set<LogId> copies_;
  std::set<LogId> incomplete_;
  std::set<Digest> earlier_effects_;    // Of earlier runs' entries, each with its entry's place.
  std::set<Digest> copied_effects_;     // Those of them that are marked as not certain.
  std::set<Digest> confirmed_effects_;  // Those of these that their writer has now exported.
  std::map<LogId, Place> latest_;       // Of each log's lines.
  std::map<LogId, Place> earliest_certain_;
  size_t entries_ = 0;
  size_t rows_ = 0;
  File file_;
  std::string unwritten_;       // Whole lines.
  std::optional<int> failure_;  // The errno of the write that failed.
};

}  // namespace harbor
