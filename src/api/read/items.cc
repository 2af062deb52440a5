// Searches, counts, and reads by id.
#include "api/http/json_stream.h"
#include "api/http/preconditions.h"
#include "api/profile.h"
#include "api/read/binary.h"
#include "api/read/near.h"
#include "api/read/query.h"
#include "api/read/resume_token.h"
#include "api/routes.h"
#include "base/env/sort.h"
#include "map/feature/geojson.h"
#include "map/feature/json.h"
#include "map/feature/nearness.h"

namespace varde::api {
namespace {

constexpr uint32_t kDefaultLimit = 10;
constexpr size_t kPresizedBytes = 576 << 10;

std::vector<std::pair<Feature, Timestamp>> rows_of(const Page& page) {
  std::vector<std::pair<Feature, Timestamp>> rows;
  rows.reserve(page.count);
  for_each_row(page.rows, [&](Feature feature, Timestamp version) { rows.emplace_back(feature, version); });
  return rows;
}

struct EtagMember {
  bool is_wanted = false, is_weak = false;
  std::optional<Crs> crs;  // In which a weak one still serves an update.
};

void append_etag_member(Bytes& text, EtagMember kind, Timestamp version) {
  if (!kind.is_wanted) return;
  text.append(kind.is_weak ? R"(,"etag":"W/\")" : R"(,"etag":"\")").append(format_timestamp(version));
  if (kind.crs) text.append(";").append(kind.crs->uri());
  text.append(R"(\"")");
}

// How the rows of a page are to be shown.
struct Presentation {
  std::optional<std::vector<std::string>> fields;
  Crs crs;
  Conversion conversion;

  static Result<Presentation> of(const Call& call, const Dataset& dataset, const Query& query) {
    const Crs crs = TRY(crs_for(call, dataset, call.parameter("crs"), call.wants_binary()));
    return Presentation{query.fields, crs, TRY(Conversion::between(dataset.storage.as_stored(), crs))};
  }

  [[nodiscard]] bool as_stored() const { return !fields && conversion.changes_nothing(); }

  // A client that reads no headers sends a feature back as it got it, and may name no CRS. A weak tag meets
  // no condition, so what was shown in part or in other coordinates cannot replace the feature.
  [[nodiscard]] EtagMember etag_member(const Call& call, bool wanted) const {
    if (!wanted) return {};
    const bool is_unfit = call.profile->habits().reads_no_headers && (fields || crs != Crs{});
    return {true, is_unfit, is_unfit && !fields ? std::optional(crs) : std::nullopt};
  }

  Task<Status> apply(Env& env, Page& page) {
    Meter meter(env);
    if (fields) co_await sort_in_slices(meter, *fields);
    Bytes shown;
    shown.reserve(page.rows.size());
    for (const auto& [feature, version] : rows_of(page)) {
      if (meter.spent()) co_await meter.refill();
      const Bytes converted = CO_TRY(co_await conversion.apply(env, feature));
      append_row(shown, Feature(fields ? project(Feature(converted), *fields) : converted), version);
    }
    page.rows = std::move(shown);
    co_return Done{};
  }
};

Result<Search> parse_search(const Call& call, const Dataset& dataset) {
  if (call.workspace != kLiveMap && call.parameter("snapshot") &&
      call.parameter("cursor").value_or("").empty())
    return Error{Errc::invalid, "a workspace is read at its base, not at a snapshot"};
  Query query = TRY(parse_query(call, dataset));
  if (const auto near = call.parameter("near"))
    query.near = TRY(parse_near(*near, call.parameter("near-crs"), dataset));
  return Search{.workspace = call.workspace,
                .query = std::move(query),
                .limit = TRY(call.limit(kDefaultLimit)),
                .snapshot = TRY(time_in(call, "snapshot")),
                .cursor = std::string(call.parameter("cursor").value_or("")),
                .track = TRY(call.flag("track", true)),
                .ordered = call.wants_order(),
                .storage = dataset.storage.epsg};
}

HttpResponse binary_page(const Call& call, Page&& page) {
  const binary::PageHeader header{page.snapshot, page.count, page.receipt, page.next};
  const bool compact = call.wants_compact();
  HttpResponse response =
      compact ? respond(200, binary::kCompactMediaType, binary::write(header, binary::kCompactVersion))
              : respond(200, binary::kMediaType, binary::write(header));
  response.tail = compact && !page.compact ? compact_rows(page.rows) : std::move(page.rows);
  return response;
}

HttpResponse in_crs(const Call& call, HttpResponse response, Crs crs) {
  response.headers.emplace_back("Content-Crs", '<' + call.profile->crs_name(call, crs) + '>');
  return response;
}

class RowsAsGeoJson {
 public:
  RowsAsGeoJson(Page page, EtagMember etags)
      : rows_(std::move(page.rows)), distances_(std::move(page.distances)), etags_(etags) {
    if (page.compact) compact_.emplace(rows_);
  }

