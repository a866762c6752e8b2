#pragma once

#include "cli/verbs/admin.h"
#include "cli/verbs/verb.h"
#include "core/cipher/cipher.h"

namespace harbor {

// The options that say how a backup, an export or an import's notes are encrypted.
class ArchiveKey {
 public:
  void DeclareForReading(CLI::App& app);
  // With --plain too.
  void DeclareForWriting(CLI::App& app);

  // The key that the options name, or else the one in the file, if there is any.
  std::optional<CipherKey> ToRead(const Config* config) const;
  // Invariant: for an encrypted cluster it yields nothing only if the operator has said --plain.
  std::optional<CipherKey> ToWrite(Admin& admin) const;
  bool is_plain() const { return is_plain_; }

 private:
  SecretSource named_;
  bool is_plain_ = false;
};

}  // namespace harbor
