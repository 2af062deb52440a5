#include "bulk/backup/backup_folder.h"

#include <unistd.h>

#include "base/hash.h"
#include "base/numbers.h"
#include "base/too_old.h"
#include "bulk/backup/backup.h"
#include "bulk/blocks.h"

namespace varde {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kHeading = "Varde backup, format ";   // Then the number, to the end of the line.
constexpr size_t kIndexBlockBytes = kMaxBlockBytes - (1 << 20);  // Also if compression makes it grow.
constexpr size_t kMaxIndexBytes = 2ULL << 30;  // Well beyond the limits on collections, pins and accounts.

std::string part_path(const fs::path& folder, size_t part) { return folder / fmt::format("part-{}", part); }

void note_page(PartSummary& summary, BytesView page) {
  summary = {summary.pages + 1, hash64(page, summary.digest)};
}

Status sync(const Stream& stream) {
  if (::fsync(fileno(stream.get())) == 0) return Done{};
  return fail(Errc::io, "cannot sync the backup: {}", std::system_category().message(errno));
}

std::optional<Format> read_heading(const Stream& stream) {
  std::array<char, kHeading.size() + sizeof "255\n"> buffer{};
  if (std::fgets(buffer.data(), buffer.size(), stream.get()) == nullptr) return std::nullopt;
  const std::string_view line = buffer.data();
  if (!line.starts_with(kHeading) || !line.ends_with('\n')) return std::nullopt;
  return parse_number<Format>(line.substr(kHeading.size(), line.size() - kHeading.size() - 1));
}

}  // namespace

Result<PartWriter> PartWriter::create(const fs::path& folder, size_t part) {
  return PartWriter(TRY(open_stream(part_path(folder, part), "wbx")));
}

Status PartWriter::add(BytesView page) {
  note_page(summary_, page);
  return write_block(stream_, page);
}

Result<PartSummary> PartWriter::finish() {
  TRY(sync(stream_));
  return summary_;
}

Status write_index(const fs::path& folder, const BackupIndex& index) {
  const Stream stream = TRY(open_stream(folder / "index", "wbx"));
  TRY(write_stream(stream, fmt::format("{}{}\n", kHeading, index.manifest.format)));
  const Bytes content = encode(index);
  for (size_t at = 0; at < content.size(); at += kIndexBlockBytes)
    TRY(write_block(stream, BytesView(content).substr(at, kIndexBlockBytes)));
  TRY(sync(stream));
  TRY(sync(TRY(open_stream(folder / ".", "r"))));
  return sync(TRY(open_stream(folder / "..", "r")));
}

Result<BackupIndex> read_index(const fs::path& folder) {
  const std::string path = folder / "index";
  if (!fs::exists(path))
    return fail(Errc::not_found, "{} is not a finished backup: it has no index", folder.string());
  const Stream stream = TRY(open_stream(path, "rb"));
  const std::optional<Format> format = read_heading(stream);
  if (!format) return fail(Errc::invalid, "{} is not in a format that this version of Varde reads", path);
  if (*format > kFormat) return Error{Errc::invalid, needs_newer(path, *format)};
  Bytes content;
  do {
    content += TRY(read_block(stream, path));
  } while (content.size() < kMaxIndexBytes && std::ungetc(std::fgetc(stream.get()), stream.get()) != EOF);
  Result<BackupIndex> index = decode<BackupIndex>(content);
  if (index && index->parts.size() <= kMostParts && std::ranges::count(index->cuts, kEndKey) == 0)
    return index;
  return fail(Errc::invalid, "{} is malformed", path);
}

Status for_each_page(const fs::path& folder, const BackupIndex& index, size_t part,
                     FunctionRef<Status(BytesView)> visit) {
  const std::string path = part_path(folder, part);
  const Stream stream = TRY(open_stream(path, "rb"));
  PartSummary summary;
  while (summary.pages < index.parts[part].pages) {
    const Bytes page = TRY(read_block(stream, path));
    note_page(summary, page);
    if (const Status visited = visit(page); !visited)
      return fail(visited.error().code, "{}, page {}: {}", path, summary.pages, visited.error().detail);
  }
  if (summary != index.parts[part]) return fail(Errc::io, "{} belongs to another backup", path);
  if (std::fgetc(stream.get()) != EOF)
    return fail(Errc::io, "{} is damaged: it goes on after its last page", path);
  return Done{};
}

}  // namespace varde
