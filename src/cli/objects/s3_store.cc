#include "cli/objects/s3_store.h"

#include <curl/curl.h>
#include <spdlog/spdlog.h>

#include <boost/property_tree/xml_parser.hpp>
#include <regex>

#include "cli/objects/s3_client.h"
#include "core/runtime/backoff.h"
#include "core/runtime/future.h"

namespace harbor {
namespace {

using Response = S3Client::Response;
using Xml = boost::property_tree::ptree;

// Until the store has served a request, a failure more likely means a wrong endpoint.
constexpr int kFirstTries = 5;
constexpr Duration kPatience = 5min;

// Empty if it is no XML.
Xml ParseXml(const Bytes& text) try {
  std::istringstream in(text);
  Xml tree;
  boost::property_tree::read_xml(in, tree);
  return tree;
} catch (const boost::property_tree::ptree_error&) {
  return {};
}

std::string ErrorCodeOf(const Response& response) {
  return ParseXml(response.body).get("Error.Code", "");
}

bool MayPass(const Response& response) {
  const long status = response.status;
  return status == 0 || status == 408 || status == 429 || (status >= 500 && status != 501) ||
         (status == 400 && ErrorCodeOf(response) == "RequestTimeout");
}

void RequireSuccess(const Response& response, std::string_view action, const std::string& object) {
  if (response.status / 100 == 2) return;
  if (response.status == 0) {
    Fail(Fault::kUnreachable, "cannot {} {}: {}", action, object, response.body);
  }
  const std::string code = ErrorCodeOf(response);
  Fail(code == "NoSuchKey" ? Fault::kNotFound : Fault::kIo,
       "cannot {} {}: the store answers {} {:.80} {:.200}", action, object, response.status, code,
       ParseXml(response.body).get("Error.Message", ""));
}

std::string Escaped(const std::string& text) {
  const std::unique_ptr<char, decltype(&curl_free)> escaped(
      curl_easy_escape(nullptr, text.data(), static_cast<int>(text.size())), curl_free);
  return escaped.get();
}

class S3Store final : public ObjectStore {
 public:
  S3Store(std::string bucket, const std::string& path, S3Access access)
      : bucket_(std::move(bucket)),
        prefix_(path.empty() ? "" : path.substr(1) + "/"),
        url_("s3://" + bucket_ + path),
        endpoint_(access.endpoint),
        client_(std::make_shared<S3Client>(std::move(access))) {}

  std::string url() const override { return url_; }
  std::string place() const override { return endpoint_ + " " + url_; }

  Task<> Put(std::string name, Bytes contents) override {
    const auto body = std::make_shared<const Bytes>(std::move(contents));
    RequireSuccess(co_await Send({"PUT", TargetOf(name), *body}, body), "write", UrlOf(name));
    if (co_await Get(name, {}) != *body) {
      Fail(Fault::kIo, "the store gives other bytes for {} than it was sent", UrlOf(name));
    }
  }

  Task<Bytes> Get(std::string name, std::optional<ObjectRange> range) override {
    Response response = co_await Send({.target = TargetOf(name), .range = range});
    const bool is_past_end = response.status == 416;
    if (is_past_end) co_return Bytes();
    RequireSuccess(response, "read", UrlOf(name));
    co_return std::move(response.body);
  }

  Task<Sizes> List(std::string folder) override {
    Sizes sizes;
    std::string token;
    do {
      const std::string from = token.empty() ? "" : "continuation-token=" + Escaped(token) + "&";
      const Response page =
          co_await Send({.target = fmt::format("/{}?{}list-type=2&prefix={}", bucket_, from,
                                               Escaped(prefix_ + folder + "/"))});
      RequireSuccess(page, "list", UrlOf(folder));
      token = AddPage(page.body, folder, sizes);
    } while (!token.empty());
    co_return sizes;
  }

