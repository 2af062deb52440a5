// Objects in an S3-compatible store. libcurl speaks HTTP and signs the requests.
#include <curl/curl.h>
#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <boost/property_tree/xml_parser.hpp>
#include <sstream>
#include <thread>

#include "base/finally.h"
#include "runtime/http/download.h"
#include "runtime/objects/object_stores.h"

namespace varde {
namespace {

using Xml = boost::property_tree::ptree;

constexpr long kSecondsToConnect = 3, kSecondsOfSilence = 6;
constexpr Duration kFirstPause = 100ms, kLongestPause = 5s;
constexpr size_t kLongestReason = 300;

std::string escaped(const std::string& text) {
  const std::unique_ptr<char, decltype(&curl_free)> coded(curl_easy_escape(nullptr, text.c_str(), 0),
                                                          curl_free);
  return coded.get();
}

Xml parse_xml(const Bytes& text) {
  std::istringstream stream(text);
  try {
    Xml xml;
    read_xml(stream, xml);
    return xml;
  } catch (const boost::property_tree::xml_parser_error&) {
    return {};
  }
}

// A bucket with Object Lock demands it.
std::string md5_in_base64(BytesView content) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{}, text{};
  unsigned size = 0;
  VARDE_CHECK(EVP_Digest(content.data(), content.size(), digest.data(), &size, EVP_md5(), nullptr) == 1);
  return {text.begin(), text.begin() + EVP_EncodeBlock(text.data(), digest.data(), static_cast<int>(size))};
}

std::string printable(std::string text) {
  text.resize(std::min(text.size(), kLongestReason));
  std::ranges::replace_if(text, [](char c) { return c < ' ' || c > '~'; }, '?');
  return text;
}

class Bucket final : public ObjectStore {
 public:
  Bucket(Destination destination, Duration patience) : to_(std::move(destination)), patience_(patience) {
    const std::string path = to_.location.substr(Destination::kBucketScheme.size()) + '/';
    bucket_ = path.substr(0, path.find('/'));
    prefix_ = path.substr(bucket_.size() + 1);
  }

  Status put(const std::string& name, BytesView content) override {
    TRY(send("PUT", name, {}, content));
    return Done{};
  }

  Result<Bytes> get(const std::string& name) override { return send("GET", name); }

  Result<std::vector<std::string>> list(const std::string& folder) override {
    const std::string prefix = folder.empty() ? prefix_ : prefix_ + folder + '/';
    std::vector<std::string> names;
    // The parameters are in order, since libcurl before 8.3 signs them as they stand.
    for (std::string token;;) {
      const Xml reply =
          parse_xml(TRY(send("GET", folder, token + "delimiter=%2F&list-type=2&prefix=" + escaped(prefix))));
      const auto page = reply.get_child_optional("ListBucketResult");
      if (!page) return fail(Errc::io, "{} does not answer as an S3-compatible store", to_.endpoint);
      for (const auto& [tag, item] : *page) {
        std::string name = item.get(tag == "Contents" ? "Key" : "Prefix", "");
        if (name.ends_with('/')) name.pop_back();
        if (name.size() > prefix.size()) names.push_back(name.substr(prefix.size()));
      }
      if (page->get("IsTruncated", "") != "true") break;
      const std::string next = "continuation-token=" + escaped(page->get("NextContinuationToken", "")) + '&';
      if (std::exchange(token, next) == next)
        return fail(Errc::io, "{} repeats a page of a listing", to_.endpoint);
    }
    std::ranges::sort(names);
    return names;
  }

  Status remove(const std::string& name) override {
    const Result<Bytes> removed = send("DELETE", name);
    if (removed || removed.is(Errc::not_found)) return Done{};
    return removed.error();
  }