  [[nodiscard]] size_t likely_bytes() const {
    return std::min(rows_.size() * (compact_ ? 8 : 4), kPresizedBytes);
  }

  // Has another thread write the rows that are too long for a slice. append_next() leaves those out.
  Task<LongTexts> write_long_rows(Env& env, size_t count) {
    LongTexts texts;
    if (!is_too_long(env, cost_to_write(rows_.size()))) co_return texts;
    Meter meter(env);
    BytesView plain = rows_;
    CompactReader compact(rows_);
    for (size_t index = 0; index < count; ++index) {
      if (meter.spent()) co_await meter.refill();
      if (!compact_) {
        const auto [feature, version] = take_row(plain);
        if (!has_long_geojson(env, feature)) continue;
        texts[index] = co_await geojson_of(env, feature);
        annotate(index, version, texts[index]);
        continue;
      }
      charge(100ns);
      const CompactRow row = compact.next()->value();
      if (!is_too_long(env, cost_to_write(row.properties.size() + row.geometry.size()))) continue;
      texts[index] =
          co_await offload(env, Work::costly,
                           [id = row.id, client_id = Bytes(row.client_id), properties = Bytes(row.properties),
                            geometry = Bytes(row.geometry)] {
                             Bytes text;
                             append_geojson(text, CompactRow{id, {}, client_id, properties, geometry});
                             return text;
                           });
      annotate(index, row.version, texts[index]);
    }
    for (const auto& [index, text] : texts) written_.insert(index);
    co_return std::move(texts);
  }

  Status append_next(size_t index, Bytes& text) {
    index == 0 ? text.reserve(text.size() + likely_bytes()) : text.push_back(',');
    const auto append = [&](const auto& row, Timestamp version) -> Status {
      if (written_.contains(index)) return Done{};
      Status checked = append_and_check(text, row);
      annotate(index, version, text);
      return checked;
    };
    if (!compact_) {
      const auto [feature, version] = take_row(plain_);
      return append(feature, version);
    }
    const Result<std::optional<CompactRow>> row = compact_->next();
    if (!row || !*row) return damaged_row();
    return append(**row, (*row)->version);
  }

 private:
  // Puts members of Varde's own at the end of a feature's text.
  void annotate(size_t index, Timestamp version, Bytes& text) const {
    if (!etags_.is_wanted && distances_.empty()) return;
    text.pop_back();
    append_etag_member(text, etags_, version);
    if (!distances_.empty()) append_metres(text.append(R"(,"distance":)"), distances_[index]);
    text += '}';
  }

