#include "map/feature/compact_rows.h"

#include "map/feature/coded_properties.h"
#include "map/feature/layout.h"
#include "map/feature/packed_geometry.h"

namespace varde {
namespace {

// A record starts with a varint: the size of its last field, above these bits.
constexpr uint64_t kIsEntry = 1, kHasVersion = 2, kHasHome = 4;
constexpr int kSizeShift = 3;
constexpr size_t kLongestHead = 5 + sizeof(Timestamp) + sizeof(FeatureId);

template <class T>
T read_fixed(Decoder& decoder) {
  const BytesView bytes = decoder.take(sizeof(T));
  return bytes.empty() ? T{} : load_fixed<T>(bytes.data());
}

// The client id, the properties and the geometry.
BytesView fields_of(Feature feature) {
  const uint8_t flags = layout::flags(feature);
  VARDE_CHECK((flags & (layout::kNote | layout::kStub)) == 0);
  BytesView fields = feature.bytes();
  fields.remove_prefix(layout::kHeaderBytes + ((flags & layout::kHasCover) != 0 ? sizeof(Cover::Rows) : 0));
  return fields;
}

BytesView codes_in(BytesView fields) {
  const char* field = fields.data();
  const uint64_t client_id_size = read_trusted_varint(field);
  field += client_id_size;
  const uint64_t codes = read_trusted_varint(field) != 0 ? read_trusted_varint(field) : 0;
  return {field, codes};
}

Error malformed() { return {Errc::invalid, "the page's rows are malformed"}; }

}  // namespace

CompactWriter::CompactWriter(Bytes& out, size_t expected_bytes) : out_(out), size_(out.size()) {
  out_.resize(size_ + expected_bytes);
}

char* CompactWriter::room_for(size_t bytes) {
  if (out_.size() - size_ < bytes) out_.resize(size_ + bytes + size_ / 4);
  return out_.data() + size_;
}

void CompactWriter::define(Dictionary::Code code, const Dictionary& dictionary) {
  const Dictionary* before = std::exchange(defined_[code], &dictionary);
  const BytesView text = dictionary[code];
  if (before == &dictionary || (before != nullptr && (*before)[code] == text)) return;
  char* at = room_for(kLongestHead + text.size() + Dictionary::kPadding);
  at = write_fixed(write_varint(at, text.size() << kSizeShift | kIsEntry), code);
  for (size_t done = 0; done < text.size(); done += Dictionary::kPadding)
    std::memcpy(at + done, text.data() + done, Dictionary::kPadding);
  size_ = at + text.size() - out_.data();
}

// Rows repeat their codes, and no branch could guess which is the first use. So all are marked first.
void CompactWriter::define(BytesView codes, const Dictionary& dictionary) {
  constexpr size_t kFewCodes = 64;
  if (codes.size() < kFewCodes) {
    for (const Dictionary::Code code : codes) {
      if (defined_[code] != &dictionary && code != Dictionary::kNoCode) define(code, dictionary);
    }
    return;
  }
  std::array<uint8_t, Dictionary::kCodes> marks{};
#pragma unroll 8
  for (const Dictionary::Code code : codes) marks[code] = 1;
  marks[Dictionary::kNoCode] = 0;
  for (size_t first = 0; first < marks.size(); first += 64) {
    uint64_t used = 0;
    for (size_t word = 0; word < 8; ++word) {
      uint64_t eight = 0;
      std::memcpy(&eight, &marks[first + 8 * word], sizeof eight);
      used |= eight * 0x0102'0408'1020'4080 >> 56 << 8 * word;
    }
    for (; used != 0; used &= used - 1)
      define(static_cast<Dictionary::Code>(first + std::countr_zero(used)), dictionary);
  }
}

size_t CompactWriter::add(std::span<const Version> rows, size_t full_at) {
  size_t count = 0;
  while (count < rows.size() && size_ < full_at) {
    const Version& row = rows[count];
    if (row.dictionary != nullptr) {
      count += add_coded(rows.subspan(count), full_at);
      continue;
    }
    if (!coder_) coder_ = std::make_unique<Coder>();
    coder_->renew_if_crowded();
    coded_.clear();
    coder_->code(row.feature, coded_);
    add(Feature(coded_), row.begin, &coder_->dictionaries().back());
    ++count;
  }
  return count;
}

// What varies from row to row is handled by copying a fixed size and moving on by the true one, since a
// branch would often be guessed wrong.
size_t CompactWriter::add_coded(std::span<const Version> rows, size_t full_at) {
  constexpr size_t kMostRows = 256, kUsualCodes = 16;
  const Dictionary& dictionary = *rows.front().dictionary;
  std::array<char, kMostRows * kUsualCodes> codes;  // NOLINT(*-member-init): filled as far as it is read.
  size_t count = 0, bytes = 0, code_count = 0;
  for (; count < std::min(rows.size(), kMostRows) && rows[count].dictionary == &dictionary; ++count) {
    const BytesView fields = fields_of(rows[count].feature), own = codes_in(fields);
    bytes += kLongestHead + fields.size();
    if (own.size() <= kUsualCodes && std::cmp_less_equal(kUsualCodes, fields.end() - own.begin())) {
      std::memcpy(&codes[code_count], own.data(), kUsualCodes);
      code_count += own.size();
    } else {
      define(own, dictionary);
    }
  }
  define({codes.data(), code_count}, dictionary);

  char* at = room_for(bytes);
  Timestamp told = version_.value_or(Timestamp{~raw(rows.front().begin)});
  size_t added = 0;
  for (const char* start = out_.data();
       added < count && (added == 0 || std::cmp_less(at - start, full_at));) {
    const Version& row = rows[added++];
    const Feature feature = row.feature;
    const BytesView fields = fields_of(feature);
    const size_t has_version = std::exchange(told, row.begin) != row.begin ? 1 : 0;
    const size_t has_home = (layout::flags(feature) & layout::kAtHome) == 0 ? 1 : 0;
    at = write_varint(at, fields.size() << kSizeShift | has_version * kHasVersion | has_home * kHasHome);
    write_fixed(std::exchange(at, at + has_version * sizeof told), told);
    write_fixed(std::exchange(at, at + has_home * sizeof(Key)), feature.id().home);
    at = write_bytes(write_fixed(at, feature.id().tag), fields);
  }
  version_ = told;
  size_ = at - out_.data();
  return added;
}

Bytes compact_rows(BytesView rows) {
  Bytes out;
  {
    CompactWriter writer(out, rows.size() / 2);
    for_each_row(rows, [&](Feature feature, Timestamp version) { writer.add(feature, version); });
  }
  return out;
}

Result<Bytes> CompactRow::feature() const {
  const Bytes made = TRY(make_feature(TRY(packed::unpack(geometry)), properties, client_id));
  return with_id(Feature(made), id, Feature(made).client_id());
}

// The dictionary as far as a page has told it.
class CompactReader::Told {
 public:
  BytesView operator[](Dictionary::Code code) const { return {texts_[code].data(), sizes_[code]}; }
  void set(Dictionary::Code code, BytesView text) {
    sizes_[code] = static_cast<uint8_t>(text.copy(texts_[code].data(), Dictionary::kLongestEntry));
  }