 private:
  // With a query, it goes to the bucket itself. Each of these requests may be repeated.
  Result<Bytes> send(const char* method, const std::string& name, const std::string& query = {},
                     std::optional<BytesView> body = {}) const {
    Result<Bytes> reply = send_once(method, name, query, body);
    const Instant enough = Instant::clock::now() + patience_;
    for (Duration pause = kFirstPause; reply.is(Errc::unavailable) && Instant::clock::now() + pause < enough;
         pause = std::min(2 * pause, kLongestPause)) {
      std::this_thread::sleep_for(pause);
      reply = send_once(method, name, query, body);
    }
    return reply;
  }

  Result<Bytes> send_once(const char* method, const std::string& name, const std::string& query,
                          std::optional<BytesView> body) const {
    const std::string target =
        query.empty() ? '/' + boost::replace_all_copy(escaped(prefix_ + name), "%2F", "/") : '?' + query;
    const BytesView content = body.value_or("");
    std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
    SHA256(reinterpret_cast<const unsigned char*>(content.data()), content.size(), digest.data());
    curl_slist* headers = nullptr;
    const Finally free_headers([&] { curl_slist_free_all(headers); });
    const auto add = [&](const std::string& header) { headers = curl_slist_append(headers, header.c_str()); };
    add(fmt::format("x-amz-content-sha256: {:02x}", fmt::join(digest, "")));
    if (body) add("Content-Type: application/octet-stream");
    if (body) add("Content-MD5: " + md5_in_base64(content));
    if (!to_.token.empty()) add("x-amz-security-token: " + to_.token);

    Bytes reply;
    CURL* curl = fresh_curl_handle(reply);
    curl_easy_setopt(curl, CURLOPT_URL,
                     fmt::format("{}/{}{}", to_.endpoint, escaped(bucket_), target).c_str());
    curl_easy_setopt(curl, CURLOPT_PROTOCOLS_STR, "http,https");
    curl_easy_setopt(curl, CURLOPT_CUSTOMREQUEST, method);
    curl_easy_setopt(curl, CURLOPT_HTTPHEADER, headers);
    curl_easy_setopt(curl, CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", to_.region).c_str());
    curl_easy_setopt(curl, CURLOPT_USERNAME, to_.key_id.c_str());
    curl_easy_setopt(curl, CURLOPT_PASSWORD, to_.secret.c_str());
    curl_easy_setopt(curl, CURLOPT_CONNECTTIMEOUT, kSecondsToConnect);
    curl_easy_setopt(curl, CURLOPT_LOW_SPEED_LIMIT, 1L);
    curl_easy_setopt(curl, CURLOPT_LOW_SPEED_TIME, kSecondsOfSilence);
    if (body) {
      curl_easy_setopt(curl, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(content.size()));
      curl_easy_setopt(curl, CURLOPT_POSTFIELDS,
                       content.data());  // NOLINT(*-stringview-data-usage): sized above.
    }
    if (const CURLcode code = curl_easy_perform(curl); code != CURLE_OK)
      return fail(Errc::unavailable, "cannot reach {}: {}", to_.endpoint, curl_easy_strerror(code));
    long status = 0;
    curl_easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &status);
    if (status / 100 == 2) return reply;
    const Xml error = parse_xml(reply);
    const std::string why = printable(error.get("Error.Code", "")),
                      message = printable(error.get("Error.Message", ""));
    const bool passes = status >= 500 || status == 429 || status == 408 || why == "RequestTimeout";
    const Errc code = why == "NoSuchKey" ? Errc::not_found : passes ? Errc::unavailable : Errc::io;
    return fail(code, "{} {}/{} got {} {}{}{}", method, to_.location, name, status, why,
                message.empty() ? "" : ": ", message);
  }

  Destination to_;
  Duration patience_;
  std::string bucket_, prefix_;  // The latter is empty, or ends with a slash.
};

}  // namespace

std::shared_ptr<ObjectStore> open_bucket(const Destination& destination, Duration patience) {
  return std::make_shared<Bucket>(destination, patience);
}

}  // namespace varde
