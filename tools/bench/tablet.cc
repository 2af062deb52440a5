#include "bench/tablet.h"

#include <fmt/compile.h>
#include <fmt/format.h>

#include <charconv>
#include <random>

#include "api/read/binary.h"
#include "bench/registry.h"
#include "map/feature/geojson.h"
#include "map/feature/json.h"

namespace varde::bench {
namespace {

using What = Change::What;

template <class Integer>
Integer integer_of(std::string_view text, int base = 10) {
  Integer value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value, base);
  return value;
}

void add_row(Answer& answer, FeatureId id, BytesView properties, FunctionRef<Geometry()> geometry,
             Search::Detail detail) {
  const std::optional<Found> found = found_in_properties(properties);
  if (!found) return;
  Row row{id, *found};
  if (detail == Search::Detail::digests) row.found.digest = digest_of(geometry(), properties);
  answer.rows.push_back(row);
}

// Each adds a page to the answer, and returns the cursor of the next.
Result<std::string> add_binary_page(Answer& answer, BytesView body, Search::Detail detail) {
  const binary::Page page = TRY(binary::read_page(body));
  answer.snapshot = page.header.snapshot;
  if (detail != Search::Detail::count) answer.receipt = page.header.receipt;
  TRY(page.for_each_row([&](const CompactRow& row) -> Status {
    ++answer.count;
    const Bytes feature = detail == Search::Detail::digests ? TRY(row.feature()) : Bytes();
    if (detail != Search::Detail::count)
      add_row(answer, row.id, row.properties, [&] { return Feature(feature).geometry(); }, detail);
    return Done{};
  }));
  return std::string(page.header.next);
}

Result<std::string> add_geojson_page(Answer& answer, BytesView body, Search::Detail detail) {
  answer.snapshot = timestamp_member(body, "snapshot");
  answer.count += integer_of<uint32_t>(plain_member(body, "numberReturned"));
  if (detail != Search::Detail::count) {
    answer.receipt = plain_member(body, "receipt");
    thread_local simdjson::dom::parser parser;
    simdjson::dom::array features;
    if (TRY(parse_json(parser, body))["features"].get(features) != simdjson::SUCCESS) {
      return fail(Errc::invalid, "a page has no features");
    }
    for (const simdjson::dom::element json : features) {
      const Bytes encoded = TRY(parse_feature(json));
      const std::optional<FeatureId> id = parse_id(name_of_client_id(Feature(encoded).client_id()));
      add_row(
          answer, id.value_or(FeatureId{}), Feature(encoded).properties(),
          [&] { return Feature(encoded).geometry(); }, detail);
    }
  }
  return next_cursor(body.substr(0, body.find(R"("features":)")));
}

Bytes feature_for(const Map& map, const Change& change) {
  if (change.what == What::insert) return map.feature(change.number, {.shape = change.stamp});
  if (change.what == What::reshape) return *make_feature(map.geometry(change.number, change.stamp), "null");
  return {};
}

Bytes patch_for(const Change& change) {
  if (change.what != What::reshape && change.what != What::resurvey) return {};
  return fmt::format(R"({{"{}":{}}})", change.what == What::reshape ? "shape" : "survey", change.stamp);
}

}  // namespace

Tablet::Tablet(boost::asio::io_context& io, const Map& map, const ClientOptions& cluster, bool geojson)
    : map_(map), client_(io, cluster), geojson_(geojson), crowd_(cluster.crowd) {}

void Tablet::sign(HttpRequest& request) {
  if (!crowd_ || request.target.starts_with("/workspaces/")) return;
  thread_local Random random(std::random_device{}());
  request.headers.emplace_back("authorization", "Bearer " + (*crowd_)[random.below(crowd_->size())]);
}

Async<Result<Answer>> Tablet::search(Search search) {
  const Box& box = search.box;
  Answer answer;
  std::string cursor;
  do {
    HttpRequest request{
        "GET",
        fmt::format(FMT_COMPILE("{}/collections/{}/items?bbox={},{},{},{}&limit=10000{}"), search.service,
                    kCollection, box.min_x, box.min_y, box.max_x, box.max_y, search.parameters)};
    if (!cursor.empty()) request.target += "&cursor=" + cursor;
    if (!geojson_) request.headers.emplace_back("accept", binary::kCompactMediaType);
    sign(request);
    const Result<Bytes> body = co_await client_.fetch(
        std::move(request), {.near = centre_key(box), .token = search.token, .answerer = search.answerer});
    if (!body) co_return body.error();
    answer.bytes += body->size();
    cursor = CO_TRY((geojson_ ? add_geojson_page : add_binary_page)(answer, *body, search.detail));
  } while (!cursor.empty() && std::chrono::steady_clock::now() < search.until);
  co_return answer;
}

