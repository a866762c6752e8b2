#include "cli/verbs/archive_key.h"

#include "front/config/key_files.h"

namespace harbor {

void ArchiveKey::DeclareForReading(CLI::App& app) {
  CLI::Option* file = app.add_option("--archive-key-file", named_.file,
                                     "A file with the archive key; by default the cluster's")
                          ->type_name("FILE");
  app.add_option("--archive-key-command", named_.command, "A command that prints the archive key")
      ->excludes(file);
}

void ArchiveKey::DeclareForWriting(CLI::App& app) {
  DeclareForReading(app);
  app.add_flag("--plain", is_plain_,
               "Do not encrypt what this writes, though the cluster is encrypted")
      ->excludes("--archive-key-file")
      ->excludes("--archive-key-command");
}

std::optional<CipherKey> ArchiveKey::ToRead(const Config* config) const {
  if (!named_.empty()) return ReadSecret(named_, ".");
  if (config == nullptr || !config->keys || config->keys->archive.empty()) return std::nullopt;
  return ReadArchiveKey(*config);
}

std::optional<CipherKey> ArchiveKey::ToWrite(Admin& admin) const {
  if (is_plain_) return std::nullopt;
  if (std::optional<CipherKey> key = ToRead(&admin.config())) return key;
  admin.Run(admin.Refresh());
  if (!admin.view().settings.data_key) return std::nullopt;
  Fail(Fault::kRefused,
       "{} is encrypted, and {} names no archive key; add --archive-key-file, or --plain",
       admin.config().name(), admin.config().path.string());
}

}  // namespace harbor
