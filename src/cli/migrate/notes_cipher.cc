#include "cli/migrate/notes_cipher.h"

#include <rocksdb/env_encryption.h>

#include "core/system/posix_disk.h"

namespace harbor::migrate {
namespace {

using rocksdb::Status;

class Stream final : public rocksdb::BlockAccessCipherStream {
 public:
  explicit Stream(const OffsetCipher& cipher) : cipher_(cipher) {}

  size_t BlockSize() override { return 1; }
  Status Encrypt(uint64_t offset, char* data, size_t size) override {
    cipher_.Apply(offset, {data, size});
    return Status::OK();
  }
  Status Decrypt(uint64_t offset, char* data, size_t size) override {
    return Encrypt(offset, data, size);
  }

 private:
  void AllocateScratch(std::string& /*scratch*/) override {}
  Status EncryptBlock(uint64_t index, char* data, char* /*scratch*/) override {
    return Encrypt(index, data, 1);
  }
  Status DecryptBlock(uint64_t index, char* data, char* /*scratch*/) override {
    return Encrypt(index, data, 1);
  }

  const OffsetCipher cipher_;
};

// A file begins with a seal of nothing, which names the key and is its salt.
class Provider final : public rocksdb::EncryptionProvider {
 public:
  explicit Provider(const CipherKey& key) : key_(key) {}

  const char* Name() const override { return "HarborNotes"; }
  size_t GetPrefixLength() const override { return kSealBytes; }
  Status CreateNewPrefix(const std::string& /*name*/, char* prefix, size_t size) const override {
    key_.Seal("").copy(prefix, size);
    return Status::OK();
  }
  Status AddCipher(const std::string& /*descriptor*/, const char* /*cipher*/, size_t /*size*/,
                   bool /*for_write*/) override {
    return Status::NotSupported();
  }
  Status CreateCipherStream(const std::string& /*name*/, const rocksdb::EnvOptions& /*options*/,
                            rocksdb::Slice& prefix,
                            std::unique_ptr<rocksdb::BlockAccessCipherStream>* stream) override {
    *stream = std::make_unique<Stream>(OffsetCipher(key_, "notes", prefix.ToStringView()));
    return Status::OK();
  }

 private:
  const CipherKey key_;
};

}  // namespace

NotesForm FormOfNotes(const std::filesystem::path& folder, const std::optional<CipherKey>& key) {
  std::error_code unreadable;
  if (!std::filesystem::exists(folder / "CURRENT", unreadable)) return NotesForm::kNone;
  const std::optional<KeyId> sealer = SealerOf(ReadWholeFile(folder / "CURRENT"));
  if (!sealer) return NotesForm::kPlain;
  if (key && key->id() == sealer) return NotesForm::kEncrypted;
  Fail(Fault::kRefused,
       "the notes in {} are encrypted with the archive key {}; name it with --archive-key-file or "
       "--archive-key-command",
       folder.string(), KeyName(*sealer));
}

std::shared_ptr<rocksdb::Env> EnvForNotes(const std::filesystem::path& folder,
                                          const std::optional<CipherKey>& key) {
  rocksdb::Env* const plain = rocksdb::Env::Default();
  if (FormOfNotes(folder, key) == NotesForm::kPlain || !key) return {plain, [](rocksdb::Env*) {}};
  return std::shared_ptr<rocksdb::Env>(
      rocksdb::NewEncryptedEnv(plain, std::make_shared<Provider>(*key)));
}

}  // namespace harbor::migrate
