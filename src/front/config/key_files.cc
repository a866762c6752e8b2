#include "front/config/key_files.h"

#include <sys/resource.h>

#include <algorithm>

#include "core/system/command_output.h"
#include "core/system/folder_lock.h"
#include "core/system/posix_disk.h"

namespace harbor {
namespace {

namespace fs = std::filesystem;

constexpr Duration kCommandPatience = 20s;

fs::path FolderOf(const Config& config) { return config.path.parent_path(); }
fs::path UsualFolder(const Config& config) { return FolderOf(config) / (config.name() + "-keys"); }

const KeysConfig& KeysOf(const Config& config) {
  if (!config.keys) Fail(Fault::kRefused, "{} has no [keys]", config.path.string());
  return *config.keys;
}

Bytes ReadKeyFile(const fs::path& path) {
  try {
    return ReadWholeFile(path);
  } catch (const Error& error) {
    Fail(Fault::kRefused, "a key is missing: {}", error.what());
  }
}

void WritePrivateFile(const fs::path& path, std::string_view text) {
  if (fs::create_directories(path.parent_path())) {
    fs::permissions(path.parent_path(), fs::perms::owner_all);
  }
  WriteWholeFile(path, text, 0600);
}

SecretSource ChosenOrNew(const SecretSource& chosen, const fs::path& usual) {
  if (!chosen.empty()) return chosen;
  if (!fs::exists(usual)) SaveKey(usual, CipherKey::Generate());
  return {.file = usual};
}

std::string Describe(const SecretSource& source) {
  return source.file.empty() ? fmt::format("what `{}` prints", source.command)
                             : source.file.string();
}

DataKeys ReplaceRing(const Config& config, const CipherKey& opener, const CipherKey& master,
                     const std::function<void(DataKeys&)>& edit) {
  const fs::path& path = KeysOf(config).ring;
  ReadKeyFile(path);  // It names a missing file better than the lock would.
  const FolderLock lock(path.parent_path());
  DataKeys keys = ReadRing(config, opener);
  edit(keys);
  WritePrivateFile(path, WrapRing(keys, {&master, 1}));
  return keys;
}

// Remembers the master key, so that a key service may be down while a node runs.
class RingReader {
 public:
  DataKeys Read(const Config& config) {
    if (!config.keys) return {};
    // A dump would put the keys, and users' data, on a disk.
    const rlimit no_core_dumps{};
    setrlimit(RLIMIT_CORE, &no_core_dumps);
    const Bytes text = ReadKeyFile(config.keys->ring);
    const std::lock_guard lock(mutex_);
    if (!master_ || std::ranges::count(MastersOfRing(text), master_->id()) == 0) {
      master_ = ReadMasterKey(config);
    }
    return UnwrapRing(text, *master_, config.keys->ring.string());
  }

 private:
  std::mutex mutex_;
  std::optional<CipherKey> master_;
};

}  // namespace

KeysConfig CreateKeys(const Config& config, const KeyChoices& choices) {
  const fs::path folder = UsualFolder(config);
  KeysConfig keys{.ring = folder / "ring"};
  const bool has_ring = fs::exists(keys.ring);
  // A command that fails leaves nothing behind.
  for (const SecretSource& chosen : {choices.master, choices.archive}) {
    if (!chosen.empty()) ReadSecret(chosen, FolderOf(config));
  }
  keys.master = ChosenOrNew(choices.master, folder / "master.key");
  keys.archive = ChosenOrNew(choices.archive, folder / "archive.key");
  const CipherKey master = ReadSecret(keys.master, FolderOf(config));
  if (has_ring) {
    UnwrapRing(ReadKeyFile(keys.ring), master, keys.ring.string());
  } else {
    DataKeys ring;
    ring.AddNew();
    WritePrivateFile(keys.ring, WrapRing(ring, {&master, 1}));
  }
  return keys;
}

SecretSource ShareArchiveKey(const Config& config, const Config& peer) {
  if (!peer.keys || peer.keys->archive.file.empty()) {
    return peer.keys ? peer.keys->archive : SecretSource{};
  }
  const fs::path own = UsualFolder(config) / "archive.key";
  SaveKey(own, ReadArchiveKey(peer));
  return {.file = own};
}

std::string WhatToKeep(const Config& config) {
  const KeysConfig& keys = KeysOf(config);
  return fmt::format(
      "Keep copies of these away from {}. Nobody can replace them:\n"
      "  the master key ({}) and the ring ({}), without which its disks cannot be read\n"
      "  the archive key ({}), without which its backups and exports cannot be read\n",
      config.name(), Describe(keys.master), keys.ring.string(), Describe(keys.archive));
}

void ExportKeys(const Config& config, const fs::path& folder) {
  if (!config.keys) return;
  for (const fs::path& file : {config.keys->ring, config.keys->master.file}) {
    const fs::path below = file.lexically_relative(FolderOf(config));
    if (below.empty() || *below.begin() == "..") continue;
    WritePrivateFile(fs::absolute(folder) / below, ReadKeyFile(file));
  }
}

CipherKey ReadSecret(const SecretSource& source, const fs::path& folder) {
  try {
    if (!source.file.empty()) {
      return CipherKey::FromText(ReadKeyFile(source.file), source.file.string());
    }
    return CipherKey::FromText(CommandOutput(source.command, folder, kCommandPatience),
                               fmt::format("`{}`", source.command));
  } catch (const Error& error) {
    throw Error(Fault::kRefused, error.what());
  }
}

CipherKey ReadMasterKey(const Config& config) {
  return ReadSecret(KeysOf(config).master, FolderOf(config));
}

CipherKey ReadArchiveKey(const Config& config) {
  if (KeysOf(config).archive.empty()) {
    Fail(Fault::kRefused, "[keys] in {} names no archive key", config.path.string());
  }
  return ReadSecret(KeysOf(config).archive, FolderOf(config));
}

DataKeys ReadRing(const Config& config, const CipherKey& master) {
  const fs::path& ring = KeysOf(config).ring;
  return UnwrapRing(ReadKeyFile(ring), master, ring.string());
}

DataKeys EditRing(const Config& config, const std::function<void(DataKeys&)>& edit) {
  const CipherKey master = ReadMasterKey(config);
  return ReplaceRing(config, master, master, edit);
}

void RewrapRing(const Config& config, const CipherKey& old) {
  const CipherKey master = ReadMasterKey(config);
  if (master.id() == old.id()) {
    Fail(Fault::kRefused, "{} still names the old master key; name the new one there first",
         config.path.string());
  }
  ReplaceRing(config, old, master, [](DataKeys&) {});
}

void SaveKey(const fs::path& path, const CipherKey& key) {
  const std::string text = key.ToText() + "\n";
  if (fs::exists(path) && ReadKeyFile(path) != text) {
    Fail(Fault::kRefused, "{} exists already", path.string());
  }
  WritePrivateFile(fs::absolute(path), text);
}

std::shared_ptr<Keyring> OpenKeyring(const Config& config) {
  auto reader = std::make_shared<RingReader>();
  auto ring = std::make_shared<Keyring>(
      [reader, path = config.path] { return reader->Read(LoadConfig(path)); });
  if (config.keys) ring->Reload();
  return ring;
}

}  // namespace harbor
