#pragma once

#include <mutex>
#include <vector>

#include "cli/objects/object_store.h"
#include "cli/objects/s3_access.h"

namespace harbor {

// Sends signed requests to one endpoint. It uses no proxy, and follows no redirect. Thread-safe.
class S3Client {
 public:
  struct Request {
    const char* method = "GET";
    std::string target;  // The path and query, encoded. The query's names must be sorted.
    std::optional<BytesView> body;
    std::optional<ObjectRange> range;
  };
  struct Response {
    long status = 0;  // 0 if there was no whole answer. The body then says why.
    Bytes body;
  };

  explicit S3Client(S3Access access);
  S3Client(const S3Client&) = delete;
  ~S3Client();

  // Blocks. If the store refuses the keys and the file has others by now, it tries those.
  Response Send(const Request& request);

 private:
  void* TakeHandle();
  S3Access CurrentAccess();
  void ReadKeysAgain();
  Response SendWith(const S3Access& access, const Request& request);

  std::mutex mutex_;
  S3Access access_;
  std::vector<void*> idle_;  // libcurl's handles, each with its open connection.
};

}  // namespace harbor
