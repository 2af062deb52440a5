#include "replication/log/segment.h"

#include <charconv>

#include "base/codec.h"
#include "base/hash.h"

namespace varde::replica {
namespace {

struct [[gnu::packed]] Header {
  uint64_t salt;
  uint32_t format, records_crc;
  uint64_t number, oldest, size;
  uint32_t header_crc;

  [[nodiscard]] uint32_t own_crc() const {
    return crc32c({reinterpret_cast<const char*>(this), offsetof(Header, header_crc)});
  }
};
static_assert(sizeof(Header) == kBatchHeaderBytes);

}  // namespace

std::string SegmentName::file_name() const { return fmt::format("{:016x}-{:016x}.log", number, salt); }

std::optional<SegmentName> SegmentName::parse(const std::string& file_name) {
  SegmentName name;
  const char* end = file_name.data() + file_name.size();
  const char* dash = std::from_chars(file_name.data(), end, name.number, 16).ptr;
  if (dash != end) std::from_chars(dash + 1, end, name.salt, 16);
  return name.file_name() == file_name ? std::optional(name) : std::nullopt;
}

void frame_batch(Bytes& framed, uint64_t salt, BatchNumber number, BatchNumber oldest) {
  const BytesView records = BytesView(framed).substr(sizeof(Header));
  Header header{salt, kFormat, crc32c(records), number, oldest, records.size(), 0};
  header.header_crc = header.own_crc();
  std::memcpy(framed.data(), &header, sizeof header);
}

Result<std::vector<Batch>> intact_batches(BytesView segment, uint64_t salt) {
  Bytes mark;
  put_fixed(mark, salt);
  std::vector<Batch> batches;
  size_t at = 0;
  while ((at = segment.find(mark, at)) != BytesView::npos && segment.size() - at >= sizeof(Header)) {
    const auto header = load_fixed<Header>(segment.data() + at);
    if (header.header_crc != header.own_crc()) {
      ++at;
      continue;
    }
    if (const uint32_t format = header.format; format < kFirstFormat || format > kFormat) {
      return fail(Errc::invalid, "the log has format {}, and this program reads up to {}", format, kFormat);
    }
    at += sizeof(Header);
    const BytesView records = segment.substr(at, header.size);
    if (records.size() != header.size || crc32c(records) != header.records_crc) continue;
    batches.push_back({header.number, header.oldest, records});
    at += records.size();
  }
  return batches;
}

}  // namespace varde::replica
