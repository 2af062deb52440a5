#include "api/compat/gdal.h"

#include "api/collection/outage.h"
#include "api/collection/schema.h"
#include "api/compat/choice.h"
#include "api/compat/gdal_filters.h"
#include "api/compat/gdal_pages.h"
#include "api/compat/gdal_sample.h"
#include "api/compat/given_types.h"
#include "api/compat/last_links.h"
#include "api/routes.h"
#include "api/service/service.h"
#include "coordinator/workspace/keys.h"

namespace varde::api {
namespace {

// It has a name from 3.7, which is also the first to ask for a CRS.
bool is_recent(const Call& call) {
  constexpr uint32_t kFirstQgisWithRecentGdal = 34400;
  return name_of_client(call).starts_with("GDAL/") || release_of_qgis(call) >= kFirstQgisWithRecentGdal;
}

Reply get_queryables_for_gdal(Call& call) {
  co_return schema_document(call, "/queryables", JsonText::object({}));
}

// GDAL finds a layer's fields in these two steps. If either fails, it goes on without those fields and
// reports success. So each is recorded, and features follow only on both.
constexpr std::string_view kSchema = "schema", kSample = "first page";

std::string name_of_step(const Call& call, std::string_view step) {
  return fmt::format("{} {} gave its {}", call.opening->token, call.collection, step);
}

// Empty if the request is neither.
std::string_view step_of(const Call& call) {
  if (!call.opening || call.collection.empty() || !call.id.empty()) return {};
  std::string_view query = call.request.target;
  const std::string_view path = take_until(query, '?');
  if (path.ends_with("/schema"))
    return call.parameter("profile") || !name_of_client(call).empty() ? kSchema : "";
  return path.ends_with("/items") && call.parameters.size() == 1 && call.parameter("limit") ? kSample : "";
}

// A guest pays for both steps' notes with the schema's. If only that were stored, another node would take the
// first page for the sample.
Task<bool> may_note_step(Call& call, std::string_view step, bool is_repeated) {
  constexpr size_t kBytesOfASecondNote = 128;
  if (step == kSchema || !call.is_stranger) co_return may_store_note(call, kBytesOfASecondNote);
  if (is_repeated) co_return false;
  const Result<bool> is_paid = co_await call.database.keys().is_noted(
      name_of_step(call, kSchema), call.opening->home(), call.env.now() + kRefreshPatience);
  co_return is_paid ? *is_paid : may_store_note(call);
}

// The host's own record serves a reader that keeps its connection, also while nothing can be written.
// An opening in an outage holds only at its own host, and the shard of its notes may be the one that is away.
Task<> record_step(Call& call, std::string_view step, Status end) {
  constexpr size_t kLongestText = 1024;
  if (call.collection.size() > kLongestText) co_return;
  if (!end && end.error().detail.size() > kLongestText) end = Error{end.error().code, "it was refused"};
  if (end && call.session.gone && call.session.gone()) end = Error{Errc::unavailable, "its connection ended"};
  const bool is_repeated = call.recent_steps->find(name_of_step(call, step)).has_value();
  call.recent_steps->record(name_of_step(call, step), end);
  if (!end || is_in_an_outage(call)) co_return;
  if (!co_await may_note_step(call, step, is_repeated)) co_return;
  const Instant deadline = call.env.now() + kCatalogPatience;
  if (step == kSample) {
    if (!co_await note_id_field(call, deadline)) co_return;
  }
  std::ignore = co_await call.database.keys().note(name_of_step(call, step), call.opening->home(), deadline);
}

// Nothing if no node is known to have answered it.
Task<Result<std::optional<Status>>> end_of_step(Call& call, std::string_view step) {
  std::string name = name_of_step(call, step);
  std::optional<Status> end = call.recent_steps->find(name);
  if (!end && !is_in_an_outage(call) &&
      CO_TRY(co_await call.database.keys().is_noted(name, call.opening->home(), call.deadline())))
    call.recent_steps->record(std::move(name), end.emplace(Done{}));
  co_return end;
}

Task<Status> check_step(Call& call, std::string_view step) {
  std::optional<Status> end = CO_TRY(co_await end_of_step(call, step));
  // Without the root in its URLs, an older node may have served the step, or the client may not be GDAL.
  if (!end && !call.profile_root.empty() && step != step_of(call))
    end = Error{Errc::invalid, "no node is known to have sent it"};
  if (!end || *end) co_return Done{};
  co_return fail(end->error().code,
                 "GDAL did not get this layer's {}, and so lacks fields; open it again: {}", step,
                 end->error().detail);
}

class Gdal final : public Profile {
 public:
  // It sorts a page whose features begin late, and QGIS would then pair them with each other's ids.
  [[nodiscard]] Habits habits() const override { return {.needs_features_first = true}; }

