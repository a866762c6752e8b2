// The mishaps that put something in a node's place that is not that node.

#include <csignal>
#include <optional>
#include <regex>

#include "cli/chaos/nemesis.h"
#include "core/base/checksum.h"

namespace harbor::load {
namespace {

namespace fs = std::filesystem;

std::string TextOf(const fs::path& file) {
  std::ifstream in(file);
  return {std::istreambuf_iterator<char>(in), {}};
}

// Other commands may be reading the file.
void Replace(const fs::path& file, const std::string& text) {
  const fs::path draft = file.string() + ".draft";
  std::ofstream(draft) << text;
  fs::rename(draft, file);
}

std::string Quoted(const std::string& name) { return '"' + name + '"'; }

std::string Replaced(const std::string& text, const std::string& from, const std::string& to) {
  return std::regex_replace(text, std::regex(from), to);
}

// Its node runs on, so any file may go meanwhile.
void CopyLiveFolder(const fs::path& from, const fs::path& to) {
  fs::create_directories(to);
  for (const fs::directory_entry& item : fs::directory_iterator(from)) {
    const fs::path target = to / item.path().filename();
    std::error_code gone;
    if (item.is_directory(gone)) {
      CopyLiveFolder(item.path(), target);
    } else {
      fs::copy_file(item.path(), target, gone);
    }
  }
}

std::optional<fs::path> LabelIn(const fs::path& blocks) {
  for (const fs::directory_entry& item : fs::directory_iterator(blocks)) {
    if (item.path().filename().string().starts_with("of-")) return item.path();
  }
  return std::nullopt;
}

}  // namespace

void Nemesis::SwapAddresses() {
  if (tolerance_ - damaged_.size() < 2) AwaitRepair();
  const Names two = Choose(nodes_, 2);
  Note("swap the addresses of", two);
  pair_.End(two, SIGKILL);
  const fs::path config = pair_.ConfigOf(cluster_);
  std::string text = Replaced(TextOf(config), Quoted(two[0]), "\1");
  text = Replaced(text, Quoted(two[1]), Quoted(two[0]));
  Replace(config, Replaced(text, "\1", Quoted(two[1])));
  pair_.Start({two[0]});
  Hold(1s, 6s);
  Note("start", {two[1]});
  pair_.Start({two[1]});
}

// The other site's blocks have the same names. They get this node's name, and keep their cluster.
void Nemesis::InsertForeignDisk() {
  const std::string victim = dice_.Pick(nodes_);
  const fs::path data = pair_.DataOf(victim);
  const fs::path aside = pair_.folder() / (cluster_ + "-chaos-own-disk");
  const Names donors = pair_.Names(cluster_ == "dr" ? "primary" : "dr", "node");
  const fs::path foreign = pair_.folder() / (cluster_ + "-chaos-foreign-disk");
  // The donor may be struck too, and lose its folder.
  Retry(patience_, [&, donor = dice_.Pick(donors)] {
    try {
      fs::remove_all(foreign);
      CopyLiveFolder(pair_.DataOf(donor) / "blocks", foreign / "blocks");
    } catch (const fs::filesystem_error& error) {
      Fail(Fault::kIo, "{}", error.what());
    }
    if (!LabelIn(foreign / "blocks")) Fail(Fault::kIo, "{} has no blocks", donor);
  });
  fs::remove(*LabelIn(foreign / "blocks"));
  std::ofstream(foreign / "blocks" / fmt::format("of-{:016x}-{:08x}", 2, Crc32c(victim))).close();

  Restart({victim}, SIGKILL, [&] {
    Note("insert another cluster's disk in", {victim});
    fs::remove_all(aside);
    fs::rename(data, aside);
    fs::rename(foreign, data);
    pair_.RunStrayNode(pair_.ConfigOf(cluster_), victim, [&] { Hold(1s, 5s); });
    fs::remove_all(data);
    fs::rename(aside, data);
  });
}

// What the twin stores is lost with it.
void Nemesis::StartTwin() {
  const std::string victim = dice_.Pick(nodes_);
  damaged_.insert(victim);
  Note("start a twin of", {victim});
  const fs::path copy = pair_.folder() / (cluster_ + "-chaos-twin");
  const fs::path config = copy.string() + ".toml";
  fs::remove_all(copy);
  CopyLiveFolder(pair_.DataOf(victim), copy);
  Replace(config, Replaced(TextOf(pair_.ConfigOf(cluster_)),
                           fmt::format("(name = {})\nhost = .*", Quoted(victim)),
                           fmt::format("$1\nhost = \"127.0.0.2\"\ndata_dir = {}",
                                       Quoted(copy.filename()))));
  pair_.AllowExit(victim);
  pair_.RunStrayNode(config, victim, [&] {
    pair_.AwaitExit(victim);
    Hold(0s, 2s);
  });
  fs::remove_all(copy);
  fs::remove(config);
  Note("start", {victim});
  pair_.Start({victim});
}

}  // namespace harbor::load
