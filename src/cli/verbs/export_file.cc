#include "cli/verbs/export_file.h"

#include <fcntl.h>
#include <openssl/sha.h>
#include <sys/file.h>
#include <unistd.h>

#include <fstream>

#include "log/state/entry_json.h"

namespace harbor {
namespace {

constexpr size_t kBufferBytes = 64 * kKiB;
constexpr std::string_view kLineStart = R"({"log":)";

[[noreturn]] void FailToWrite(Fault fault, const std::filesystem::path& path) {
  Fail(fault, "cannot write {}: {}", path.string(), std::generic_category().message(errno));
}

bool IsTorn(const std::string& line) {
  return (line.starts_with(kLineStart) || kLineStart.starts_with(line)) &&
         !nlohmann::json::accept(line);
}

nlohmann::ordered_json LineOf(LogId log, Position position, const Entry& entry) {
  nlohmann::ordered_json line{{"log", Raw(log)}};
  line.update(EntryToJson(position, entry));
  return line;
}

}  // namespace

ExportFile::ExportFile(std::filesystem::path path) : path_(std::filesystem::absolute(path)) {
  if (std::filesystem::exists(path_) && !std::filesystem::is_regular_file(path_)) {
    Fail(Fault::kInvalid, "{} is not a regular file", path_.string());
  }
  // It holds users' values.
  const int descriptor = ::open(path_.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  if (descriptor >= 0) file_.reset(::fdopen(descriptor, "a"));
  if (file_ == nullptr) FailToWrite(Fault::kInvalid, path_);
  // A buffer would write its rest on closing, after a line that a failure has cut short.
  std::ignore = std::setvbuf(file_.get(), nullptr, _IONBF, 0);
  if (::flock(descriptor, LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) FailToWrite(Fault::kIo, path_);
    Fail(Fault::kRefused, "another command is exporting to {}; let it finish, or end it",
         path_.string());
  }
  ReadEarlierLines();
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
      Remember(nlohmann::ordered_json::parse(line));
    } catch (const nlohmann::json::exception&) {
      Fail(Fault::kInvalid, "{}:{} is not an exported entry; name a new file", path_.string(),
           number);
    }
    whole_bytes += line.size() + 1;
    again << line << '\n';
  }
  if (!again.flush()) FailToWrite(Fault::kIo, path_);
}

bool ExportFile::Remember(const nlohmann::ordered_json& line) {
  // Whether a row is certain can change between runs, as the primary goes on writing.
  const bool is_row = line.contains("row");
  const std::string text =
      fmt::format("{} {} {} {} {}", is_row, line.at("log").dump(), line.at("position").dump(),
                  line.at("time_ms").dump(), line.at("effects").dump());
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  const bool is_new = lines_.insert(digest).second;
  if (is_new && is_row) ++rows_;
  return is_new;
}

void ExportFile::Write(const nlohmann::ordered_json& line) {
  if (!Remember(line)) return;
  unwritten_ += line.dump() + "\n";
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
  Write(LineOf(log, position, entry));
}

void ExportFile::AddRow(LogId log, Applied end, const Effect& effect, bool certain) {
  Bytes effects;
  AppendEffect(effects, effect);
  nlohmann::ordered_json line = LineOf(log, end.position, {end.time_ms, effects});
  line["row"] = true;
  line["certain"] = certain;
  Write(line);
}

void ExportFile::NoteMissingRows(LogId log, std::string_view why) {
  fmt::print(stderr,
             "\n{} has every write of log {}, but may lack values that they only amend ({}).\n",
             path_.string(), Raw(log), why);
}

void ExportFile::Sync() {
  Flush();
  if (::fsync(::fileno(file_.get())) != 0) FailToWrite(Fault::kIo, path_);
  const int folder = ::open(path_.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  const bool synced = folder >= 0 && ::fsync(folder) == 0;
  ::close(folder);
  if (!synced) FailToWrite(Fault::kIo, path_.parent_path());
}

}  // namespace harbor