  [[nodiscard]] const std::vector<Route>& routes() const override {
    static const std::vector<Route> table =
        routes_with({{get_openapi, get_openapi_for_gdal}, {get_queryables, get_queryables_for_gdal}});
    return table;
  }

  Task<Status> prepare(Call& call, const Route& route) const override {
    if (route.method != "GET" && (call.opening || !call.profile_root.empty()))
      co_return Error{Errc::forbidden,
                      "these URLs respell values for GDAL, so they only read; write at the plain ones"};
    CO_TRY(translate_filter_from_gdal(call));
    // It takes a collection's links.
    if (!call.opening && (route.handler == list_collections || route.handler == get_collection)) {
      const bool outage = co_await call.database.has_stranded_shards();
      co_return co_await begin_opening(call, name_of_client(call).empty() ? call.profile_root : kGdalRoot,
                                       outage ? Purpose::reading_in_an_outage : Purpose::reading);
    }
    if (!call.opening || (route.handler != search_items && route.handler != get_item) ||
        call.parameter("cursor"))
      co_return Done{};
    CO_TRY(co_await check_step(call, kSchema));
    co_return co_await check_step(call, kSample);
  }

  Task<> conclude(Call& call, Result<HttpResponse>& response) const override {
    if (const std::string_view step = step_of(call); !step.empty())
      co_await record_step(call, step, response ? Status(Done{}) : response.error());
  }

  // It names no CRS when it reads a feature by id, and takes the reply to be in its layer's. So it is offered
  // only one, and gets that.
  [[nodiscard]] std::vector<Crs> offered_crs(const Call& call, const Dataset& dataset) const override {
    return call.opening && is_recent(call) ? std::vector{dataset.storage} : dataset.offered_crs();
  }

  [[nodiscard]] Result<Crs> crs(const Call& call, const Dataset& dataset,
                                std::optional<std::string_view> named, bool binary) const override {
    if (!call.opening || named || call.id.empty() || dataset.storage == Crs{} || name_of_client(call).empty())
      return dataset.crs(named, binary);
    if (is_recent(call)) return dataset.storage;
    return Error{Errc::invalid, "GDAL does not say which CRS it expects here; keep its default User-Agent"};
  }

  // It takes an empty page for the end, and would show a part of the answer as all of it.
  Task<Result<Page>> search(Call& call, const Search& search) const override {
    if (call.parameter("datetime"))
      co_return Error{Errc::invalid,
                      "GDAL does not say which field a date is for; test the field with -where"};
    Search plain = CO_TRY(follow_last_links(search));
    co_return co_await first_rows(call, call.session, std::move(plain));
  }

  Task<Status> show(Call& call, const Dataset& dataset, Page& page) const override {
    CO_TRY(check_follows_no_sample(call));
    CO_TRY(co_await check_fields_were_given(call, dataset.id, page));
    if (release_of_qgis(call) == 0) {
      CO_TRY(co_await check_given_types(call, dataset.id, page));
    } else {
      CO_TRY(co_await check_given_types_at_the_end(call, dataset.id, page));
    }
    // Under the root only a reader with the schema has got a cursor, though this node may have no note of it.
    bool has_schema = call.opening && !call.profile_root.empty() && call.parameter("cursor");
    if (call.opening && !has_schema) has_schema = CO_TRY(co_await end_of_step(call, kSchema)).has_value();
    // A client without a name shows that it is GDAL by fetching the schema that only GDAL reads.
    if (!has_schema && call.profile_root.empty() && name_of_client(call).empty()) co_return Done{};
    if (is_sample_for_gdal(call)) CO_TRY(co_await widen_sample_for_gdal(call, dataset.id, page));
    if (!call.opening && !call.id.empty()) co_return Done{};
    CO_TRY(co_await spell_for_gdal(call, dataset, page));
    if (!has_schema) co_return Done{};
    // Before 3.7 it asks for its first page just as for its sample.
    const std::optional<Status> sample = CO_TRY(co_await end_of_step(call, kSample));
    if (step_of(call) != kSample || sample) {
      if (!sample || !*sample) CO_TRY(co_await work_out_id_field(call, dataset.id));
      CO_TRY(co_await keep_ids_out_of_numbers(call, page));
      co_return co_await keep_text_for_gdal(call, page);
    }
    co_return co_await finish_sample_for_gdal(call, dataset.id, page);
  }
};

}  // namespace

Reply get_openapi_for_gdal(Call& call) {
  const Bytes items = fmt::format(R"({{"get":{{"parameters":[{{"$ref":"#/components/parameters/limit"}},)"
                                  R"({{"name":"filter-lang","in":"query","schema":{{"enum":["{}"]}}}}]}}}})",
                                  kLanguageForGdal);
  co_return openapi_document(call,
                             JsonText::object({{"/collections/{collectionId}/items", JsonText::raw(items)}}));
}

const Profile& gdal_profile() {
  static const Gdal profile;
  return profile;
}

}  // namespace varde::api
