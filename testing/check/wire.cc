#include "check/wire.h"

#include <fmt/format.h>
#include <simdjson.h>

#include <charconv>
#include <cmath>

#include "api/http/url.h"
#include "client/http_client.h"

namespace varde::check {
namespace {

using Json = simdjson::dom::element;

std::string run_name;
constexpr double kStep = kLatticeStep;
double origin_x = 9.75, origin_y = 59.75;

std::string format_geometry(const std::optional<Shape>& shape) {
  if (!shape) return "null";
  const auto at = [&](int32_t x, int32_t y) {
    return fmt::format("[{},{},{}]", longitude(x), latitude(y), shape->height);
  };
  const auto [west, south, east, north] = shape->bounds;
  constexpr std::string_view kLine = R"({{"type":"LineString","coordinates":[{},{}]}})";
  switch (shape->kind) {
    case Shape::Kind::point:
      return fmt::format(R"({{"type":"Point","coordinates":{}}})", at(west, south));
    case Shape::Kind::rising_line:
      return fmt::format(kLine, at(west, south), at(east, north));
    case Shape::Kind::falling_line:
      return fmt::format(kLine, at(west, north), at(east, south));
    case Shape::Kind::rectangle:
      break;
  }
  return fmt::format(R"({{"type":"Polygon","coordinates":[[{0},{1},{2},{3},{0}]]}})", at(west, south),
                     at(east, south), at(east, north), at(west, north));
}

std::string format_id_member(const std::string& id) {
  return id.empty() ? "" : fmt::format(R"("id":"{}",)", id);
}

std::string format_parts(const Item& item, Parts parts) {
  const std::string geometry =
      (parts & kShape) != 0 ? fmt::format(R"("geometry":{},)", format_geometry(item.shape)) : "";
  return fmt::format(R"({}"properties":{})", geometry, format_fields(item, parts));
}

// The patch or the feature, or nothing for a delete.
std::string format_content(const Write& write) {
  if (write.op == Write::Op::update) return '{' + format_parts(write.item, write.parts) + '}';
  return write.op == Write::Op::erase ? "" : format_feature(write.item, kAllParts, write.ref.id);
}

std::string format_write(const Write& write) {
  static constexpr std::array kOps{"insert", "replace", "update", "delete", "upsert"};
  std::string json = "{";
  if (!write.creates()) json += format_id_member(write.ref.id);
  if (write.op != Write::Op::erase)
    json += fmt::format(R"("{}":{},)", write.op == Write::Op::update ? "patch" : "feature",
                        format_content(write));
  if (!write.if_match.empty()) json += fmt::format(R"("ifMatch":{:?},)", write.if_match);
  return json + fmt::format(R"("op":"{}","collection":"{}"}})", kOps[static_cast<size_t>(write.op)],
                            collection_name(write.ref.layer));
}

std::string format_search(const Query& query, uint32_t limit) {
  std::string text = fmt::format("?limit={}", limit);
  if (query.area) text += "&bbox=" + format_bbox(*query.area);
  if (query.circle)
    text += fmt::format("&near={},{}", origin_x + query.circle->x * kStep, query.circle->latitude);
  std::vector<char> fields;
  std::vector<std::string> conditions;
  for (size_t field = 0; field < kFieldNames.size(); ++field) {
    if ((query.fields >> field & 1) != 0) fields.push_back(kFieldNames[field]);
    if ((query.filtered >> field & 1) != 0)
      conditions.push_back(fmt::format("{} < {}", kFieldNames[field], kValueLimit / 2));
  }
  if (query.fields != kAllFields) text += fmt::format("&properties={}", fmt::join(fields, ","));
  if (!conditions.empty())
    text += "&filter=" + api::percent_encode(fmt::format("{}", fmt::join(conditions, " AND ")));
  return text;
}

// Throws, as simdjson does, if the coordinate is not one that the workload can have written.
int32_t to_lattice(double coordinate, double origin) {
  const auto step = static_cast<int32_t>((coordinate - origin) / kStep);
  if (origin + step * kStep != coordinate) throw simdjson::simdjson_error(simdjson::NUMBER_OUT_OF_RANGE);
  return step;
}

std::optional<Shape> parse_geometry(Json geometry) {
  if (geometry.is_null()) return std::nullopt;
  const std::string_view type = geometry["type"];
  const Json coordinates = geometry["coordinates"];
  Json first = coordinates, last = coordinates;
  Shape shape;
  if (type == "Polygon") {
    shape.kind = Shape::Kind::rectangle;
    first = coordinates.at(0).at(0), last = coordinates.at(0).at(2);
  } else if (type == "LineString") {
    first = coordinates.at(0), last = coordinates.at(1);
    shape.kind =
        double(first.at(1)) < double(last.at(1)) ? Shape::Kind::rising_line : Shape::Kind::falling_line;
  }
  shape.bounds = {to_lattice(first.at(0), origin_x), to_lattice(first.at(1), origin_y),
                  to_lattice(last.at(0), origin_x), to_lattice(last.at(1), origin_y)};
  if (shape.kind == Shape::Kind::falling_line) std::swap(shape.bounds.south, shape.bounds.north);
  shape.height = static_cast<uint64_t>(double(first.at(2)));
  return shape;
}

Image parse_feature(simdjson::simdjson_result<Json> feature) {
  if (!feature.is_object()) return std::nullopt;
  const bool is_on_lattice = !feature["properties"][kConvertedField].is_number();
  Item item{is_on_lattice ? parse_geometry(feature["geometry"]) : std::nullopt};
  if (feature["properties"].is_null()) return item;
  for (const auto [name, value] : simdjson::dom::object(feature["properties"])) {
    const size_t field = kFieldNames.find(name);
    if (field != std::string_view::npos) item.fields[field] = value.is_null() ? kNull : uint64_t(value);
  }
  return item;
}

std::string text(simdjson::simdjson_result<Json> value) {
  return value.is_string() ? std::string(std::string_view(value)) : "";
}

void for_each(simdjson::simdjson_result<Json> array, const std::function<void(Json)>& visit) {
  if (!array.is_array()) return;
  for (const Json element : array.get_array()) visit(element);
}

Layer layer_named(std::string_view name) {
  for (const Layer layer : kLayers) {
    if (name == collection_name(layer)) return layer;
  }
  throw simdjson::simdjson_error(simdjson::NO_SUCH_FIELD);
}

Listed parse_listed(Json json, std::string_view time) {
  Listed listed{text(json["id"]), parse_stamp(text(json[time])).value_or(kNever)};
  if (const auto box = json["bbox"]; box.is_array()) {
    listed.bbox = {to_lattice(box.at(0), origin_x), to_lattice(box.at(1), origin_y),
                   to_lattice(box.at(2), origin_x), to_lattice(box.at(3), origin_y)};
  }
  return listed;
}

Document to_document(Json json) {
  Document document{.id = text(json["id"]),
                    .code = text(json["code"]),
                    .receipt = text(json["receipt"]),
                    .up_to = text(json["upTo"]),
                    .shown = text(json["shown"]),
                    .token = text(json["token"]),
                    .snapshot = parse_stamp(text(json["snapshot"])),
                    .commit = parse_stamp(text(json["commit"])),
                    .base = parse_stamp(text(json["base"]))};
  const auto add_feature = [&](Json feature) {
    document.features.emplace_back(text(feature["id"]), parse_feature(Json(feature)).value_or(Item{}));
    if (const std::string etag = text(feature["etag"]); !etag.empty())
      document.versions.push_back(parse_stamp(etag.substr(1, etag.size() - 2)).value_or(kNever));
  };
  if (text(json["type"]) == "Feature") add_feature(json);
  for_each(json["features"], add_feature);
  document.resume = text(json["resume"]);
  for_each(json["collections"], [&](Json part) {
    if (part["unchanged"].error() != simdjson::SUCCESS) return;
    for_each(part["features"], add_feature);
    document.unchanged = {text(part["unchanged"]["sum"]), text(part["unchanged"]["cells"])};
  });
  for_each(json["ids"], [&](Json id) { document.ids.emplace_back(std::string_view(id)); });
  for_each(json["snapshots"], [&](Json pin) { document.listed.push_back(parse_listed(pin, "snapshot")); });
  for_each(json["workspaces"], [&](Json open) {
    if (text(open["name"]) == kWorkspaceName) document.listed.push_back(parse_listed(open, "base"));
  });
  document.incomplete = json["incomplete"].error() == simdjson::SUCCESS;
  const auto is_mark = [](Json named) { return text(named["collection"]) == collection_name(kMarks); };
  const auto is_modelled = [&](Json named) {
    return !is_mark(named) && text(named["collection"]) != collection_name(kDeeds) &&
           text(named["collection"]) != collection_name(kSketches) &&
           !text(named["collection"]).starts_with(kSidePrefix);
  };
  const auto ref_of = [](Json named) { return Ref{layer_named(named["collection"]), text(named["id"])}; };
  for_each(json["changes"], [&](Json change) {
    if (!is_modelled(change)) return;
    document.changes.emplace_back(ref_of(change), Clash{text(change["change"]), parse_feature(change["base"]),
                                                        parse_feature(change["mine"])});
  });
  for_each(json["versions"], [&](Json version) {
    document.past.emplace_back(parse_stamp(text(version["commit"])).value_or(kNever),
                               parse_feature(version["feature"]));
  });
  document.since = parse_stamp(text(json["since"])).value_or(kNever);
  for_each(json["conflicts"], [&](Json clash) {
    if (is_mark(clash)) return;
    if (text(clash["collection"]).starts_with(kSidePrefix)) return;
    document.conflicts.emplace_back(
        Ref{layer_named(clash["collection"]), text(clash["id"])},
        Clash{text(clash["change"]), parse_feature(clash["base"]), parse_feature(clash["mine"]),
              parse_feature(clash["theirs"]), parse_feature(clash["merged"]),
              clash["contested"].at(0).error() == simdjson::SUCCESS});
  });
  for_each(json["commits"], [&](Json listed) {
    if (document.code == "ambiguous") {
      if (is_modelled(listed["example"])) document.candidates[text(listed["id"])] = ref_of(listed["example"]);
      return;
    }
    FeedCommit& commit = document.commits.emplace_back(parse_stamp(text(listed["commit"])).value_or(kNever),
                                                       bool(listed["complete"]));
    for_each(listed["changes"], [&](Json change) {
      commit.changes.emplace_back(text(change["id"]), parse_feature(change["feature"]));
    });
  });
  for_each(json["links"], [&](Json link) {
    if (text(link["rel"]) != "next") return;
    const std::string href = text(link["href"]);
    document.next = href.substr(href.starts_with('/') ? 0 : href.find('/', href.find("//") + 2));
  });
  if (json["count"].is_number()) document.count = uint64_t(json["count"]);
  if (json["seconds"].is_number()) document.seconds = json["seconds"];
  return document;
}

}  // namespace

bool same_result(const Document& a, const Document& b) {
  const auto result = [](const Document& of) {
    return std::tie(of.code, of.id, of.ids, of.snapshot, of.base, of.commit);
  };
  return result(a) == result(b);
}

Result<Document> parse_document(BytesView json) {
  if (json.empty()) return Document{};
  thread_local simdjson::dom::parser parser;
  try {
    return to_document(parser.parse(json.data(), json.size()));
  } catch (const simdjson::simdjson_error& error) {
    return fail(Errc::invalid, "{}", error.what());
  }
}

std::optional<Timestamp> parse_stamp(std::string_view hex) {
  uint64_t value = 0;
  if (hex.size() != 16 || std::from_chars(hex.begin(), hex.end(), value, 16).ptr != hex.end())
    return std::nullopt;
  return Timestamp{value};
}

void place_lattice(double longitude, double latitude) {
  origin_x = std::floor(longitude / kStep) * kStep;
  origin_y = std::floor(latitude / kStep) * kStep;
}

void name_collections(std::string_view run) { run_name = fmt::format("{}-", run); }

double longitude(int32_t x) { return origin_x + x * kStep; }
double latitude(int32_t y) { return origin_y + y * kStep; }

std::string collection_name(std::string_view layer) { return fmt::format("check-{}{}", run_name, layer); }

std::string collection_name(Layer layer) { return collection_name(kLayerNames[static_cast<size_t>(layer)]); }

std::string format_fields(const Item& item, Parts parts) {
  std::vector<std::string> fields;
  for (size_t field = 0; field < item.fields.size(); ++field) {
    if ((parts >> field & 1) == 0) continue;
    const uint64_t value = item.fields[field];
    fields.push_back(fmt::format(R"("{}":{})", kFieldNames[field],
                                 value == 0 || value == kNull ? "null" : std::to_string(value)));
  }
  return fmt::format("{{{}}}", fmt::join(fields, ","));
}

std::string format_feature(const Item& item, Parts parts, const std::string& id) {
  parts &= kShape | item.differences({});  // In a whole feature, an absent field is left out.
  return fmt::format(R"({{"type":"Feature",{}{}}})", format_id_member(id), format_parts(item, parts));
}

std::string format_bbox(const Area& area) {
  return fmt::format("{},{},{},{}", longitude(area.west), latitude(area.south), longitude(area.east),
                     latitude(area.north));
}

std::string format_track_member(const Edit::Tracking& tracking) {
  std::vector<std::string> members, names;
  for (const Layer layer : kLayers) {
    if (layer != tracking.ignored) names.push_back(collection_name(layer));
  }
  if (tracking.ignored) members.push_back(fmt::format(R"("collections":[{:?}])", fmt::join(names, ",")));
  names.clear();
  for (size_t field = 0; field < kFieldNames.size(); ++field) {
    if ((tracking.fields >> field & 1) != 0) names.emplace_back(1, kFieldNames[field]);
  }
  if (tracking.fields != kAllFields)
    members.push_back(fmt::format(R"("fields":[{:?}])", fmt::join(names, ",")));
  if (tracking.area) members.push_back(fmt::format(R"("area":[{}])", format_bbox(*tracking.area)));
  return members.empty() ? "" : fmt::format(R"(,"track":{{{}}})", fmt::join(members, ","));
}

std::string items_target(const Query& query, uint32_t limit) {
  const std::string items =
      fmt::format("/collections/{}/{}", collection_name(query.layer), query.counted ? "count" : "items");
  return query.id ? fmt::format("{}/{}?f=json", items, *query.id) : items + format_search(query, limit);
}

std::string changes_target(const Query& query, Timestamp since, uint32_t limit) {
  return fmt::format("/changes{}&collections={}&since={:016x}", format_search(query, limit),
                     collection_name(query.layer), raw(since));
}

std::string sync_target(const Query& query, std::string_view have) {
  const std::string search = format_search(query, 1);
  return fmt::format("/sync?collections={}&have={}{}", collection_name(query.layer), have,
                     search.substr(std::min(search.find('&'), search.size())));
}

std::string marks_target(uint64_t mark, const std::optional<Area>& area) {
  return fmt::format("/collections/{}/items?filter=a%3D{}{}", collection_name(kMarks), mark,
                     area ? "&bbox=" + format_bbox(*area) : "");
}

std::string transaction_body(const std::vector<std::string>& receipts, const std::vector<Write>& writes,
                             const std::vector<Item>& marks) {
  std::vector<std::string> parts;
  std::ranges::transform(writes, std::back_inserter(parts), format_write);
  for (const Item& mark : marks) {
    parts.push_back(fmt::format(R"({{"op":"insert","collection":"{}","feature":{}}})",
                                collection_name(kMarks), format_feature(mark, kMarkParts)));
  }
  return fmt::format(R"({{"reads":[{:?}],"writes":[{}]}})", fmt::join(receipts, ","), fmt::join(parts, ","));
}

HttpRequest single_write(const std::string& root, const Write& write) {
  static constexpr std::array kMethods{"POST", "PUT", "PATCH", "DELETE"};
  HttpRequest request{kMethods.at(static_cast<size_t>(write.op)),
                      fmt::format("{}/collections/{}/items", root, collection_name(write.ref.layer)),
                      {{"content-type", "application/json"}},
                      format_content(write)};
  if (!write.creates()) request.target += '/' + write.ref.id;
  if (!write.if_match.empty()) request.headers.emplace_back("if-match", write.if_match);
  return request;
}

std::string rebase_body(std::string_view up_to, const std::map<Ref, std::string_view>& keep,
                        std::string_view others) {
  std::vector<std::string> answers;
  answers.reserve(keep.size());
  for (const auto& [ref, side] : keep) {
    answers.push_back(fmt::format(R"({{"collection":"{}","id":"{}","keep":"{}"}})",
                                  collection_name(ref.layer), ref.id, side));
  }
  return fmt::format(R"({{"upTo":"{}","resolve":[{}]{}}})", up_to, fmt::join(answers, ","),
                     others.empty() ? "" : fmt::format(R"(,"others":"{}")", others));
}

}  // namespace varde::check
