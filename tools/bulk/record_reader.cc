#include "bulk/record_reader.h"

#include <simdjson.h>

#include <cstring>

#include "api/http/url.h"
#include "bulk/prepare.h"
#include "bulk/stream.h"

namespace varde {
namespace {

constexpr size_t kReadBytes = 1 << 20;
constexpr size_t kMaxRecordBytes = 256 << 20;
constexpr size_t kMaxSniffedBytes = 16 << 20;
constexpr std::string_view kBlank = " \t\r\n\x1e";
constexpr std::string_view kBlankOrComma = " \t\r\n,";

// Finds where a JSON value ends, over input that arrives in pieces.
class ValueScanner {
 public:
  // `text` starts at the value and extends what earlier calls saw.
  std::optional<size_t> end_in(BytesView text) {
    for (; seen_ < text.size(); ++seen_) {
      const char byte = text[seen_];
      if (in_string_) {
        if (byte == '\\') ++seen_;
        in_string_ = byte != '"';
        if (!in_string_ && depth_ == 0) return seen_ + 1;
      } else if (byte == '"') {
        in_string_ = true;
      } else if (byte == '{' || byte == '[') {
        ++depth_;
      } else if (byte == '}' || byte == ']') {
        if (depth_ == 0) return seen_;
        if (--depth_ == 0) return seen_ + 1;
      } else if (byte == ',' && depth_ == 0) {
        return seen_;
      }
    }
    return std::nullopt;
  }

