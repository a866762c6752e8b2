#include "cli/migrate/notes_folder.h"

#include "cli/migrate/source_client.h"
#include "cli/migrate/tally.h"

namespace harbor::migrate {
namespace {

namespace fs = std::filesystem;

struct Folder {
  fs::path path;
  std::string address;
  fs::file_time_type changed_at;
};

std::string Suffix(const NotesPlace& place, ClusterId cluster) {
  return fmt::format("-{}-{:016x}", place.database, Raw(cluster));
}

std::vector<fs::path> EndingIn(const std::string& suffix, const fs::path& parent) {
  std::vector<fs::path> found;
  std::error_code is_missing;
  for (const fs::path& path : fs::directory_iterator(parent, is_missing)) {
    if (path.string().ends_with(suffix)) found.push_back(path);
  }
  return found;
}

// Those of any source's imports into the target's data, with the latest first.
std::vector<Folder> ListFolders(const NotesPlace& place, const Target& target) {
  const fs::path own = fs::absolute(place.parent);
  std::vector<Folder> folders;
  for (const fs::path& parent :
       place.was_named ? std::vector{own} : EndingIn("-imports", own.parent_path())) {
    for (const ClusterId cluster : target.kin()) {
      const std::string suffix = Suffix(place, cluster);
      for (const fs::path& path : EndingIn(suffix, parent)) {
        const auto is_this = [&](const Folder& one) { return fs::equivalent(one.path, path); };
        if (std::ranges::any_of(folders, is_this)) continue;
        const std::string name = path.filename();
        folders.push_back(
            {path, name.substr(0, name.size() - suffix.size()), fs::last_write_time(path)});
      }
    }
  }
  std::ranges::sort(folders, std::greater(), &Folder::changed_at);
  return folders;
}

bool HasServerAt(const Source& source, const std::string& address) {
  return std::ranges::any_of(source.infos(), [&](const auto& shard) {
    return shard.first == address || shard.second.ReplicaLines().contains(address);
  });
}

enum class Kinship : uint8_t { kUnknown, kLikely, kSame };

// Once an import has succeeded, its keys may be in use. So its notes are then taken only on proof,
// and neither a fork nor an address is one alone. 0.4.0 noted only the address.
Kinship Judge(const NotesPlace& place, const Folder& folder, const Source& source,
              const Lineage& ours) {
  const auto [noted, has_finished] = Notes::Peek(folder.path, place.key);
  if (noted.HasLeft(ours)) {
    Fail(Fault::kRefused,
         "an earlier run has gone over to a replica that took over from this source. Import from "
         "that "
         "server, or if both are in use, name a new folder with --notes");
  }
  if (ours.names.contains(folder.address) || ours.SharesAnIdWith(noted)) return Kinship::kSame;
  const bool is_fork = ours.ForkedFrom(noted);
  const bool is_member = HasServerAt(source, folder.address);
  if (has_finished ? is_fork && is_member : is_fork || (is_member && noted.names.empty()))
    return Kinship::kSame;
  return !has_finished || is_fork || is_member ? Kinship::kLikely : Kinship::kUnknown;
}

std::optional<Bytes> FindSharedKey(Source& source, Target& target) {
  std::optional<Bytes> shared;
  SourceClient(source).Scan([&](const std::vector<Bytes>& keys) {
    const KeyDigests found = target.Digest(keys);
    for (size_t i = 0; i < keys.size(); ++i) {
      if (found.digests[i].type != KeyType::kNone) shared = keys[i];
    }
    return !shared;
  });
  return shared;
}

bool IsEmpty(Target& target) {
  bool is_empty = true;
  target.ListKeys([&](const std::vector<Bytes>& keys) { return is_empty = keys.empty(); });
  return is_empty;
}

// Without its notes, this run would keep the keys that the source has deleted since that one.
void RequireNoneUnfinished(const fs::path& own, Source& source, Target& target) {
  const std::set<std::string> names = target.Unfinished();
  if (names.empty() || IsEmpty(target)) return;
  const bool is_own = names.contains(own.filename());
  if (!is_own && !FindSharedKey(source, target)) return;
  Fail(Fault::kRefused,
       "an earlier import did not finish, and its notes, {}, were not found. Name the folder that "
       "has them with --notes. If they are lost, delete the keys that it wrote, and add "
       "--new-notes. Do that too if it read another source",
       is_own ? own.filename().string() : *names.begin());
}

// One scratch server or tunnel may serve several sources in turn.
void RequireNotAnotherAtItsAddress(const NotesPlace& place, const Folder& folder, Source& source,
                                   Target& target) {
  const Lineage noted = Notes::Peek(folder.path, place.key).lineage;
  const Lineage ids = source.lineage();
  if (ids.SharesAnIdWith(noted) || ids.ForkedFrom(noted)) return;
  if (source.CountKeys().total() == 0 || IsEmpty(target) || FindSharedKey(source, target)) return;
  Fail(Fault::kRefused,
       "an earlier import read another server at this address, and this one has none of its keys. "
       "If it is another source, name a new folder with --notes, and add --new-notes. Otherwise "
       "give --notes {}",
       folder.path.parent_path().string());
}

void RequireFirstRun(const NotesPlace& place, const fs::path& own,
                     const std::optional<Folder>& suspect, Source& source, Target& target) {
  const bool may_be_at_another_site = target.was_promoted() && !place.may_be_new;
  if (!suspect && !may_be_at_another_site) return;
  const std::optional<Bytes> key = IsEmpty(target) ? std::nullopt : FindSharedKey(source, target);
  if (!key) return;
  Fail(Fault::kRefused,
       "this cluster already has keys of the source, such as {}, and no notes of them were found. "
       "{}. Otherwise name a new folder with --notes, and add --new-notes",
       Quoted(*key),
       suspect
           ? fmt::format("If the import from {} read the same data, rename {} to {}",
                         suspect->address, suspect->path.string(), own.filename().string())
           : "If an import into a former primary wrote them, name its NAME-imports with --notes");
}

}  // namespace

std::unique_ptr<Notes> OpenNotes(const NotesPlace& place, Source& source, Target& target) try {
  Lineage lineage = source.lineage();
  lineage.names.insert(place.address);
  std::vector<fs::path> ours;
  std::optional<Folder> suspect;
  Kinship suspicion = Kinship::kUnknown;
  for (const Folder& folder : ListFolders(place, target)) {
    const Kinship kinship = Judge(place, folder, source, lineage);
    if (kinship == Kinship::kSame) {
      if (!place.was_named) RequireNotAnotherAtItsAddress(place, folder, source, target);
      ours.push_back(folder.path);
    } else if (!suspect || kinship > suspicion) {
      // A restart after a failover leaves no trace of it, so no folder is beyond suspicion.
      suspect = folder;
      suspicion = kinship;
    }
  }
  if (ours.empty()) {
    ours.push_back(place.parent / (place.address + Suffix(place, target.founder())));
    RequireFirstRun(place, ours[0], suspect, source, target);
    if (!place.may_be_new) RequireNoneUnfinished(ours[0], source, target);
    fs::create_directories(ours[0]);
    fs::permissions(ours[0], fs::perms::owner_all);
  }
  if (place.key && FormOfNotes(ours[0], place.key) == NotesForm::kPlain) {
    Fail(Fault::kRefused, "the notes in {} are not encrypted; add --plain to go on with them",
         ours[0].string());
  }
  auto notes = std::make_unique<Notes>(ours[0], place.key);
  for (const fs::path& older : std::span(ours).subspan(1)) {
    notes->Absorb(older);
  }
  notes->AddLineage(lineage);
  target.NoteBegun(ours[0].filename());
  return notes;
} catch (const fs::filesystem_error& error) {
  Fail(Fault::kIo, "cannot make {}: {}; name another folder with --notes", error.path1().string(),
       error.code().message());
}

}  // namespace harbor::migrate
