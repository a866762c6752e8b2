#include "cli/objects/s3_client.h"

#include <curl/curl.h>
#include <fmt/ranges.h>
#include <openssl/evp.h>

#include <algorithm>
#include <array>

#include "cli/objects/sha256.h"

namespace harbor {
namespace {

constexpr long kConnectSeconds = 10;
constexpr long kStalledSeconds = 30;
// Far above any object of a backup.
constexpr size_t kMostBodyBytes = kGiB;

size_t Receive(char* data, size_t /*one*/, size_t size, void* to) {
  Bytes& body = *static_cast<Bytes*>(to);
  if (body.size() + size > kMostBodyBytes) return 0;
  body.append(data, size);
  return size;
}

// A bucket that locks its objects takes none without this.
std::string Md5InBase64(BytesView body) {
  std::array<unsigned char, 16> sum{};
  HARBOR_CHECK(EVP_Digest(body.data(), body.size(), sum.data(), nullptr, EVP_md5(), nullptr) == 1);
  std::array<unsigned char, 25> text{};
  return {text.begin(), text.begin() + EVP_EncodeBlock(text.data(), sum.data(), sum.size())};
}

using Headers = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

Headers HeadersOf(const S3Client::Request& request, const S3Access& access) {
  const Bytes sum = Sha256(request.body.value_or(""));
  std::vector<std::string> lines = {fmt::format(
      "x-amz-content-sha256: {:02x}", fmt::join(std::vector<uint8_t>(sum.begin(), sum.end()), ""))};
  if (request.body) {
    lines.emplace_back("Content-Type: application/octet-stream");
    lines.push_back("Content-MD5: " + Md5InBase64(*request.body));
  }
  if (!access.session_token.empty()) {
    lines.push_back("x-amz-security-token: " + access.session_token);
  }
  Headers headers(nullptr, curl_slist_free_all);
  for (const std::string& line : lines) {
    headers.reset(curl_slist_append(headers.release(), line.c_str()));
  }
  return headers;
}

}  // namespace

S3Client::S3Client(S3Access access) : access_(std::move(access)) {
  HARBOR_CHECK(curl_global_init(CURL_GLOBAL_DEFAULT) == CURLE_OK);
}

S3Client::~S3Client() {
  std::ranges::for_each(idle_, curl_easy_cleanup);
  curl_global_cleanup();
}

void* S3Client::TakeHandle() {
  const std::lock_guard lock(mutex_);
  if (idle_.empty()) return curl_easy_init();
  void* handle = idle_.back();
  idle_.pop_back();
  return handle;
}

S3Access S3Client::CurrentAccess() {
  const std::lock_guard lock(mutex_);
  return access_;
}

// Another endpoint would be another backup.
void S3Client::ReadKeysAgain() try {
  const std::lock_guard lock(mutex_);
  // A pipe has given all that it had.
  if (std::error_code ignored; !is_regular_file(access_.file, ignored)) return;
  S3Access now = ReadS3Access(access_.file);
  if (now.endpoint == access_.endpoint) access_ = std::move(now);
} catch (const Error&) {
  // It may be half written. The store's refusal stands, and the next one reads it again.
  return;
}

S3Client::Response S3Client::Send(const Request& request) {
  const S3Access used = CurrentAccess();
  Response response = SendWith(used, request);
  // Stores answer 400 to an expired token.
  if (response.status != 400 && response.status != 401 && response.status != 403) return response;
  ReadKeysAgain();
  const S3Access now = CurrentAccess();
  return now == used ? response : SendWith(now, request);
}

S3Client::Response S3Client::SendWith(const S3Access& access, const Request& request) {
  CURL* handle = TakeHandle();
  const auto set = [handle](CURLoption option, auto value) {
    HARBOR_CHECK(curl_easy_setopt(handle, option, value) == CURLE_OK);
  };
  const Headers headers = HeadersOf(request, access);
  Response response;
  std::array<char, CURL_ERROR_SIZE> problem{};
  set(CURLOPT_URL, (access.endpoint + request.target).c_str());
  set(CURLOPT_CUSTOMREQUEST, request.method);
  set(CURLOPT_HTTPHEADER, headers.get());
  set(CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", access.region).c_str());
  set(CURLOPT_USERNAME, access.access_key.c_str());
  set(CURLOPT_PASSWORD, access.secret_key.c_str());
  set(CURLOPT_PROXY, "");  // Or the environment could name one.
  set(CURLOPT_NOSIGNAL, 1L);
  set(CURLOPT_CONNECTTIMEOUT, kConnectSeconds);
  set(CURLOPT_LOW_SPEED_LIMIT, 1L);
  set(CURLOPT_LOW_SPEED_TIME, kStalledSeconds);
  set(CURLOPT_BUFFERSIZE, long{512 * kKiB});
  set(CURLOPT_UPLOAD_BUFFERSIZE, long{512 * kKiB});
  set(CURLOPT_ERRORBUFFER, problem.data());
  set(CURLOPT_WRITEFUNCTION, Receive);
  set(CURLOPT_WRITEDATA, &response.body);
  if (!access.ca_file.empty()) set(CURLOPT_CAINFO, access.ca_file.c_str());
  if (request.body) {
    set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body->size()));
    set(CURLOPT_POSTFIELDS, static_cast<const void*>(request.body->begin()));
  }
  if (const std::optional<ObjectRange> range = request.range) {
    set(CURLOPT_RANGE,
        fmt::format("{}-{}", range->offset, range->offset + range->size - 1).c_str());
  }
  if (const CURLcode code = curl_easy_perform(handle); code == CURLE_OK) {
    curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &response.status);
  } else {
    response.body = problem[0] != '\0' ? problem.data() : curl_easy_strerror(code);
  }
  curl_easy_reset(handle);
  const std::lock_guard lock(mutex_);
  idle_.push_back(handle);
  return response;
}

}  // namespace harbor
