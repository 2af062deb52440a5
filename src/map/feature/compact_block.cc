#include "map/feature/compact_block.h"

#include "map/feature/compact_record.h"
#include "map/feature/packed_geometry.h"

namespace varde {
namespace {

bool is_versioned(std::span<const Version> versions, size_t row) {
  return row > 0 && versions[row].begin != versions[row - 1].begin;
}

void expect(BytesView bytes) { prefetch(bytes.data(), bytes.size()); }

}  // namespace

void CompactBlock::Summary::add(Feature feature, uint32_t row_bit) {
  if ((layout::flags(feature) & (layout::kHasGeometry | layout::kStub)) != layout::kHasGeometry) return;
  const layout::Sections sections = layout::split(feature);
  with_geometry |= row_bit;
  if (packed::is_one_path(sections.shape.geometry)) with_one_path |= row_bit;
  Decoder properties(sections.properties);
  for (const Dictionary::Code code : properties.take(properties.varint()))
    codes[code / 64] |= uint64_t{1} << code % 64;
}

size_t CompactBlock::records_at(std::span<const Version> versions) {
  const bool history = versions.front().end != kForever;
  return head_bytes(versions.size()) + versions.size() * (history ? 2 : 1) * sizeof(Timestamp);
}

size_t CompactBlock::bytes_for(std::span<const Version> versions) {
  size_t bytes = records_at(versions);
  std::array<char, record::kLongestHead> head{};
  for (size_t row = 0; const Version& version : versions) {
    bytes += record::write_head(head.data(), version.feature, version.begin, is_versioned(versions, row++)) -
             head.data() + version.feature.bytes().size();
  }
  VARDE_CHECK(bytes <= std::numeric_limits<Offset>::max());
  return bytes;
}

void CompactBlock::write(std::span<const Version> versions, char* into) {
  const auto put = [](char*& column, auto value) {
    std::memcpy(std::exchange(column, column + sizeof value), &value, sizeof value);
  };
  Summary summary{.first_begin = versions.front().begin};
  char* starts = into + sizeof summary;
  char* hashes = into + hashes_at(versions.size());
  char* begins = into + head_bytes(versions.size());
  char* ends = begins + versions.size() * sizeof(Timestamp);
  char* next = into + records_at(versions);
  for (size_t row = 0; row < versions.size(); ++row) {
    const auto& [feature, begin, end, hash, dictionary] = versions[row];
    const bool versioned = is_versioned(versions, row);
    summary.add(feature, 1U << row);
    summary.versioned |= uint32_t{versioned} << row;
    put(hashes, hash);
    put(begins, begin);
    if (end != kForever) put(ends, end);
    put(starts, static_cast<Offset>(next - into));
    next = write_bytes(record::write_head(next, feature, begin, versioned), record::fields_of(feature));
  }
  for (const Version& version : versions) {
    put(starts, static_cast<Offset>(next - into));
    next = write_bytes(next, {version.feature.bytes().begin(), record::fields_of(version.feature).begin()});
  }
  put(starts, static_cast<Offset>(next - into));
  put(into, summary);
}

BytesView CompactBlock::fields(size_t row) const {
  const BytesView whole = pieces(row, row + 1);
  const char* head = whole.data();
  return {whole.end() - (read_trusted_varint(head) >> record::kSizeShift), whole.end()};
}

Version CompactBlock::version(size_t row, char* into) const {
  return {Feature({into, write_bytes(write_bytes(into, header(row)), fields(row))}), begin(row),
          history_ ? at<Timestamp>(begins(), rows_ + row) : kForever,
          at<uint64_t>(bytes_ + hashes_at(rows_), row), dictionary_};
}

void CompactBlock::expect_records(uint32_t rows) const {
  expect(pieces(std::countr_zero(rows), std::bit_width(rows)));
  if (summary().versioned != 0) prefetch(begins(), rows_ * sizeof(Timestamp));
}

void CompactBlock::expect_headers(uint32_t rows) const {
  expect(pieces(rows_ + std::countr_zero(rows), rows_ + std::bit_width(rows)));
}

CompactBlock::Totals CompactBlock::totals(uint32_t rows) const {
  Totals totals;
  for (; rows != 0; rows &= rows - 1) {
    const int row = std::countr_zero(rows);
    totals.hashes += at<uint64_t>(bytes_ + hashes_at(rows_), row);
    totals.record_bytes += pieces(row, row + 1).size();
    totals.header_bytes += header(row).size();
  }
  return totals;
}

}  // namespace varde
