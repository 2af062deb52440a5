// A feature's history, and undoing a commit.
#include <fmt/chrono.h>

#include "api/collection/dataset.h"
#include "api/http/json_object.h"
#include "api/http/json_stream.h"
#include "api/names.h"
#include "api/read/dates.h"
#include "api/read/ties.h"
#include "api/routes.h"
#include "catalog/state/known_dates.h"
#include "coordinator/history/past.h"

namespace varde::api {
namespace {

constexpr uint32_t kDefaultLimit = 100;
constexpr size_t kCandidatesListed = 100;

// Gives the dates of one collection's commits.
class Calendar {
 public:
  Calendar(const Call& call, CollectionId id, bool is_dated) : catalog_(call.catalog), is_dated_(is_dated) {
    const Collection* collection = catalog_.view().collection_with(id);
    if (collection == nullptr || !collection->succession) return;
    foreign_ = {collection->undated_after, collection->undated_until};
    arrived_ = collection->succession->since;
  }

  // RFC 3339, rounded up, so that a search at that date shows the commit.
  [[nodiscard]] JsonText date_if_known(Timestamp at) const {
    const std::optional<Timestamp> date = known_date_of(catalog_.view().history, at);
    return date && is_dated_ && !is_foreign(at) ? JsonText(format_date(*date)) : JsonText();
  }
  // Or a later one. Clients take a history without this for a whole one.
  [[nodiscard]] std::string date_of_start(Timestamp since) const {
    return format_date(catalog_.view().history.date_of(is_foreign(since) ? arrived_ : since));
  }

 private:
  [[nodiscard]] bool is_foreign(Timestamp at) const { return foreign_.since < at && at <= foreign_.until; }

