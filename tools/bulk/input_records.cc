#include "bulk/input_records.h"

#include <fmt/format.h>
#include <simdjson.h>

#include "bulk/file_edits.h"
#include "map/feature/geojson.h"
#include "map/feature/json.h"

namespace varde {
namespace {

// JSON-FG keeps a projected geometry there.
bool has_only_a_place(Feature feature, BytesView text) {
  if (feature.has_geometry() || text.find(R"("place")") == BytesView::npos) return false;
  simdjson::dom::parser parser;
  return parser.parse(text.data(), text.size())["place"]["type"].is_string();
}

}  // namespace

Result<Bytes> read_feature(BytesView text, RecordForm form) {
  // The converter puts the reason in place of a record that it cannot read.
  if (text.starts_with('"') && form.is_converted) return Error{Errc::invalid, json::unquote(text)};
  Result<Bytes> parsed = parse_feature(text);
  if (!parsed && !simdjson::validate_utf8(text))
    return Error{Errc::invalid, "its text is not UTF-8: save the file as that, or convert it with iconv"};
  if (parsed && has_only_a_place(Feature(*parsed), text))
    return Error{Errc::invalid,
                 R"(its geometry is in JSON-FG's "place": convert the file with ogr2ogr 3.8 or later)"};
  if (!parsed || form.id_property.empty()) return parsed;
  const Bytes bytes = *std::move(parsed);
  const Feature feature(bytes);
  const Bytes key = json::quote(form.id_property);
  const BytesView id = json::find(feature.properties(), key);
  if (id.empty() || id == "null")
    return fail(Errc::not_found, "it has no value in {}, which --id-property names", key);
  json::ObjectWriter rest;
  for (const json::Member& member : json::members(feature.properties())) {
    if (member.key != key) rest.add(member);
  }
  return make_feature(feature.geometry(), rest.finish(), id);
}

FirstLook::FirstLook(const RecordChunk& chunk, RecordForm form) {
  for (const auto& record : std::span(chunk.records).first(std::min<size_t>(chunk.records.size(), 1000))) {
    const Result<Bytes> bytes = read_feature(chunk.text_of(record), form);
    if (bytes.is(Errc::not_found) && without_id.empty()) without_id = chunk.text_of(record);
    if (!bytes && !unread) unread = fail(Errc::invalid, "record {}: {}", record.number, bytes.error().detail);
    if (!bytes) continue;
    const Feature feature(*bytes);
    has_ids |= !feature.client_id().empty();
    const auto etag = etag_in(chunk.text_of(record));
    has_etags |= etag && etag->has_value();
    if (feature.has_geometry())
      (feature.box().touches(to_grid({-180, -90, 180, 90})) ? on_earth : off_earth) = true;
  }
}

Error unknown_id_property(BytesView record, const std::string& name) {
  const Bytes feature = *parse_feature(record);
  std::vector<BytesView> keys;
  for (const json::Member& member : json::members(Feature(feature).properties())) keys.push_back(member.key);
  return fail(Errc::invalid,
              "--id-property names {}, in which the first features have no value. The first has: {}",
              json::quote(name), fmt::join(keys, ", "));
}

}  // namespace varde
