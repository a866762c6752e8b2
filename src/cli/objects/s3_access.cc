#include "cli/objects/s3_access.h"

#include <regex>

#include "core/system/posix_disk.h"
#include "front/config/table_reader.h"

namespace harbor {
namespace {

// A parser that yields the pattern's first group.
auto Matching(const char* pattern, const char* expected) {
  return [pattern, expected](std::string_view text) {
    std::cmatch found;
    if (!std::regex_match(text.begin(), text.end(), found, std::regex(pattern))) {
      Fail(Fault::kInvalid, "it must be {}", expected);
    }
    return found[1].str();
  };
}

toml::table ParseFile(const std::filesystem::path& path) {
  try {
    return toml::parse(ReadWholeFile(path), path.string());
  } catch (const toml::parse_error& error) {
    // The parser's own words may quote a secret.
    RefuseAt(error.source(), "each line must be of the form key = \"value\"");
  } catch (const Error& error) {
    throw Error(Fault::kInvalid, error.what());
  }
}

}  // namespace

S3Access ReadS3Access(const std::filesystem::path& path) {
  const toml::table table = ParseFile(path);
  const TableReader file(
      table, "the file",
      {"endpoint", "region", "access_key", "secret_key", "session_token", "ca_file"});
  const auto endpoint = Matching(R"((https?://(?:[\w.-]+|\[[\da-fA-F:]+\])(?::\d{1,5})?)/?)",
                                 "a URL with no path, such as https://s3.example.com");
  const auto region = Matching(R"(([\w-]+))", "a name such as us-east-1");
  const auto word = Matching("([!-~]+)", "printable characters with no space");
  S3Access access{.endpoint = file.Required("endpoint", endpoint),
                  .region = file.Optional("region", region).value_or("us-east-1"),
                  .access_key = file.Required("access_key", word),
                  .secret_key = file.Required("secret_key", word),
                  .session_token = file.Optional("session_token", word).value_or(""),
                  .file = path};
  file.With("ca_file", [&](std::string_view text) { access.ca_file = path.parent_path() / text; });
  return access;
}

}  // namespace harbor
