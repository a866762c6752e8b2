#include "cli/migrate/source_url.h"

#include <regex>

#include "core/base/error.h"
#include "core/system/host_port.h"

namespace harbor::migrate {

SourceUrl ParseSourceUrl(const std::string& text) {
  constexpr size_t kMostBytes = 512;
  static const std::regex kForm(
      R"((?:redis|valkey)(s?)://(?:(.+)@)?([\w.-]+|\[[\da-fA-F:.]+\])(:\d+)?(?:/(\d{1,9})?)?)");
  std::smatch parts;
  if (text.size() > kMostBytes || !std::regex_match(text, parts, kForm)) {
    Fail(Fault::kInvalid,
         "--from must be redis://[USER@]HOST[:PORT][/DATABASE], or rediss:// for TLS");
  }
  SourceUrl url{.tls = parts.length(1) > 0,
                .user = parts.str(2),
                .address = parts.str(3) + (parts[4].matched ? parts.str(4) : ":6379")};
  if (url.user.find(':') != std::string::npos) {
    Fail(Fault::kInvalid,
         "other users of this machine can see a password in --from; give it with --password-file "
         "or HARBOR_PASSWORD");
  }
  ParseHostPort(url.address);
  if (parts[5].matched) url.database = std::stoul(parts.str(5));
  return url;
}

}  // namespace harbor::migrate