  Bytes rows_;
  std::vector<Key> distances_;
  EtagMember etags_;
  BytesView plain_ = rows_;
  std::optional<CompactReader> compact_;
  std::set<size_t> written_;
};

// A reply cannot fail once a part of it is sent. So unless it is written `at_once`, check_geometries() comes
// first.
Reply feature_collection(Call& call, const Dataset& dataset, Page page, EtagMember etags, bool at_once) {
  const std::string_view cursor = call.parameter("cursor").value_or("");
  std::optional<uint64_t> matched;
  if (cursor.empty() && page.next.empty()) {
    matched = page.count;
  } else if (!call.profile->is_plain()) {
    matched = CO_TRY(co_await call.profile->number_matched(call, dataset));
  }
  const uint32_t returned = page.count;
  if (!call.profile->is_plain()) CO_TRY(co_await call.profile->show(call, dataset, page));
  const JsonText next = page.next.empty() ? JsonText() : link("next", kGeoJson, call.page_url(page.next));
  const bool features_first = call.profile->habits().needs_features_first;
  JsonText rest =
      JsonText::object({{"type", features_first ? JsonText() : "FeatureCollection"},
                        {"snapshot", page.snapshot},
                        {"receipt", page.receipt},
                        {"numberReturned", returned},
                        {"numberMatched", matched ? JsonText(*matched) : JsonText()},
                        {"links", JsonText::array({link("self", kGeoJson, call.page_url(cursor)), next})}});
  const uint32_t count = page.count;
  const auto rows = std::make_shared<RowsAsGeoJson>(std::move(page), etags);
  LongTexts long_texts = co_await rows->write_long_rows(call.env, count);
  Status checked = Done{};
  const auto write_all = [&](size_t /*step*/, Bytes& text) {
    for (size_t index = 0; index < count && checked; ++index) checked = rows->append_next(index, text);
  };
  const auto write_one = [rows](size_t index, Bytes& text) { std::ignore = rows->append_next(index, text); };
  JsonText after;
  if (features_first) after = std::exchange(rest, JsonText::object({{"type", "FeatureCollection"}}));
  HttpResponse response =
      respond_with_list(kGeoJson, std::move(rest), "features", at_once ? 1 : count,
                        at_once ? ListStep(write_all) : write_one, std::move(long_texts), std::move(after));
  CO_TRY(checked);
  co_return std::move(response);
}

Task<HttpResponse> linked_feature(const Call& call, Feature feature, Timestamp version, EtagMember etag) {
  const std::string collection = call.collection_url(call.collection);
  JsonText links = JsonText::array({link("self", kGeoJson, collection + "/items/" + percent_encode(call.id)),
                                    link("collection", kJson, collection)});
  Bytes body = co_await geojson_of(call.env, feature);
  body.pop_back();
  append_etag_member(body, etag, version);
  body += R"(,"links":)" + std::move(links).text() + '}';
  co_return respond(200, kGeoJson, std::move(body));
}

Result<ReadFrom> read_from(const Call& call) {
  const std::string_view wish = call.header("varde-read").value_or("any");
  if (wish == "any") return ReadFrom::any;
  if (wish == "here") return ReadFrom::here;
  if (wish == "leader") return ReadFrom::leader;
  return Error{Errc::invalid, "Varde-Read must be any, here or leader"};
}

}  // namespace

Reply search_items(Call& call) {
  const Dataset dataset = CO_TRY(co_await dataset_of(call));
  Search search = CO_TRY(parse_search(call, dataset));
  search.from = CO_TRY(read_from(call));
  const bool wants_etags = CO_TRY(call.flag("etags", call.profile->habits().reads_no_headers));
  Presentation presentation = CO_TRY(Presentation::of(call, dataset, search.query));
  const EtagMember etags = presentation.etag_member(call, wants_etags);
  search.compact = call.wants_compact() && presentation.as_stored();
  search.compact_from_afar = !call.wants_binary() && presentation.as_stored() && call.profile->is_plain();
  Page page = CO_TRY(co_await call.profile->search(call, search));
  const bool at_once = presentation.as_stored() && call.profile->is_plain() &&
                       cost_to_write(page.rows.size()) < call.env.slice();
  if (!call.wants_binary() && !at_once) CO_TRY(co_await check_geometries(call.env, page));
  if (!presentation.as_stored()) CO_TRY(co_await presentation.apply(call.env, page));
  if (call.wants_binary()) co_return binary_page(call, std::move(page));
  co_return in_crs(call, CO_TRY(co_await feature_collection(call, dataset, std::move(page), etags, at_once)),
                   presentation.crs);
}

Reply count_items(Call& call) {
  const Dataset dataset = CO_TRY(co_await dataset_of(call));
  Search search = CO_TRY(parse_search(call, dataset));
  search.query.ids_only = true;
  search.query.fields.reset();
  // Of all that `near` says, only that a match has a geometry bears on their number.
  if (std::exchange(search.query.near, std::nullopt) && !search.query.bbox) search.query.bbox = kWholePlane;
  const Page page = CO_TRY(co_await call.profile->search(call, search));
  co_return respond(
      200, JsonText::object({{"count", page.count}, {"snapshot", page.snapshot}, {"receipt", page.receipt}}));
}

Reply get_item(Call& call) {
  const Dataset dataset = CO_TRY(co_await dataset_of(call));
  Search search = CO_TRY(parse_search(call, dataset));
  search.query.id = dataset.feature_id(call.id);
  Presentation presentation = CO_TRY(Presentation::of(call, dataset, search.query));
  // The receipt goes in a header, and a proxy takes a reply with over 4 KB of those for a failing node.
  constexpr size_t kMostFieldBytes = 768;
  if (encoded_size(search.query.fields) > kMostFieldBytes) search.query.fields.reset();
  Page page = CO_TRY(co_await call.profile->search(call, search));
  if (!call.wants_binary()) CO_TRY(co_await check_geometries(call.env, page));
  if (!presentation.as_stored()) CO_TRY(co_await presentation.apply(call.env, page));
  if (!call.profile->is_plain()) CO_TRY(co_await call.profile->show(call, dataset, page));

  HttpResponse response;
  if (page.count == 0) {
    response = problem(fail(Errc::not_found, "'{}' has no feature '{}'", call.collection, call.id));
  }
  for (const auto& [feature, version] : rows_of(page)) {
    if (call.wants_binary()) {
      response = binary_page(call, Page(page));
    } else {
      const EtagMember etag = presentation.etag_member(call, call.profile->habits().reads_no_headers);
      response = in_crs(call, co_await linked_feature(call, feature, version, etag), presentation.crs);
    }
    response.headers.emplace_back("ETag", format_etag(version));
    response = CO_TRY(heed_preconditions(call, std::move(response), version));
  }
  response.headers.emplace_back("Varde-Receipt", page.receipt);
  response.headers.emplace_back("Varde-Snapshot", format_timestamp(page.snapshot));
  co_return std::move(response);
}

}  // namespace varde::api
