// Edits up and changes down in one request, for copies that work offline.
// See docs/reference/sync-protocol.md.
#include "api/http/compression.h"
#include "api/read/query.h"
#include "api/read/resume_token.h"
#include "api/routes.h"
#include "api/sync/pull.h"
#include "base/hash.h"
#include "coordinator/context.h"

namespace varde::api {
namespace {

constexpr size_t kMostHeld = 2'000'000;  // One request must read them all.

constexpr const char* kOtherCluster = "this copy was taken from another cluster";

// A backup keeps it. The id alone would not do, since a restored cluster gives out later ids again.
std::string identity_of(const Collection& collection) {
  return format_hex(hash128(encode(collection.id) + encode(collection.request))[0]);
}

Error another_collection(std::string_view name) {
  return fail(Errc::deleted,
              "'{}' is not the collection that this copy was taken from: it has been made anew, or restored "
              "from before that one. Take a new copy, and carry any unsent edits over to it",
              name);
}

Result<OfflineCopy> parse_copy(Call& call) {
  OfflineCopy copy{.shapes = TRY(KnownShapes::parse(call.header("varde-shapes").value_or("")))};
  std::string_view names = call.parameter("collections").value_or(""),
                   have = call.parameter("have").value_or(""),
                   identities = call.header("varde-identities").value_or("");
  size_t held = 0;
  while (!names.empty()) {
    const std::string_view name = take_until(names, ',');
    if (std::ranges::count(copy.holdings, name, &Holding::name) > 0)
      return fail(Errc::invalid, "the collection '{}' is named twice", name);
    const Dataset dataset = TRY(find_synced_dataset(call, name));
    Holding& holding =
        copy.holdings.emplace_back(std::string(name), dataset, TRY(parse_query(call, dataset)));
    holding.identity = identity_of(call.catalog.view().collections.at(holding.name));
    std::string_view part = take_until(have, ',');
    const bool has_nothing = part.empty();
    const std::optional<uint32_t> count = parse_number<uint32_t>(take_until(part, ':'));
    const std::optional<Resumed> since = read_resume_token(call.catalog, part);
    if (since && !since->shares_origin) return Error{Errc::history_gone, kOtherCluster};
    if (const std::string_view meant = take_until(identities, ',');
        !meant.empty() && meant != holding.identity)
      return another_collection(name);
    if (has_nothing) continue;
    if (!count || !since) return Error{Errc::invalid, "each part of have is COUNT:RESUME, or empty"};
    if (!since->is_ours) copy.foreign = std::min(since->at, copy.foreign.value_or(kForever));
    if (dataset.succession && since->is_ours && since->at < dataset.succession->since)
      return another_collection(name);
    holding.since = since->at;
    held += holding.count = *count;
  }
  if (!have.empty()) return Error{Errc::invalid, "have has more parts than there are collections"};
  if (held > kMostHeld)
    return fail(Errc::too_large, "a copy may have {} features: take a smaller area", kMostHeld);
  return copy;
}

HttpResponse refuse_foreign_copy(const Call& call, const OfflineCopy& copy) {
  const std::optional<Restore>& restore = call.catalog.view().restore;
  if (!restore) return problem({Errc::history_gone, kOtherCluster});
  std::vector<Gap> gaps = restore->earlier;
  gaps.push_back({restore->at, kForever});
  std::ranges::sort(gaps, {}, &Gap::at);
  // The copy's commits may be later than its snapshot, so it is told of all that the cluster has since.
  auto gap = std::ranges::find_if(gaps.begin(), gaps.end() - 1,
                                  [&](const Gap& one) { return *copy.foreign < one.resumed; });
  const Timestamp restored_to = gap->at;
  std::vector<JsonText> kept, collections;
  for (; gap + 1 != gaps.end(); ++gap)
    kept.push_back(JsonText::object({{"from", gap->resumed}, {"to", (gap + 1)->at}}));
  collections.reserve(copy.holdings.size());
  for (const Holding& holding : copy.holdings) {
    collections.push_back(JsonText::object({{"id", holding.name},

                                            {"ids", holding.dataset.client_ids ? "client" : "server"},
                                            {"epsg", holding.dataset.storage.epsg}}));
  }
  return problem(410, "history-gone", "this cluster has been restored since the copy was taken",
                 {{"restoredTo", restored_to},
                  {"kept", kept},
                  {"restores", list_restores(call.catalog.view())},
                  {"resume", resume_token(call.catalog, std::min(*copy.foreign, restored_to))},
                  {"collections", collections}});
}

Reply exchange(Call& call) {
  if (CO_TRY(call.flag("preview", false))) {
    for (const std::string_view name : {"collections", "have", "bbox", "filter", "triedAfter", "withdraw"}) {
      if (call.parameter(name)) co_return fail(Errc::invalid, "a preview takes no {}", name);
    }
    co_return co_await preview_edits(call);
  }
  const Instant deadline = call.deadline();
  Result<OfflineCopy> parsed = co_await look_up(call, [&call] { return parse_copy(call); });
  if (parsed.is(Errc::deleted)) {  // The copy may be newer than this host's catalogue.
    CO_TRY(harmless(co_await call.catalog.refresh(deadline)));
    parsed = parse_copy(call);
  }
  std::optional<Error> obstacle;
  if (!parsed && call.request.method == "POST" && is_gone(call, parsed.error()))
    obstacle = std::exchange(parsed, OfflineCopy{}).error();
  OfflineCopy copy = CO_TRY(std::move(parsed));
  if (copy.foreign) co_return refuse_foreign_copy(call, copy);
  if (call.workspace != kLiveMap && !copy.holdings.empty())
    co_return Error{Errc::invalid, "a workspace takes edits, but gives no changes: leave out collections"};
  if (call.request.method != "POST") {
    if (copy.holdings.empty()) co_return Error{Errc::invalid, "a sync needs the parameter collections"};
    co_return co_await pull_changes(call, std::move(copy), {}, deadline);
  }
  // The commit must come after all that the client has seen. Its edits are no newer than its holdings.
  const bool tells_what_it_saw = call.session.seen != kNever;
  for (const Holding& holding : copy.holdings) {
    if (holding.since == kNever) continue;
    call.session.token = std::max(call.session.token.value_or(kNever), holding.since);
    if (!tells_what_it_saw && (call.session.seen == kNever || holding.since < call.session.seen))
      call.session.seen = holding.since;
  }
  Pushed pushed = CO_TRY(co_await push_edits(call, std::move(obstacle)));
  if (pushed.refusal) co_return *std::move(pushed.refusal);
  if (!copy.holdings.empty()) {
    Result<HttpResponse> both = co_await pull_changes(call, std::move(copy), pushed, deadline);
    if (both) co_return std::move(both);  // An error would say that nothing was written.
  }
  co_return respond(200, JsonText::object({{"commit", pushed.commit}, {"collections", JsonText::array({})}}));
}

}  // namespace

Reply sync_copy(Call& call) {
  HttpResponse response = CO_TRY(co_await exchange(call));
  if (accepts_gzip(call.header("accept-encoding").value_or(""))) compress(response);
  co_return std::move(response);
}

}  // namespace varde::api