Async<Result<Timestamp>> Tablet::commit(std::string_view service, std::string receipt,
                                        const std::vector<Write>& writes, std::string* token) {
  const std::string media_type(geojson_ ? "application/json" : binary::kMediaType);
  HttpRequest request{
      "POST",
      fmt::format("{}/transactions", service),
      {{"content-type", media_type}, {"accept", media_type}, {"idempotency-key", client_.new_retry_key()}},
      geojson_ ? json_transaction(receipt, writes) : binary_transaction(receipt, writes)};
  sign(request);
  const Key near = centre_key(map_.block(map_.block_of(writes.front().change.number)).box());
  const Result<Bytes> body = co_await client_.fetch(std::move(request), {.near = near, .token = token});
  if (!body) co_return body.error();
  if (geojson_) co_return timestamp_member(*body, "commit");
  co_return CO_TRY(binary::read<binary::Committed>(*body)).commit;
}

Bytes Tablet::binary_transaction(BytesView receipt, const std::vector<Write>& writes) const {
  using Op = binary::Write::Op;
  binary::Transaction transaction;
  if (!receipt.empty()) transaction.reads.push_back(receipt);
  std::vector<std::pair<Bytes, Bytes>> contents;
  contents.reserve(writes.size());
  for (const auto& [change, id] : writes) {
    const auto& [feature, patch] = contents.emplace_back(feature_for(map_, change), patch_for(change));
    if (change.what == What::insert) {
      transaction.writes.push_back({Op::insert, kCollection, {}, feature});
    } else {
      transaction.writes.push_back(
          {change.what == What::erase ? Op::erase : Op::update, kCollection, id, feature, patch});
    }
  }
  return binary::write(transaction);
}

Bytes Tablet::json_transaction(BytesView receipt, const std::vector<Write>& writes) const {
  std::vector<Bytes> texts;
  for (const auto& [change, id] : writes) {
    const Bytes feature = feature_for(map_, change);
    const Bytes geometry(feature.empty() ? "" : json::find(to_geojson(Feature(feature)), R"("geometry")"));
    Bytes members;
    if (change.what == What::insert) {
      members = fmt::format(R"("op":"insert","feature":{{"type":"Feature","geometry":{},"properties":{}}})",
                            geometry, Feature(feature).properties());
    } else if (change.what == What::erase) {
      members = fmt::format(R"("op":"delete","id":"{}")", format_id(id));
    } else {
      members = fmt::format(R"("op":"update","id":"{}","patch":{{{}"properties":{}}})", format_id(id),
                            geometry.empty() ? "" : R"("geometry":)" + geometry + ",", patch_for(change));
    }
    texts.push_back(fmt::format(R"({{"collection":"{}",{}}})", kCollection, members));
  }
  return fmt::format(R"({{"reads":[{}],"writes":[{}]}})", receipt.empty() ? "" : json::quote(receipt),
                     fmt::join(texts, ","));
}

std::optional<Found> found_in_properties(BytesView properties) {
  Found found;
  json::Members members(properties);
  while (const auto member = members.next()) {
    if (member->key == R"("planted")") return std::nullopt;
    if (member->key == R"("n")") found.number = integer_of<uint64_t>(member->value);
    if (member->key == R"("shape")") found.revision.shape = integer_of<uint32_t>(member->value);
    if (member->key == R"("survey")") found.revision.survey = integer_of<uint32_t>(member->value);
  }
  return found;
}

Result<Answer> parse_geojson_page(BytesView body) {
  Answer answer;
  TRY(add_geojson_page(answer, body, Search::Detail::digests));
  return answer;
}

Sample sample_of(const Box& box, const Answer& answer, std::optional<Timestamp> commit) {
  Sample sample{box, answer.snapshot, commit};
  for (const Row& row : answer.rows) sample.features.push_back(row.found);
  return sample;
}

Key centre_key(const Box& box) {
  return key_of({to_grid((box.min_x + box.max_x) / 2), to_grid((box.min_y + box.max_y) / 2)});
}

std::string_view plain_member(BytesView json, std::string_view name) {
  const std::string key = fmt::format(R"("{}":)", name);
  const auto* found = static_cast<const char*>(memmem(json.data(), json.size(), key.data(), key.size()));
  if (found == nullptr) return {};
  BytesView value = json.substr(found - json.data() + key.size());
  if (value.starts_with('"')) value.remove_prefix(1);
  return value.substr(0, value.find_first_of("\",}"));
}

std::string next_cursor(BytesView json) {
  const size_t next = json.rfind(R"("rel":"next")");
  if (next == BytesView::npos) return {};
  constexpr std::string_view kCursor = "cursor=";
  const BytesView link = json.substr(json.rfind('{', next));
  const BytesView cursor = link.substr(link.find(kCursor) + kCursor.size());
  return std::string(cursor.substr(0, cursor.find_first_of("&\"")));
}

Timestamp timestamp_member(BytesView json, std::string_view name) {
  return Timestamp{integer_of<uint64_t>(plain_member(json, name), 16)};
}

}  // namespace varde::bench
