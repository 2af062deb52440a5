#include "runtime/http/download.h"

#include <sys/mman.h>
#include <unistd.h>

#include "base/finally.h"

namespace varde {
namespace {

constexpr long kSecondsToDownload = 3;
constexpr curl_off_t kLargestDocument = 256 << 10;

size_t append_to(char* data, size_t /*one*/, size_t size, void* bytes) {
  static_cast<Bytes*>(bytes)->append(data, size);
  return size;
}

int stop_if_too_large(void* /*unused*/, curl_off_t /*expected*/, curl_off_t received, curl_off_t /*to_send*/,
                      curl_off_t /*sent*/) {
  return received > kLargestDocument ? 1 : 0;
}

}  // namespace

CURL* fresh_curl_handle(Bytes& reply) {
  static const bool ready = curl_global_init(CURL_GLOBAL_DEFAULT) == CURLE_OK;
  thread_local const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle(curl_easy_init(),
                                                                                curl_easy_cleanup);
  VARDE_CHECK(ready && handle);
  curl_easy_reset(handle.get());
  curl_easy_setopt(handle.get(), CURLOPT_PROXY, "");
  curl_easy_setopt(handle.get(), CURLOPT_USERAGENT, "varde");  // Web firewalls refuse requests without one.
  curl_easy_setopt(handle.get(), CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle.get(), CURLOPT_WRITEFUNCTION, append_to);
  curl_easy_setopt(handle.get(), CURLOPT_WRITEDATA, &reply);
  return handle.get();
}

Result<Bytes> download(const std::string& url, const std::string& authority) {
  Bytes reply;
  CURL* curl = fresh_curl_handle(reply);
  curl_easy_setopt(curl, CURLOPT_URL, url.c_str());
  curl_easy_setopt(curl, CURLOPT_PROTOCOLS_STR, "https");
  curl_easy_setopt(curl, CURLOPT_TIMEOUT, kSecondsToDownload);
  curl_easy_setopt(curl, CURLOPT_FRESH_CONNECT, 1L);
  curl_easy_setopt(curl, CURLOPT_FORBID_REUSE, 1L);
  curl_easy_setopt(curl, CURLOPT_SSL_SESSIONID_CACHE, 0L);
  curl_easy_setopt(curl, CURLOPT_XFERINFOFUNCTION, stop_if_too_large);
  curl_easy_setopt(curl, CURLOPT_NOPROGRESS, 0L);
  // With GnuTLS, libcurl takes certificates only from a file.
  const int file = memfd_create("authority", MFD_CLOEXEC);
  const Finally close_file([file] { close(file); });
  if (write(file, authority.data(), authority.size()) != std::ssize(authority))
    return Error{Errc::overloaded, "this node is out of files or memory"};
  if (!authority.empty()) {
    curl_easy_setopt(curl, CURLOPT_CAINFO, fmt::format("/proc/self/fd/{}", file).c_str());
    curl_easy_setopt(curl, CURLOPT_CAPATH, nullptr);
  }
  if (const CURLcode code = curl_easy_perform(curl); code != CURLE_OK)
    return fail(Errc::unprocessable, "cannot fetch {}: {}", url, curl_easy_strerror(code));
  long status = 0;
  curl_easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &status);
  if (status != 200) return fail(Errc::unprocessable, "{} answers with status {}", url, status);
  return reply;
}

}  // namespace varde
