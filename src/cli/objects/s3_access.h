#pragma once

#include <filesystem>

namespace harbor {

// How to reach an S3-compatible store. Nothing has a default that names a host.
struct S3Access {
  std::string endpoint;  // "https://host[:port]"
  std::string region;
  std::string access_key;
  std::string secret_key;
  std::string session_token;      // May be empty.
  std::filesystem::path ca_file;  // If empty, the system's authorities are trusted.
  std::filesystem::path file;     // That this is from.

  bool operator==(const S3Access&) const = default;
};

// From a TOML file. Throws kInvalid, naming the line and never a secret.
S3Access ReadS3Access(const std::filesystem::path& path);

}  // namespace harbor
