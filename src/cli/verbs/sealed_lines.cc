#include "cli/verbs/sealed_lines.h"

#include "core/base/base64.h"

namespace harbor {
namespace {

constexpr std::string_view kSealedLineEnd = R"("})";

}  // namespace

std::string SealLine(std::string line, const std::optional<CipherKey>& key) {
  if (!key) return line;
  return fmt::format("{}{}{}", kSealedLineStart, ToBase64(key->Seal(line)), kSealedLineEnd);
}

std::string OpenLine(std::string line, const std::optional<CipherKey>& key, std::string_view file) {
  if (!line.starts_with(kSealedLineStart)) return line;
  const size_t size = line.rfind(kSealedLineEnd) - kSealedLineStart.size();
  const Bytes sealed = FromBase64(line.substr(kSealedLineStart.size(), size)).value_or("");
  const std::optional<KeyId> sealer = SealerOf(sealed);
  if (!sealer) Fail(Fault::kInvalid, "{} has an encrypted line that is damaged", file);
  if (key && key->id() == sealer) return key->Open(sealed);
  Fail(Fault::kRefused,
       "{} is encrypted with the archive key {}; name it with --archive-key-file or "
       "--archive-key-command",
       file, KeyName(*sealer));
}

}  // namespace harbor