  Task<std::set<std::string>> ListDeleted(std::string folder) override {
    std::set<std::string> names;
    for (std::string key, version;;) {
      const std::string from_key = key.empty() ? "" : "key-marker=" + Escaped(key) + "&";
      const std::string from_version =
          version.empty() ? "" : "version-id-marker=" + Escaped(version) + "&";
      const Response response =
          co_await Send({.target = fmt::format("/{}?{}prefix={}&{}versions=", bucket_, from_key,
                                               Escaped(prefix_ + folder + "/"), from_version)});
      // The store keeps no versions, or these keys may not list them.
      if (key.empty() && !MayPass(response) && response.status / 100 != 2) co_return names;
      RequireSuccess(response, "list the versions of", UrlOf(folder));
      const Xml page = ParseXml(response.body).get_child("ListVersionsResult", {});
      for (const auto& [tag, item] : page) {
        const std::string name = item.get("Key", "");
        if (tag != "DeleteMarker" || !item.get("IsLatest", false)) continue;
        if (name.starts_with(prefix_)) names.insert(name.substr(prefix_.size()));
      }
      if (!page.get("IsTruncated", false)) co_return names;
      const auto next =
          std::pair(page.get("NextKeyMarker", ""), page.get("NextVersionIdMarker", ""));
      if (next == std::pair(key, version)) {
        Fail(Fault::kIo, "cannot list {}: the answer is no listing", UrlOf(folder));
      }
      std::tie(key, version) = next;
    }
  }

  Task<> Delete(std::string name) override {
    const Response response = co_await Send({"DELETE", TargetOf(name)});
    if (ErrorCodeOf(response) != "NoSuchKey") RequireSuccess(response, "delete", UrlOf(name));
  }

 private:
  std::string UrlOf(const std::string& name) const { return url_ + "/" + name; }
  std::string TargetOf(const std::string& name) const {
    return fmt::format("/{}/{}{}", bucket_, prefix_, name);
  }

  // `body` owns the request's.
  Task<Response> Send(S3Client::Request request, std::shared_ptr<const Bytes> body = {}) {
    Backoff backoff(200ms, 5s);
    const Instant give_up = Now() + kPatience;
    for (int tries = 1;; ++tries) {
      Response response =
          co_await Blocking([client = client_, request, body] { return client->Send(request); });
      has_served_ |= response.status / 100 == 2;
      const bool is_patient = has_served_ || response.status == 429 || response.status == 503;
      if (!MayPass(response) || (is_patient ? Now() >= give_up : tries >= kFirstTries)) {
        co_return response;
      }
      if (tries == kFirstTries) spdlog::warn("{} is failing; trying again for some minutes", url_);
      co_await backoff.Wait();
    }
  }

  // Yields the token of the next page, or nothing after the last.
  std::string AddPage(const Bytes& text, const std::string& folder, Sizes& sizes) const {
    const Xml page = ParseXml(text).get_child("ListBucketResult", {});
    const boost::optional<bool> has_more = page.get_optional<bool>("IsTruncated");
    const std::string token = page.get("NextContinuationToken", "");
    bool is_sound = has_more && !(*has_more && token.empty());
    for (const auto& [tag, item] : page) {
      if (tag != "Contents") continue;
      const std::string key = item.get("Key", "");
      const boost::optional<uint64_t> size = item.get_optional<uint64_t>("Size");
      is_sound = is_sound && size && key.starts_with(prefix_) &&
                 sizes.emplace(key.substr(prefix_.size()), *size).second;
    }
    if (!is_sound) Fail(Fault::kIo, "cannot list {}: the answer is no listing", UrlOf(folder));
    return *has_more ? token : "";
  }

  const std::string bucket_;
  const std::string prefix_;
  const std::string url_;
  const std::string endpoint_;
  const std::shared_ptr<S3Client> client_;
  bool has_served_ = false;
};

}  // namespace

std::unique_ptr<ObjectStore> OpenS3Store(const std::string& url, S3Access access) {
  // These characters need no encoding, on which signers and stores disagree.
  const std::regex form(R"(s3://([a-z0-9][a-z0-9.-]{2,62})((?:/[\w-][\w.-]*)*)/?)");
  std::smatch part;
  if (url.size() > 512 || !std::regex_match(url, part, form)) {
    Fail(Fault::kInvalid,
         "'{}' is not of the form s3://bucket/path, in letters, digits, '.', '-' and '_'", url);
  }
  return std::make_unique<S3Store>(part[1], part[2], std::move(access));
}

}  // namespace harbor