 private:
  size_t seen_ = 0, depth_ = 0;
  bool in_string_ = false;
};

// GeoJSON before RFC 7946 had several forms. One that is not understood stands for itself, and is no known
// CRS.
std::string crs_named_by(BytesView member) {
  simdjson::dom::parser parser;
  const auto properties = parser.parse(member.data(), member.size())["properties"];
  if (properties["name"].is_string()) return std::string(properties["name"]);
  if (properties["code"].is_uint64()) return fmt::format("EPSG:{}", uint64_t(properties["code"]));
  return std::string(member);
}

bool is_geometry(BytesView document) {
  simdjson::dom::parser parser;
  const auto root = parser.parse(document.data(), document.size());
  return root["coordinates"].is_array() || root["geometries"].is_array();
}

bool is_blank(BytesView text) { return text.find_first_not_of(kBlank) == BytesView::npos; }

bool is_feature(BytesView line) {
  line.remove_prefix(std::min(line.find_first_not_of(kBlank), line.size()));
  simdjson::dom::parser parser;
  std::string_view type;
  return parser.parse(line.data(), line.size())["type"].get(type) == simdjson::SUCCESS && type == "Feature";
}

}  // namespace

std::vector<std::string> crs_names_in(BytesView feature) {
  std::vector<std::string> names;
  if (feature.find(R"(crs")") == BytesView::npos) return names;
  simdjson::dom::parser parser;
  const auto root = parser.parse(feature.data(), feature.size());
  for (const auto& member : {root["crs"], root["geometry"]["crs"]}) {
    if (member.is_object()) names.push_back(crs_named_by(simdjson::minify(member.value_unsafe())));
  }
  return names;
}

Result<RecordChunk> RecordReader::next(size_t chunk_bytes) {
  if (!std::exchange(started_, true)) TRY(start());
  RecordChunk chunk;
  chunk.text.reserve(std::min(chunk_bytes, kMaxRecordBytes) + kReadBytes);
  while (chunk.text.size() < chunk_bytes) {
    const Result<BytesView> record = by_line_ ? next_line() : next_in_document();
    if (std::ferror(input_) != 0) return fail(Errc::io, "cannot read the input: {}", std::strerror(errno));
    if (!record) return record.error();
    if (record->empty()) break;
    chunk.records.push_back({number_, chunk.text.size(), record->size()});
    chunk.text.append(*record);
  }
  return chunk;
}

bool RecordReader::fill() {
  buffer_.erase(0, std::exchange(position_, 0));
  const size_t kept = buffer_.size();
  buffer_.resize(kept + kReadBytes);
  const size_t read = std::fread(buffer_.data() + kept, 1, kReadBytes, input_);
  buffer_.resize(kept + read);
  bytes_read_ += read;
  return read > 0;
}

// The input is read by line if its first line or the next ones are whole Features, so that a broken line
// loses only itself.
Status RecordReader::start() {
  fill();
  TRY(check_first_bytes(unread()));
  if (unread().starts_with("\xef\xbb\xbf")) position_ += 3;
  const size_t first = std::min(unread().find_first_not_of(kBlank), unread().size());
  while (unread().find('\n', first) == BytesView::npos && unread().size() < kMaxSniffedBytes && fill()) {
  }
  BytesView lines = unread().substr(first);
  const BytesView line = api::take_until(lines, '\n');
  // A document's first line is followed by features that end in commas, or by the last one and a bracket.
  const bool second_and_third = is_feature(api::take_until(lines, '\n')) &&
                                (is_blank(lines) || is_feature(api::take_until(lines, '\n')));
  by_line_ = is_feature(line) ||
             (second_and_third && line.find(R"("features")") == BytesView::npos && !line.starts_with('['));
  return Done{};
}

Result<BytesView> RecordReader::next_line() {
  while (!unread().empty() || fill()) {
    ++number_;
    size_t end = unread().find('\n');
    while (end == BytesView::npos) {
      const size_t searched = unread().size();
      if (searched > kMaxRecordBytes) return fail(Errc::too_large, "line {} is longer than 256 MB", number_);
      end = fill() ? unread().find('\n', searched) : searched;
    }
    const BytesView line = unread().substr(0, end);
    const bool is_last = end == unread().size();
    position_ = std::min(position_ + end + 1, buffer_.size());
    const size_t first = line.find_first_not_of(kBlank);
    if (first == BytesView::npos) continue;
    if (is_last && piped_ && line[first] == '{' && !ValueScanner().end_in(line.substr(first)))
      return fail(Errc::invalid,
                  "the input breaks off in line {}; if its source does too, import that as a file", number_);
    return line.substr(first);
  }
  return BytesView();
}

Result<BytesView> RecordReader::next_in_document() {
  while (true) {
    const int byte = peek_after(place_ == Place::between_documents ? kBlank : kBlankOrComma);
    if (place_ == Place::between_documents) {
      if (byte == EOF) return BytesView();
      if (byte != '{' && byte != '[') return malformed("expected a GeoJSON object");
      ++position_;
      ++documents_;
      members_ = "{";
      has_features_ = has_crs_ = false;
      bare_array_ = byte == '[';
      if (bare_array_) TRY(take_crs({}));
      place_ = bare_array_ ? Place::in_features : Place::in_members;
    } else if (place_ == Place::in_features && byte == ']') {
      ++position_;
      place_ = bare_array_ ? Place::between_documents : Place::in_members;
    } else if (place_ == Place::in_features) {
      const BytesView feature = TRY(take_value());
      ++number_;
      return feature;
    } else if (byte != '}') {
      TRY(read_member());
    } else {
      ++position_;
      place_ = Place::between_documents;
      if (!has_crs_) TRY(take_crs({}));
      if (has_features_) continue;
      ++number_;
      members_ += '}';
      if (is_geometry(members_))
        members_ = R"({"type":"Feature","properties":{},"geometry":)" + members_ + '}';
      return BytesView(members_);
    }
  }
}

Status RecordReader::read_member() {
  const std::string name(TRY(take_value()));
  if (!name.starts_with('"') || peek_after(kBlank) != ':')
    return malformed("expected a member's name and ':'");
  ++position_;
  if (peek_after(kBlank) == '[' && name == R"("features")") {
    ++position_;
    has_features_ = true;
    place_ = Place::in_features;
    return Done{};
  }
  const BytesView value = TRY(take_value());
  met_crs_member_ |= name == R"("crs")";
  if (name == R"("crs")" && !value.starts_with("null")) TRY(take_crs(crs_named_by(value)));
  members_.append(members_.size() > 1 ? "," : "").append(name).append(":").append(value);
  return Done{};
}

// A document that names none is in longitude and latitude, whatever the one before it was in.
Status RecordReader::take_crs(std::string name) {
  if (documents_ > 1 && name != crs_name_ && short_crs_name(name) != short_crs_name(crs_name_))
    return fail(Errc::unprocessable, "the input's documents differ in their CRS; import them one by one");
  crs_name_ = std::move(name);
  has_crs_ = true;
  return Done{};
}

Result<BytesView> RecordReader::take_value() {
  ValueScanner scanner;
  std::optional<size_t> end;
  while (!(end = scanner.end_in(unread()))) {
    if (unread().size() > kMaxRecordBytes) return malformed("a value runs on for more than 256 MB");
    if (!fill()) return malformed("the input ends too early");
  }
  if (*end == 0) return malformed("expected a value");
  const BytesView value = unread().substr(0, *end);
  position_ += *end;
  return value;
}

int RecordReader::peek_after(std::string_view skipped) {
  while (!unread().empty() || fill()) {
    const char byte = buffer_[position_];
    if (skipped.find(byte) == std::string_view::npos) return static_cast<unsigned char>(byte);
    ++position_;
  }
  return EOF;
}

Error RecordReader::malformed(std::string_view what) const {
  return fail(Errc::invalid, "the input is not GeoJSON at byte {}, after {} features: {}", bytes_read(),
              number_, what);
}

}  // namespace varde
