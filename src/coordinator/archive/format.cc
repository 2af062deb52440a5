#include "coordinator/archive/format.h"

#include <fmt/format.h>
#include <zstd.h>

#include "base/numbers.h"
#include "base/too_old.h"

namespace varde::archive {
namespace {

constexpr std::string_view kHeading = "Varde backup, format ";  // Then the number, to the end of the line.
constexpr std::string_view kSketch = "progress";
constexpr uint64_t kMostBytes = 2ULL << 30;  // Well beyond the limits on collections, pins and accounts.

std::string name_of(TimeSpan span) {
  return fmt::format("{:016x}-{:016x}", raw(span.since), raw(span.until));
}

Result<std::set<TimeSpan>> list_spans(ObjectStore& objects, const std::string& folder) {
  std::set<TimeSpan> spans;
  for (const std::string_view name : TRY(objects.list(folder))) {
    const size_t dash = name.find('-');
    const auto since = parse_hex(name.substr(0, dash)), until = parse_hex(name.substr(dash + 1));
    if (since && until && since < until) spans.insert({Timestamp{*since}, Timestamp{*until}});
  }
  return spans;
}

Error damaged(const std::string& name) { return fail(Errc::invalid, "{} is damaged or cut short", name); }

Result<Bytes> fetch(ObjectStore& objects, const std::string& name) {
  Result<Bytes> stored = objects.get(name);
  if (stored.is(Errc::not_found)) return fail(Errc::not_found, "{} is missing", name);
  return stored;
}

Result<Bytes> expand(BytesView stored, uint64_t digest, const std::string& name) {
  const uint64_t size = ZSTD_getFrameContentSize(stored.data(), stored.size());
  if (hash64(stored) != digest || size > kMostBytes) return damaged(name);
  Bytes content(size, '\0');
  if (ZSTD_decompress(content.data(), size, stored.data(), stored.size()) != size) return damaged(name);
  return content;
}

}  // namespace

uint64_t Link::bytes() const {
  uint64_t sum = 0;
  for (const Part& part : parts) sum += part.bytes;
  for (const Edition& edition : editions) sum += edition.copy.bytes;
  return sum;
}

void Link::put_in_order() {
  std::ranges::stable_sort(parts, {}, &Part::stage);
  // A record that is replaced ends as its successor begins.
  std::ranges::sort(workspaces, {},
                    [](const WorkspaceEvent& one) { return std::tuple(one.id, one.at, !one.base); });
  const auto keep_firsts = [&](auto key) {
    workspaces.erase(std::ranges::unique(workspaces, {}, key).begin(), workspaces.end());
  };
  keep_firsts([](const WorkspaceEvent& one) { return std::pair(one.id, one.at); });
  keep_firsts([](const WorkspaceEvent& one) { return std::pair(one.id, encode(one.base)); });
}

std::string index_name(TimeSpan span) { return "index/" + name_of(span); }
std::string folder_name(TimeSpan span) { return "parts/" + name_of(span); }
std::string part_name(TimeSpan span, const Part& part) {
  return fmt::format("{}/{:016x}", folder_name(span), part.digest);
}

std::string sketch_name(Timestamp base) { return fmt::format("{}/{}", folder_name({kNever, base}), kSketch); }

bool is_own_name(std::string_view name) {
  name = name.substr(0, name.find(".draft-"));
  return name == kSketch || parse_hex(name);
}

Result<std::set<TimeSpan>> list_links(ObjectStore& objects) { return list_spans(objects, "index"); }
Result<std::set<TimeSpan>> list_folders(ObjectStore& objects) { return list_spans(objects, "parts"); }

Packed pack(BytesView content) {
  Bytes stored(ZSTD_compressBound(content.size()), '\0');
  const size_t size = ZSTD_compress(stored.data(), stored.size(), content.data(), content.size(), 1);
  VARDE_CHECK(ZSTD_isError(size) == 0);
  stored.resize(size);
  return {{hash64(stored), content.size()}, std::move(stored)};
}

Result<Bytes> read_part(ObjectStore& objects, TimeSpan span, const Part& part, Hasher* witness) {
  const std::string name = part_name(span, part);
  const Bytes stored = TRY(fetch(objects, name));
  if (witness != nullptr) witness->add(stored);
  return expand(stored, part.digest, name);
}

Result<Part> write_part(ObjectStore& objects, TimeSpan span, BytesView content) {
  const Packed packed = pack(content);
  TRY(objects.put(part_name(span, packed.part), packed.stored));
  return packed.part;
}

Status write_sealed(ObjectStore& objects, const std::string& name, BytesView content, Format format) {
  const Packed packed = pack(content);
  Bytes head = fmt::format("{}{}\n", kHeading, format);
  put_fixed(head, packed.part.digest);
  return objects.put(name, head + packed.stored);
}

Result<Bytes> read_sealed(ObjectStore& objects, const std::string& name) {
  const Bytes whole = TRY(fetch(objects, name));
  const size_t line = whole.find('\n');
  if (!whole.starts_with(kHeading) || line == Bytes::npos) return damaged(name);
  const auto format = parse_number<Format>(whole.substr(kHeading.size(), line - kHeading.size()));
  if (format > kFormat) return Error{Errc::invalid, needs_newer(name, *format)};
  const BytesView rest = BytesView(whole).substr(line + 1);
  if (format < kArchiveFormat)
    return fail(Errc::invalid, "{} is not in a format that this version of Varde reads", name);
  if (rest.size() < sizeof(uint64_t)) return damaged(name);
  return expand(rest.substr(sizeof(uint64_t)), load_fixed<uint64_t>(rest.data()), name);
}

Status write_link(ObjectStore& objects, Link link, Format format) {
  link.put_in_order();
  return write_sealed(objects, index_name(link.span), encode(link), format);
}

Result<Link> read_link(ObjectStore& objects, TimeSpan span) {
  Result<Link> link = decode<Link>(TRY(read_sealed(objects, index_name(span))));
  if (link && link->span == span && std::ranges::count(link->cuts, kEndKey) == 0 &&
      std::ranges::is_sorted(link->parts, {}, &Part::stage) && !(is_base(span) && link->editions.empty()))
    return link;
  return fail(Errc::invalid, "{} is malformed", index_name(span));
}

}  // namespace varde::archive
