#include "cli/verbs/export_reader.h"

#include <fstream>
#include <nlohmann/json.hpp>

#include "cli/verbs/export_file.h"
#include "cli/verbs/sealed_lines.h"

namespace harbor {
namespace {

using Json = nlohmann::ordered_json;

struct LinesOfLog {
  std::optional<Fork> fork;
  std::map<std::pair<WallMs, Position>, LostWrite> entries;
  std::map<Bytes, LostWrite> rows;  // By key.
  bool is_marked_trimmed = false;
  bool is_marked_whole = false;

  // What lies between the fork and the first entry may be heartbeats, or writes that were trimmed.
  bool MayBeTrimmed() const {
    return !is_marked_whole && fork && !entries.empty() &&
           entries.begin()->second.position > fork->position + 1;
  }

  // 0.4.0 marked no line. But a log that is whole has rows only of what its entries amend.
  bool IsTrimmed() const {
    std::set<std::pair<BytesView, RowKind>> amended;
    for (const auto& [place, entry] : entries) {
      for (const ExportedEffect& effect : entry.effects) {
        if (rows.contains(effect.key) && (IsPatch(effect.kind) || effect.IsHeader())) {
          amended.emplace(effect.key, TraitsOf(effect.kind).row);
        }
      }
    }
    const auto is_amended = [&amended](const ExportedEffect& row) {
      return amended.contains({row.key, TraitsOf(row.kind).row});
    };
    return is_marked_trimmed || std::ranges::any_of(rows, [&](const auto& of_key) {
             return std::ranges::none_of(of_key.second.effects, is_amended);
           });
  }

  void Add(const Json& line, size_t number) {
    ExportedEffects effects = ParseEffects(line.at("effects"));
    if (effects.empty()) Fail(Fault::kInvalid, "it has no effects");
    const bool is_row = line.contains("row");
    is_marked_trimmed |= line.value("trimmed", false);
    is_marked_whole |= !line.value("trimmed", true);
    const auto time_ms = line.at("time_ms").get<WallMs>();
    const auto position = line.at("position").get<Position>();
    if (time_ms < 0 || time_ms > INT64_MAX / 2) Fail(Fault::kInvalid, "its time_ms is bad");
    LostWrite& write = is_row ? rows[effects.front().key] : entries[{time_ms, position}];
    if (!is_row && !write.lines.empty() && !line.contains("rest")) {
      Fail(Fault::kInvalid, "line {} has the same position", write.lines.front());
    }
    write.is_rows = is_row;
    write.position = position;
    write.time_ms = time_ms;
    if (line.contains("dating")) {
      const auto [ahead_ms, gaps] = line.at("dating").get<std::pair<int64_t, uint32_t>>();
      if (ahead_ms < INT64_MIN / 8 || ahead_ms > INT64_MAX / 8)
        Fail(Fault::kInvalid, "its dating is bad");
      write.dating = Dating{ahead_ms, gaps};
    }
    write.lines.push_back(number);
    std::ranges::move(effects, std::back_inserter(write.effects));
    if (!line.value("certain", true)) {
      write.fate = LostWrite::Fate::kUncertain;
    } else if (const std::optional<Fork> own = ForkOf(line); !own) {
      if (!write.is_withheld()) write.fate = LostWrite::Fate::kUnchecked;
    } else if (std::exchange(fork, own).value_or(*own) != own) {
      Fail(Fault::kInvalid,
           "it is from another disaster than earlier lines; give each a file of its own");
    }
  }
};

}  // namespace

std::vector<LostLog> ReadExport(const std::filesystem::path& path,
                                const std::function<std::optional<CipherKey>()>& read_key) {
  std::ifstream in(path);
  std::optional<CipherKey> key;
  std::map<LogId, LinesOfLog> lines;
  size_t number = 1;
  for (std::string text; std::getline(in, text); ++number) {
    if (!key && text.starts_with(kSealedLineStart)) key = read_key();
    text = OpenLine(std::move(text), key, path.string());
    try {
      const Json line = Json::parse(text);
      lines[line.at("log").get<LogId>()].Add(line, number);
    } catch (const std::exception& error) {
      Fail(Fault::kInvalid, "{}:{} cannot be replayed: {}", path.string(), number, error.what());
    }
  }
  if (!in.eof()) {
    Fail(Fault::kInvalid, "cannot read {}: {}", path.string(),
         std::generic_category().message(errno));
  }
  std::vector<LostLog> logs;
  for (auto& [id, of_log] : lines) {
    LostLog& log = logs.emplace_back(LostLog{
        .id = id, .is_trimmed = of_log.IsTrimmed(), .may_be_trimmed = of_log.MayBeTrimmed()});
    if (of_log.fork) log.fork = {of_log.fork->position, of_log.fork->term};
    for (auto& [place, write] : of_log.entries) {
      log.writes.push_back(std::move(write));
    }
    for (auto& [name, write] : of_log.rows) {
      log.writes.push_back(std::move(write));
    }
  }
  return logs;
}

}  // namespace harbor