 private:
  static_assert((Dictionary::kLongestEntry + 1) % Dictionary::kPadding == 0);
  std::array<uint8_t, Dictionary::kCodes> sizes_{};
  std::array<std::array<char, Dictionary::kLongestEntry + 1>, Dictionary::kCodes> texts_;
};

CompactReader::CompactReader(BytesView rows)
    : decoder_(rows), entries_(std::make_unique_for_overwrite<Told>()) {}

CompactReader::~CompactReader() = default;

Result<std::optional<CompactRow>> CompactReader::next() {
  while (!decoder_.rest().empty()) {
    const uint64_t head = decoder_.varint();
    if ((head & kIsEntry) != 0) {
      const auto code = read_fixed<Dictionary::Code>(decoder_);
      const BytesView text = decoder_.take(head >> kSizeShift);
      if (!decoder_.ok() || code == Dictionary::kNoCode || text.size() > Dictionary::kLongestEntry)
        return malformed();
      entries_->set(code, text);
      continue;
    }
    if ((head & kHasVersion) != 0) version_ = read_fixed<Timestamp>(decoder_);
    std::optional<Key> home;
    if ((head & kHasHome) != 0) home = read_fixed<Key>(decoder_);
    const auto tag = read_fixed<uint64_t>(decoder_);
    Decoder fields(decoder_.take(head >> kSizeShift));
    const auto client_id = fields.read<BytesView>(), coded = fields.read<BytesView>();
    if (!home) home = packed::birthplace(fields.rest());
    const std::optional<BytesView> properties = layout::spell_properties(coded, *entries_, buffer_);
    if (!decoder_.ok() || !fields.ok() || !version_ || !home || !properties) return malformed();
    return std::optional(CompactRow{{*home, tag}, *version_, client_id, *properties, fields.rest()});
  }
  return std::optional<CompactRow>();
}

Status for_each_compact_row(BytesView rows, FunctionRef<Status(const CompactRow&)> visit) {
  CompactReader reader(rows);
  while (const std::optional<CompactRow> row = TRY(reader.next())) TRY(visit(*row));
  return Done{};
}

Status for_each_plain_row(BytesView rows, FunctionRef<Status(const CompactRow&)> visit) {
  Status status = Done{};
  for_each_row(rows, [&](Feature feature, Timestamp version) {
    const auto [id, client_id, properties, shape] = layout::split(feature);
    if (status) status = visit({id, version, client_id, properties, shape.geometry});
  });
  return status;
}

Result<Bytes> expand_rows(BytesView rows) {
  Bytes expanded;
  TRY(for_each_compact_row(rows, [&](const CompactRow& row) -> Status {
    append_row(expanded, Feature(TRY(row.feature())), row.version);
    return Done{};
  }));
  return expanded;
}

}  // namespace varde