  const Catalog& catalog_;
  bool is_dated_;
  TimeSpan foreign_;
  Timestamp arrived_{};
};

// Open-ended, for the feature to follow.
Bytes describe(const Calendar& calendar, const PastVersion& version, const Ties& ties) {
  const std::set<std::string>& co_authors = version.credits.co_authors;
  std::vector<JsonText::Member> members{
      {"commit", version.commit},
      {"pick", version.pick ? JsonText(format_hex(*version.pick)) : JsonText()},
      {"time", calendar.date_if_known(version.commit)},
      {"author", unless_empty(version.author)},
      {"coAuthors", co_authors.empty() ? JsonText() : JsonText::array_of(co_authors, std::identity())},
      {"approver", unless_empty(version.approver)},
      {"message", unless_empty(version.credits.message)}};
  describe_ties(ties, members);
  Bytes text = JsonText::object(members).text();
  text.back() = ',';
  return text + (version.feature ? R"("feature":)" : R"("feature":null)");
}

JsonText describe(const Call& call, uint64_t commit, const CommitTrace& trace) {
  const auto name_of = [&](CollectionId id) {
    const Result<Collection> collection = find_collection(call, id);
    return collection ? JsonText(collection->name) : JsonText();
  };
  return JsonText::object(
      {{"id", format_hex(commit)},
       {"author", unless_empty(trace.author)},
       {"approver", unless_empty(trace.approver)},
       {"message", unless_empty(trace.credits.message)},
       {"changes", trace.changes},
       {"collections", JsonText::array_of(trace.collections, name_of)},
       {"example", !call.session.may_read(call.catalog.view(), trace.collection)
                       ? JsonText()
                       : JsonText::object({{"collection", name_of(trace.collection)},
                                           {"id", id_json(trace.id, trace.client_id)}})}});
}

Result<Revert> parse_revert(const Call& call) {
  const std::optional<Timestamp> at = parse_timestamp(call.id);
  if (!at) return fail(Errc::invalid, "'{}' is not a commit's timestamp", call.id);
  Revert revert{.at = *at, .name = "Revert of " + format_timestamp(*at)};
  if (const auto pick = call.parameter("pick")) {
    revert.pick = parse_hex(*pick);
    if (!revert.pick)
      return fail(Errc::invalid, "pick must come from a history or a 409, or be a workspace's id, not '{}'",
                  *pick);
  }
  if (const auto batch = call.parameter("batch")) {
    if (revert.pick) return Error{Errc::invalid, "a batch takes no pick"};
    revert.batch = TRY(parse_batch(*batch));
  }
  JsonParser parser;
  const JsonObject body = TRY(JsonObject::parse(parser, call.request.body, {"name"}));
  revert.name = TRY(body.find<std::string_view>("name")).value_or(revert.name);
  TRY(check_workspace_name(revert.name));
  if (const std::string key = TRY(call.retry_key_with_body()); !key.empty())
    revert.retry_key = (revert.batch != 0 ? "batch " + encode(revert.batch) : "revert ") +
                       encode(std::pair(revert.at, revert.pick)) + key;
  return revert;
}

Reply history_of_feature(Call& call, bool is_dated) {
  const Dataset dataset = CO_TRY(co_await dataset_of(call));
  const Calendar calendar(call, dataset.id, is_dated);
  // GIS clients do not escape slashes, so the path may be that of a feature such as museum/history.
  if (dataset.client_ids && !call.parameter("limit") && !call.parameter("cursor")) {
    const std::string id = std::exchange(call.id, call.id + "/history");
    HttpResponse feature = CO_TRY(co_await get_item(call));
    if (feature.status == 200) co_return std::move(feature);
    call.id = id;
  }
  if (call.wants_binary()) co_return Error{Errc::invalid, "a feature's history has no binary encoding"};
  const Crs crs = CO_TRY(dataset.crs(call.parameter("crs"), false));
  const Conversion conversion = CO_TRY(Conversion::between(dataset.storage.as_stored(), crs));
  const uint32_t limit = CO_TRY(call.limit(kDefaultLimit));
  const std::string cursor(call.parameter("cursor").value_or(""));
  HistoryPage page = CO_TRY(
      co_await call.database.history(call.session, dataset.id, dataset.feature_id(call.id), limit, cursor));
  if (page.versions.empty() && cursor.empty()) {
    co_return fail(Errc::not_found, "'{}' has had no feature '{}'{}", call.collection, call.id,
                   page.since == kNever
                       ? ""
                       : " since " + calendar.date_of_start(page.since) + ", and older history is not kept");
  }

  std::vector<std::pair<Bytes, Bytes>>
      entries;  // The start of each one's text, and its feature unless that is long.
  LongTexts long_texts;
  Meter meter(call.env);
  for (PastVersion& version : page.versions) {
    co_await meter.pace();
    charge(2us);
    Bytes start = describe(calendar, version, page.ties[version.commit]),
          feature = std::move(version.feature).value_or("");
    if (!feature.empty()) CO_TRY(check_geometry(Feature(feature)));
    if (!feature.empty() && !conversion.changes_nothing())
      feature = CO_TRY(co_await conversion.apply(call.env, Feature(feature)));
    if (!feature.empty() && has_long_geojson(call.env, Feature(feature))) {
      long_texts[2 * entries.size()] = co_await geojson_of(call.env, Feature(feature));
      Bytes().swap(feature);
    }
    entries.emplace_back(std::move(start), std::move(feature));
  }
  const JsonText next = page.next.empty() ? JsonText() : link("next", kJson, call.page_url(page.next));
  const bool bounded = page.since != kNever;
  JsonText rest =
      JsonText::object({{"since", bounded ? JsonText(page.since) : JsonText()},
                        {"sinceTime", bounded ? JsonText(calendar.date_of_start(page.since)) : JsonText()},
                        {"links", JsonText::array({next})}});
  const size_t steps = 2 * entries.size();
  auto write = [entries = std::move(entries)](size_t step, Bytes& text) {
    const auto& [start, feature] = entries[step / 2];
    if (step % 2 == 1) return text.push_back('}');
    if (step > 0) text += ',';
    text += start;
    if (!feature.empty()) append_geojson(text, Feature(feature));
  };
  HttpResponse response =
      respond_with_list(kJson, std::move(rest), "versions", steps, std::move(write), std::move(long_texts));
  response.headers.emplace_back("Content-Crs", '<' + name_in_reply(crs) + '>');
  co_return std::move(response);
}

}  // namespace

Reply get_history(Call& call) { return history_of_feature(call, /*is_dated=*/true); }
Reply get_undated_history(Call& call) { return history_of_feature(call, /*is_dated=*/false); }

Reply revert_commit(Call& call) {
  Revert revert = CO_TRY(parse_revert(call));
  const Reverted reverted = CO_TRY(co_await call.database.revert(call.session, std::move(revert)));
  if (reverted.workspace) co_return respond_with_new(call, *reverted.workspace);
  std::vector<JsonText> listed;
  for (const auto& [commit, trace] : reverted.candidates) {
    if (listed.size() < kCandidatesListed) listed.push_back(describe(call, commit, trace));
  }
  co_return problem(
      409, "ambiguous",
      "several commits may have that timestamp: repeat the request with pick= and one of these ids",
      {{"commits", listed}});
}

}  // namespace varde::api
