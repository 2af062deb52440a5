#include "api/http/compression.h"

#include <isa-l/crc.h>
#include <isa-l/igzip_lib.h>

#include <boost/algorithm/string/predicate.hpp>

#include "api/http/url.h"
#include "base/codec.h"
#include "base/env/reply_memory.h"
#include "base/numbers.h"

namespace varde::api {
namespace {

constexpr size_t kLeastBytes = 1024, kSliceBytes = 256 << 10;
// Deflate, with no name and no time, from an unknown system (RFC 1952).
constexpr BytesView kGzipHead{"\x1f\x8b\x08\0\0\0\0\0\0\xff", 10};

// A thread has one of these, which keeps nothing from one slice to the next. So a slow client holds none.
class Deflater {
 public:
  // Whole blocks that end on a byte. The view lasts until the next call.
  BytesView deflate(BytesView slice, bool last) {
    isal_deflate_stateless_init(&stream_);
    stream_.level = 1;
    stream_.level_buf = tables_.data();
    stream_.level_buf_size = tables_.size();
    stream_.end_of_stream = last ? 1 : 0;
    stream_.flush = last ? NO_FLUSH : FULL_FLUSH;
    stream_.next_in = reinterpret_cast<uint8_t*>(const_cast<char*>(slice.data()));
    stream_.avail_in = slice.size();
    stream_.next_out = output_.data();
    stream_.avail_out = output_.size();
    VARDE_CHECK(isal_deflate_stateless(&stream_) == COMP_OK);
    return {reinterpret_cast<const char*>(output_.data()), stream_.total_out};
  }

 private:
  isal_zstream stream_{};
  std::array<uint8_t, ISAL_DEF_LVL1_DEFAULT> tables_{};
  std::array<uint8_t, kSliceBytes + 1024>
      output_{};  // What does not shrink is stored, with a few bytes more.
};

// The parts of a reply, compressed a slice at a time.
class GzipParts {
 public:
  GzipParts(Bytes first, std::function<bool(Bytes&)> more)
      : text_(std::move(first)), more_(std::move(more)) {}

  [[nodiscard]] bool holds_text() const { return taken_ < text_.size(); }

  bool operator()(Bytes& out) {
    if (!holds_text() && !more_(text_)) more_ = nullptr;
    const BytesView slice = BytesView(text_).substr(taken_, kSliceBytes);
    taken_ += slice.size();
    const bool last = !holds_text() && !more_;
    crc_ = crc32_gzip_refl(crc_, reinterpret_cast<const uint8_t*>(slice.data()), slice.size());
    size_ += slice.size();
    thread_local const auto deflater = std::make_unique<Deflater>();
    const BytesView blocks = deflater->deflate(slice, last);
    out.reserve(out.size() + blocks.size() + sizeof crc_ + sizeof size_);
    out += blocks;
    if (!holds_text()) {
      Bytes().swap(text_);
      taken_ = 0;
    }
    if (!last) return true;
    put_fixed(out, crc_);
    put_fixed(out, size_);
    return false;
  }

 private:
  Bytes text_;
  size_t taken_ = 0;
  std::function<bool(Bytes&)> more_;
  uint32_t crc_ = 0, size_ = 0;  // The size wraps, as the format asks.
};

bool is_worth_compressing(const HttpResponse& response) {
  if (response.status != 200 || response.body.size() < kLeastBytes || !response.tail.empty()) return false;
  // An ETag names one encoding, and If-Match needs the plain one's.
  if (!find_header(response.headers, "ETag").empty()) return false;
  if (!find_header(response.headers, "Content-Encoding").empty()) return false;
  const std::string_view type = find_header(response.headers, "Content-Type");
  return type.find("json") != std::string_view::npos || type.starts_with("text/javascript");
}

// `otherwise` is for a coding that the header does not cover.
bool accepts(std::string_view accept_encoding, std::string_view wanted, bool otherwise) {
  bool any = otherwise;
  while (!accept_encoding.empty()) {
    std::string_view weight = take_until(accept_encoding, ',');
    const std::string_view coding = trim(take_until(weight, ';'));
    take_until(weight, '=');
    const bool accepted = weight.empty() || parse_number<double>(trim(weight)).value_or(0) > 0;
    if (boost::iequals(coding, wanted)) return accepted;
    if (coding == "*") any = accepted;
  }
  return any;
}

}  // namespace

bool accepts_gzip(std::string_view accept_encoding) { return accepts(accept_encoding, "gzip", false); }

void compress_if_asked(const HttpRequest& request, HttpResponse& response) {
  const std::string_view accepted = find_header(request.headers, "accept-encoding");
  if (request.near_and_busy && accepts(accepted, "identity", true)) return;
  if (accepts_gzip(accepted) && request.method == "GET" && is_worth_compressing(response)) compress(response);
}

Result<Bytes> gunzip(BytesView packed, size_t most) {
  const auto state = std::make_unique<inflate_state>();
  isal_inflate_init(state.get());
  state->crc_flag = ISAL_GZIP;
  state->next_in = reinterpret_cast<uint8_t*>(const_cast<char*>(packed.data()));
  state->avail_in = packed.size();
  Bytes text(most, '\0');
  state->next_out = reinterpret_cast<uint8_t*>(text.data());
  state->avail_out = text.size();
  if (isal_inflate(state.get()) != ISAL_DECOMP_OK || state->block_state != ISAL_BLOCK_FINISH ||
      state->avail_in > 0)
    return Error{Errc::invalid, "the body is not one whole gzip stream"};
  text.resize(state->total_out);
  return text;
}

size_t stated_size(BytesView packed) {
  return packed.size() < kGzipHead.size() ? 0
                                          : load_fixed<uint32_t>(&packed[packed.size() - sizeof(uint32_t)]);
}

void compress(HttpResponse& response) {
  GzipParts parts(std::exchange(response.body, Bytes(kGzipHead)), std::exchange(response.more, nullptr));
  // Text may wait for a later part only if room was reserved for it: the server counts nothing but the body.
  const bool may_wait = response.reserved && response.reserved->granted();
  bool more = parts(response.body);
  while (more && parts.holds_text() && !may_wait) more = parts(response.body);
  if (more) response.more = std::move(parts);
  response.headers.emplace_back("Content-Encoding", "gzip");
  response.headers.emplace_back("Vary", "Accept-Encoding");
}

}  // namespace varde::api
