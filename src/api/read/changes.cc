// The change feed.
#include "api/http/json_stream.h"
#include "api/http/preconditions.h"
#include "api/read/query.h"
#include "api/read/resume_token.h"
#include "api/read/ties.h"
#include "api/routes.h"
#include "map/feature/geojson.h"

namespace varde::api {
namespace {

constexpr uint32_t kDefaultLimit = 1000;
constexpr size_t kShortFilter = 100;

struct Followed {
  std::string name;
  Conversion conversion;  // From storage to the reply.
};

struct Request {
  Feed feed;
  std::map<CollectionId, Followed> collections;
};

Result<Request> parse_request(const Call& call) {
  const std::optional<Timestamp> since = TRY(time_in(call, "since"));
  std::string_view names = call.parameter("collections").value_or("");
  if (!call.parameter("since") || names.empty())
    return Error{Errc::invalid, "the feed needs the parameters collections and since"};
  Request request{{.since = since.value_or(kNever),
                   .until = TRY(time_in(call, "until")),
                   .net = TRY(call.flag("net", false)),
                   .limit = TRY(call.limit(kDefaultLimit)),
                   .cursor = std::string(call.parameter("cursor").value_or("")),
                   .from_now = !since}};
  std::map<uint32_t, size_t> queries;  // By the collection's CRS, which is all that they depend on.
  while (!names.empty()) {
    const std::string_view name = take_until(names, ',');
    const Dataset dataset = TRY(find_dataset(call, name));
    const Crs crs = TRY(dataset.crs(call.parameter("crs"), false));
    const Followed followed{std::string(name), TRY(Conversion::between(dataset.storage.as_stored(), crs))};
    if (!request.collections.emplace(dataset.id, followed).second) continue;
    Feed& feed = request.feed;
    const auto [first, is_first] = queries.emplace(dataset.storage.epsg, feed.queries.size());
    if (is_first) {
      feed.queries.push_back(TRY(parse_query(call, dataset)));
    } else if (const Query& query = feed.queries[first->second]; query.filter.size() > kShortFilter) {
      feed.alike[query.collection].push_back(dataset.id);
    } else {
      feed.queries.emplace_back(Query(query)).collection = dataset.id;
    }
  }
  return request;
}

JsonText message_in(const People& people) {
  return unless_empty(fmt::to_string(fmt::join(people.messages, "\n")));
}

JsonText approvers_in(const People& people) {
  return people.approvers.empty() ? JsonText() : JsonText::array_of(people.approvers, std::identity());
}

// Open-ended, for the feature to follow.
Bytes describe(const FeedEntry& change, const Followed& collection) {
  constexpr std::array<std::string_view, 4> kKinds{"put", "deleted", "left", "removed"};
  const bool is_put = change.kind == FeedEntry::Kind::put;
  std::vector<JsonText::Member> members{{"collection", collection.name},
                                        {"id", id_json(change.id, change.client_id)},
                                        {"change", kKinds.at(static_cast<size_t>(change.kind))},
                                        {"etag", is_put ? format_etag(change.version) : JsonText()}};
  if (change.ties) describe_ties(*change.ties, members);
  Bytes text = JsonText::object(members).text();
  text.pop_back();
  return is_put ? text + R"(,"feature":)" : text;
}

// Open-ended, for its changes to follow.
void begin_commit(FeedPage& page, Timestamp commit, Bytes& text) {
  const People& people = page.authors[commit];
  text += JsonText::object({{"commit", commit},
                            {"complete", commit <= page.up_to},
                            {"authors", JsonText::array_of(people.authors, std::identity())},
                            {"approvers", approvers_in(people)},
                            {"message", message_in(people)}})
              .text();
  text.pop_back();
  text += R"(,"changes":[)";
}

// One change of a page, with the beginning of its commit if it is the first.
void begin_change(FeedPage& page, const Request& request, size_t index, Bytes& text) {
  const FeedEntry& change = page.changes[index];
  if (index > 0 || page.continued) text += ',';
  if (index == 0 || page.changes[index - 1].commit != change.commit) begin_commit(page, change.commit, text);
  text += describe(change, request.collections.at(change.collection));
  if (!change.feature.empty()) append_geojson(text, Feature(change.feature));
}

void end_change(const FeedPage& page, size_t index, Bytes& text) {
  const FeedEntry& change = page.changes[index];
  text += '}';
  if (index + 1 == page.changes.size() || page.changes[index + 1].commit != change.commit) text += "]}";
}

}  // namespace

Reply list_changes(Call& call) {
  if (call.wants_binary()) co_return Error{Errc::invalid, "the feed has no binary encoding"};
  Request request = CO_TRY(co_await look_up(call, [&call] { return parse_request(call); }));
  FeedPage page = CO_TRY(co_await call.database.changes(call.session, request.feed));
  CO_TRY(time_in(call, "since"));  // It may have waited for an override.
  const size_t count = page.changes.size();
  LongTexts long_texts;
  Meter meter(call.env);
  for (size_t index = 0; index < count; ++index) {
    FeedEntry& change = page.changes[index];
    if (change.kind != FeedEntry::Kind::put) continue;
    co_await meter.pace();
    CO_TRY(check_geometry(Feature(change.feature)));
    const Conversion& conversion = request.collections.at(change.collection).conversion;
    if (!conversion.changes_nothing())
      change.feature = CO_TRY(co_await conversion.apply(call.env, Feature(change.feature)));
    if (!has_long_geojson(call.env, Feature(change.feature))) continue;
    long_texts[2 * index] = co_await geojson_of(call.env, Feature(change.feature));
    Bytes().swap(change.feature);
  }
  const JsonText next = page.next.empty() ? JsonText() : link("next", kJson, call.page_url(page.next));
  JsonText rest = JsonText::object({{"upTo", page.up_to},
                                    {"resume", resume_token(call.catalog, page.up_to)},
                                    {"links", JsonText::array({next})}});
  const size_t steps = std::max<size_t>(2 * count, page.continued ? 1 : 0);
  co_return respond_with_list(
      kJson, std::move(rest), "commits", steps,
      [page = std::move(page), request = std::move(request)](size_t step, Bytes& text) mutable {
        if (step == 0 && page.continued) {
          begin_commit(page, *page.continued, text);
          text += "]}";
        }
        if (page.changes.empty()) return;
        step % 2 == 0 ? begin_change(page, request, step / 2, text) : end_change(page, step / 2, text);
      },
      std::move(long_texts));
}

Reply get_commit(Call& call) {
  const std::optional<Timestamp> commit = parse_timestamp(call.id);
  if (!commit) co_return fail(Errc::invalid, "'{}' is not a commit's timestamp", call.id);
  const People people = CO_TRY(co_await call.database.authors_of(call.session, *commit));
  if (people.authors.empty() && people.messages.empty())
    co_return Error{Errc::not_found, "no author is on record for a commit at that time"};
  co_return respond(200, JsonText::object({{"commit", *commit},
                                           {"authors", JsonText::array_of(people.authors, std::identity())},
                                           {"approvers", approvers_in(people)},
                                           {"message", message_in(people)}}));
}

}  // namespace varde::api
