#include "cli/verbs/export_file.h"

#include <fcntl.h>
#include <openssl/evp.h>
#include <openssl/sha.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <sstream>

#include "cli/verbs/sealed_lines.h"
#include "core/base/base64.h"
#include "log/state/entry_json.h"
#include "log/state/unfinished.h"

namespace harbor {
namespace {

constexpr size_t kBufferBytes = 64 * kKiB;
constexpr std::string_view kLineStart = R"({"log":)";

[[noreturn]] void FailToWrite(Fault fault, const std::filesystem::path& path) {
  Fail(fault, "cannot write {}: {}", path.string(), std::generic_category().message(errno));
}

bool IsTorn(const std::string& line) {
  const auto begins_as = [&line](std::string_view start) {
    return line.starts_with(start) || start.starts_with(line);
  };
  return (begins_as(kLineStart) || begins_as(kSealedLineStart)) && !nlohmann::json::accept(line);
}

// The earliest count of gaps among the entry's deadlines whose dates are guesses, since an outage
// that nothing measured came after them. It is no more than `most`.
uint32_t GapsBeforeGuesses(const Entry& entry, const LogTime& time, uint32_t most) {
  BytesView rest = entry.effects;
  while (const std::optional<Effect> effect = TakeEffect(rest)) {
    if (!TraitsOf(effect->kind).Has(KindTraits::kDeadline)) continue;
    const Deadline deadline = AsFinished(effect->deadline);
    if (time.SureEnd(deadline) != time.EarliestEnd(deadline) &&
        time.Judge(deadline) != LogTime::Fate::kExpired) {
      most = std::min(most, deadline.gaps);
    }
  }
  return most;
}

// `replay` makes a deadline of a date only if its dating has the fork's count of gaps. So a guess
// is dated from before the outage, or the wall clocks would expire the key.
nlohmann::ordered_json DatingOf(const Entry& entry, const LogTime& time, uint32_t gaps_at_fork) {
  const uint32_t before = GapsBeforeGuesses(entry, time, gaps_at_fork);
  const uint32_t gaps = before < gaps_at_fork ? before : time.gaps.count();
  return {time.ahead_of_date_ms + time.gaps.Since(gaps, time.Present()).likely_ms, gaps};
}

// Its time stays the log's own, which never goes back, since that orders the lines.
nlohmann::ordered_json LineOf(LogId log, Position position, const Entry& entry,
                              const History& terms, uint32_t gaps_at_fork) {
  nlohmann::ordered_json line{{"log", Raw(log)}};
  const LogTime time = terms.DatesAt(position, entry.time_ms);
  line.update(EntryToJson(position, entry, time));
  const auto expires = [](const auto& effect) { return effect.contains("expires_ms"); };
  if (terms.At(position) != nullptr && std::ranges::any_of(line.at("effects"), expires)) {
    line["dating"] = DatingOf(entry, time, gaps_at_fork);
  }
  return line;
}

// A row is dated by the last term before any outage that came after both the fork and its
// deadline's write. The primary that lacks the row never had that outage.
History TermsFor(Deadline deadline, const History& terms, Position fork, Position end) {
  const Term* term = terms.At(end);
  while (term != nullptr && !deadline.never() && term->gaps.count() > deadline.gaps &&
         term->gaps.count() > terms.TimesAt(fork).gaps.count() &&
         terms.At(term->first - 1) != nullptr) {
    term = terms.At(term->first - 1);
  }
  return term != nullptr ? History{{*term}} : History();
}

Bytes KeyOf(const nlohmann::ordered_json& effect) {
  if (effect.contains("key")) return effect.at("key").get<Bytes>();
  return FromBase64(effect.at("key_base64").get<std::string>()).value_or("");
}

// The term is text, since many readers of JSON round large numbers.
std::string TextOf(Fork fork) { return fmt::format("{}:{:x}", fork.position, Raw(fork.term)); }

}  // namespace

std::optional<Fork> ForkOf(const nlohmann::ordered_json& line) {
  if (!line.contains("fork")) return std::nullopt;
  std::istringstream text(line.at("fork").get<std::string>());
  Position position = 0;
  char colon = 0;
  uint64_t term = 0;
  text >> position >> colon >> std::hex >> term;
  return Fork{position, TermId{term}};
}

ExportFile::ExportFile(std::filesystem::path path, std::optional<CipherKey> key)
    : path_(std::filesystem::absolute(path)), key_(std::move(key)) {
  if (std::filesystem::exists(path_) && !std::filesystem::is_regular_file(path_)) {
    Fail(Fault::kInvalid, "{} is not a regular file", path_.string());
  }
  // It holds users' values.
  file_ = Lock(::open(path_.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  ReadEarlierLines();
}

ExportFile::File ExportFile::Lock(int descriptor) const {
  File file(descriptor >= 0 ? ::fdopen(descriptor, "a") : nullptr);
  if (file == nullptr) FailToWrite(Fault::kInvalid, path_);
  // A buffer would write its rest on closing, after a line that a failure has cut short.
  std::ignore = std::setvbuf(file.get(), nullptr, _IONBF, 0);
  const bool locked = ::flock(descriptor, LOCK_EX | LOCK_NB) == 0;
  if (!locked && errno != EWOULDBLOCK) FailToWrite(Fault::kIo, path_);
  // Whoever had the lock may have replaced the file.
  struct stat status{};
  if (!locked || (::fstat(descriptor, &status) == 0 && status.st_nlink == 0)) {
    Fail(Fault::kRefused, "another command is exporting to {}; let it finish, or end it",
         path_.string());
  }
  return file;
}

nlohmann::ordered_json ExportFile::Parse(std::string line) const {
  return nlohmann::ordered_json::parse(OpenLine(std::move(line), key_, path_.string()));
}

void ExportFile::ReadEarlierLines() {
  std::ifstream in(path_);
  // After a failed sync Linux still shows the lines, but stores them only if they are written
  // again.
  std::ofstream again(path_, std::ios::in | std::ios::out);
  uint64_t whole_bytes = 0;
  size_t number = 1;
  for (std::string line; std::getline(in, line); ++number) {
    // A crash can tear the last line; its entry was not dropped yet, and comes again.
    if (in.eof() && IsTorn(line)) {
      std::filesystem::resize_file(path_, whole_bytes);
      break;
    }
    try {
      const auto parsed = Parse(line);
      Remember(parsed);
      for (const auto& effect : parsed.at("effects")) {
        if (parsed.contains("row")) break;
        const Digest identity = IdentityOf(parsed, effect);
        earlier_effects_.insert(identity);
        if (parsed.contains("certain")) copied_effects_.insert(identity);
      }
      if (!parsed.contains("certain")) {
        earlier_unmarked_[parsed.at("log").get<LogId>()].emplace_back(
            parsed.at("position").get<Position>(), IdentityOf(parsed));
      }
      if (parsed.value("certain", false)) {
        earlier_rows_[parsed.at("log").get<LogId>()].push_back(
            {IdentityOf(parsed), KeyOf(parsed.at("effects").at(0)), ForkOf(parsed)});
      }
    } catch (const nlohmann::json::exception&) {
      Fail(Fault::kInvalid, "{}:{} is not an exported entry; name a new file", path_.string(),
           number);
    }
    whole_bytes += line.size() + 1;
    again << line << '\n';
  }
  if (!again.flush()) FailToWrite(Fault::kIo, path_);
}

ExportFile::Digest ExportFile::IdentityOf(const nlohmann::ordered_json& line) {
  // Whether a row is certain can change between runs, as the primary goes on writing.
  const bool is_row = line.contains("row");
  const std::string text =
      fmt::format("{} {} {} {} {}", is_row, line.at("log").dump(), line.at("position").dump(),
                  line.at("time_ms").dump(), line.at("effects").dump());
  Digest digest{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  return digest;
}

ExportFile::Digest ExportFile::IdentityOf(const nlohmann::ordered_json& line,
                                          const nlohmann::ordered_json& effect) {
  return IdentityOf({{"log", line.at("log")},
                     {"position", line.at("position")},
                     {"time_ms", line.at("time_ms")},
                     {"effects", effect}});
}

ExportFile::Place ExportFile::PlaceOf(const nlohmann::ordered_json& line) {
  return {line.at("time_ms").get<WallMs>(), line.at("position").get<Position>()};
}

bool ExportFile::Remember(const nlohmann::ordered_json& line) {
  const bool certain = line.value("certain", false);
  const auto [known, is_new] = lines_.emplace(IdentityOf(line), certain);
  if (known->second && !certain) doubted_.insert(known->first);
  if (is_new && line.contains("row")) ++rows_;
  if (is_new && !line.contains("row") && !line.contains("rest")) ++entries_;
  const auto log = line.at("log").get<LogId>();
  const Place place = PlaceOf(line);
  latest_[log] = std::max(latest_[log], place);
  if (certain) {
    Place& earliest = earliest_certain_.emplace(log, place).first->second;
    earliest = std::min(earliest, place);
  }
  return is_new;
}

void ExportFile::Write(const nlohmann::ordered_json& line) {
  if (!Remember(line)) return;
  unwritten_ += SealLine(line.dump(), key_) + "\n";
  if (unwritten_.size() >= kBufferBytes) Flush();
}

void ExportFile::Flush() {
  const std::string lines = std::exchange(unwritten_, {});
  // Only the last line may be torn, so nothing is written after a failure.
  if (!failure_ && std::fwrite(lines.data(), 1, lines.size(), file_.get()) != lines.size()) {
    failure_ = errno;
  }
  if (!failure_) return;
  errno = *failure_;
  FailToWrite(Fault::kIo, path_);
}

void ExportFile::Add(LogId log, Position position, const Entry& entry) {
  const History& terms = terms_[log];
  const Position fork = forks_.contains(log) ? forks_.at(log).position : position;
  nlohmann::ordered_json line =
      LineOf(log, position, entry, terms, terms.TimesAt(fork).gaps.count());
  // A cluster with another filter may have exported a part of it.
  auto& effects = line.at("effects").get_ref<nlohmann::ordered_json::array_t&>();
  for (const auto& effect : effects) {
    if (copied_effects_.empty() || copies_.contains(log)) break;
    confirmed_effects_.insert(copied_effects_.extract(IdentityOf(line, effect)));
  }
  const auto is_there = [&](const auto& effect) {
    return earlier_effects_.contains(IdentityOf(line, effect));
  };
  if (!earlier_effects_.empty() && std::erase_if(effects, is_there) > 0) {
    if (effects.empty()) return;
    line["rest"] = true;
  }
  if (copies_.contains(log)) line["certain"] = false;
  if (forks_.contains(log)) line["fork"] = TextOf(forks_.at(log));
  const bool is_trimmed = incomplete_.contains(log);
  if (is_trimmed || forks_.contains(log)) line["trimmed"] = is_trimmed;
  Write(line);
}

void ExportFile::NoteTrimmed(LogId log, Position first, Position last) {
  if (copies_.contains(log)) return;
  for (const auto& [position, identity] : earlier_unmarked_[log]) {
    if (position >= first && position <= last) doubted_.insert(identity);
  }
}

void ExportFile::AddRow(LogId log, Applied end, const Effect& effect, bool certain) {
  Bytes effects;
  AppendEffect(effects, effect);
  const Position fork = forks_.contains(log) ? forks_.at(log).position : end.position;
  const History terms = TermsFor(AsFinished(effect.deadline), terms_[log], fork, end.position);
  nlohmann::ordered_json line = LineOf(log, end.position, {end.time_ms, effects}, terms,
                                       terms_[log].TimesAt(fork).gaps.count());
  line["row"] = true;
  if (certain && copies_.contains(log)) {
    // That is no reason to doubt the same row from the log's writer.
    if (lines_.contains(IdentityOf(line))) return;
    certain = false;
  }
  line["certain"] = certain;
  if (certain && forks_.contains(log)) line["fork"] = TextOf(forks_.at(log));
  if (incomplete_.contains(log)) line["trimmed"] = true;
  Write(line);
}

std::map<Fork, std::set<Bytes>> ExportFile::EarlierKeys(LogId log) {
  std::map<Fork, std::set<Bytes>> keys;
  for (const CertainRow& row : earlier_rows_[log]) {
    keys[row.fork.value_or(forks_.at(log))].insert(row.key);
  }
  return keys;
}

void ExportFile::ReviewEarlierRows(LogId log, Fork fork, const std::set<Bytes>& unwritten) {
  for (const CertainRow& row : earlier_rows_[log]) {
    if (row.fork.value_or(forks_.at(log)) != fork) continue;
    if (!unwritten.contains(row.key)) doubted_.insert(row.identity);
  }
}

void ExportFile::NoteMissingRows(LogId log, std::string_view why) {
  fmt::print(stderr,
             "\n{} has every write of log {}, but may lack values that they only amend ({}).\n",
             path_.string(), Raw(log), why);
}

// Clusters that got more or less of a log may export to one file.
void ExportFile::DoubtOutdatedRows() {
  const auto is_latest = [this](const auto& log) { return log.second == latest_.at(log.first); };
  if (std::ranges::all_of(earliest_certain_, is_latest)) return;
  const auto for_each_line = [this](const auto& visit) {
    std::ifstream in(path_);
    for (std::string text; std::getline(in, text);) {
      visit(Parse(text));
    }
    if (in.bad() || !in.eof()) FailToWrite(Fault::kIo, path_);
  };
  std::map<Bytes, Place> last_told;
  // A comparison of rows says nothing of a key that is as the primary's again.
  std::map<LogId, Place> last_rows;
  for_each_line([&](const nlohmann::ordered_json& line) {
    Place& rows = last_rows[line.at("log").get<LogId>()];
    if (line.contains("row")) rows = std::max(rows, PlaceOf(line));
    for (const auto& effect : line.at("effects")) {
      Place& last = last_told[KeyOf(effect)];
      last = std::max(last, PlaceOf(line));
    }
  });
  for_each_line([&](nlohmann::ordered_json row) {
    if (!row.value("certain", false)) return;
    const Digest identity = IdentityOf(row);
    // It stands if the file has the same row as of then.
    const auto [time_ms, position] = std::max(last_told.at(KeyOf(row.at("effects").at(0))),
                                              last_rows.at(row.at("log").get<LogId>()));
    row["time_ms"] = time_ms;
    row["position"] = position;
    if (!lines_.contains(IdentityOf(row))) doubted_.insert(identity);
  });
}

// In a copy, since the file may hold all that is left of some writes.
void ExportFile::RewriteMarks() {
  const std::filesystem::path target = std::filesystem::canonical(path_);
  std::string name = target.string() + ".XXXXXX";
  File copy = Lock(::mkostemp(name.data(), O_APPEND | O_CLOEXEC));
  std::ifstream in(target);
  std::ofstream out(name);
  for (std::string text; std::getline(in, text);) {
    auto line = Parse(text);
    const auto is_confirmed = [&](const auto& effect) {
      return confirmed_effects_.contains(IdentityOf(line, effect));
    };
    if (doubted_.contains(IdentityOf(line))) {
      line["certain"] = false;
      text = SealLine(line.dump(), key_);
    } else if (!line.contains("row") && std::ranges::any_of(line.at("effects"), is_confirmed)) {
      line.erase("certain");
      text = SealLine(line.dump(), key_);
    }
    out << text << '\n';
  }
  if (in.bad() || !in.eof() || !out.flush() || ::fsync(::fileno(copy.get())) != 0 ||
      ::rename(name.c_str(), target.c_str()) != 0) {
    const int failure = errno;
    ::unlink(name.c_str());
    errno = failure;
    FailToWrite(Fault::kIo, path_);
  }
  file_ = std::move(copy);
  doubted_.clear();
  confirmed_effects_.clear();
}

void ExportFile::Sync() {
  Flush();
  DoubtOutdatedRows();
  if (!doubted_.empty() || !confirmed_effects_.empty()) RewriteMarks();
  if (::fsync(::fileno(file_.get())) != 0) FailToWrite(Fault::kIo, path_);
  const int folder = ::open(path_.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  const bool synced = folder >= 0 && ::fsync(folder) == 0;
  ::close(folder);
  if (!synced) FailToWrite(Fault::kIo, path_.parent_path());
}

}  // namespace harbor
