// The profile of QGIS. A layer's requests have an opening. Those of a plugin that makes its own URLs have
// none.
#include "api/compat/choice.h"
#include "api/compat/escaped_ids.h"
#include "api/compat/gdal.h"
#include "api/compat/given_types.h"
#include "api/compat/last_links.h"
#include "api/compat/page_values.h"
#include "api/compat/qgis_digits.h"
#include "api/compat/qgis_fields.h"
#include "api/compat/qgis_filters.h"
#include "api/compat/qgis_saves.h"
#include "api/compat/qgis_schema.h"
#include "api/compat/qgis_values.h"
#include "api/routes.h"

namespace varde::api {
namespace {

constexpr Duration kCountPatience = 3s;

// QGIS takes the quote out of \" and misreads \\ before a quote, so this gives it both as \u escapes.
HttpResponse with_escapes(HttpResponse response) {
  // A part may end between a backslash and what it escapes.
  auto respell = [escaped = false](BytesView text, Bytes& out) mutable {
    for (const char c : text) {
      if (escaped && (c == '"' || c == '\\')) {
        out += c == '"' ? "u0022" : "u005c";
      } else {
        out += c;
      }
      escaped = !escaped && c == '\\';
    }
  };
  respell(std::exchange(response.body, {}), response.body);
  if (!response.more) return response;
  response.more = [respell, more = std::move(response.more)](Bytes& part) mutable {
    Bytes text;
    const bool goes_on = more(text);
    respell(text, part);
    return goes_on;
  };
  return response;
}

// GDAL within QGIS comes here too, by way of the landing page.
Reply get_openapi_for_qgis(Call& call) {
  return call.opening ? get_openapi_for_gdal(call) : get_openapi(call);
}

class Qgis final : public Profile {
 public:
  [[nodiscard]] Habits habits() const override {
    Habits habits = gdal_profile().habits();  // That reads its pages.
    habits.names_fields = true;
    return habits;
  }

  [[nodiscard]] const std::vector<Route>& routes() const override {
    static const std::vector<Route> table = [] {
      std::vector<Route> own = routes_with({{get_collection, get_collection_for_qgis},
                                            {get_conformance, get_conformance_for_qgis},
                                            {get_openapi, get_openapi_for_qgis},
                                            {get_queryables, get_queryables_for_qgis},
                                            {get_schema, get_schema_for_qgis}});
      own.push_back({"GET", kRepeatPath, Route::Root::both, take_word_of_repeat});
      own.back().decides_a_save = true;
      own.push_back({"GET",
                     kDigitsPath,
                     Route::Root::both,
                     take_word_on_digits,
                     Route::Retry::reads,
                     "",
                     {"numbers", "text"}});
      own.back().decides_a_save = true;
      return own;
    }();
    return table;
  }

  // It makes its URLs from the landing page's links.
  Task<Status> prepare(Call& call, const Route& route) const override {
    if (call.opening || (route.handler != get_landing_page && route.handler != get_workspace))
      co_return Done{};
    co_return co_await begin_opening(call, kQgisRoot, Purpose::editing);
  }

  Task<> conclude(Call& /*call*/, Result<HttpResponse>& response) const override {
    if (response && find_header(response->headers, "Content-Type") == kGeoJson)
      response = with_escapes(*std::move(response));
    co_return;
  }

  // It garbles what is not ASCII when it makes URLs.
  [[nodiscard]] std::string listed_id(const std::string& collection) const override {
    const bool is_ascii = std::ranges::all_of(collection, [](uint8_t c) { return c < 0x80; });
    return is_ascii ? collection : percent_encode(collection);
  }

  [[nodiscard]] Result<Crs> crs(const Call& /*call*/, const Dataset& dataset,
                                std::optional<std::string_view> named, bool binary) const override {
    // Both axes of these run along meridians. Varde and GDAL put the easting first, and QGIS the northing.
    constexpr std::array<uint32_t, 3> kPolar{5482, 32661, 32761};
    Crs crs = TRY(dataset.crs(named, binary));
    if (std::ranges::count(kPolar, crs.epsg) > 0 && named && named->find(":xy") == std::string_view::npos)
      crs.north_first = true;
    return crs;
  }

  [[nodiscard]] std::string crs_name(const Call& call, Crs crs) const override {
    return call.opening ? crs.uri() : name_in_reply(crs);
  }

  // It takes an empty page for the end, and would show a part of the answer as all of it.
  Task<Result<Page>> search(Call& call, const Search& asked) const override {
    Search search = CO_TRY(follow_last_links(asked));
    CO_TRY(mend_filter_from_qgis(call, search.query));
    CO_TRY(co_await add_field_parameters(call, search.query));
    Page page = CO_TRY(co_await first_rows(call, call.session, search));
    // A save is taken to have seen every commit up to the opening, whose node's clock may be ahead of this
    // one.
    if (!call.opening || page.snapshot >= call.opening->at || call.workspace != kLiveMap ||
        !search.cursor.empty())
      co_return std::move(page);
    call.session.token = call.opening->at;
    co_return co_await first_rows(call, call.session, std::move(search));
  }

  // It asks for a layer's count by a page of one, each time, and its window waits. Without a number it would
  // count up to 1,000 by itself, and after a refusal it says that the count is unknown.
  Task<Result<std::optional<uint64_t>>> number_matched(Call& call, const Dataset& dataset) const override {
    if (!call.opening || call.parameters.size() != 1 || call.parameter("limit") != "1" ||
        call.header("cache-control") || call.header("pragma"))
      co_return std::optional<uint64_t>();
    const Error too_slow{Errc::too_large, "counting takes too long for QGIS to wait; use `varde count`"};
    const std::string step = fmt::format("{} {} was not counted", call.opening->token, dataset.id);
    if (call.recent_steps->find(step)) co_return too_slow;
    Search all{.workspace = call.workspace, .query = {.collection = dataset.id}, .track = false};
    all.query.ids_only = true;
    const Result<Page> counted =
        co_await within(call.env, kCountPatience, first_rows(call, call.session, all), too_slow);
    if (counted.is(too_slow.code)) call.recent_steps->record(step, too_slow);
    if (!counted) co_return counted.error();
    co_return std::optional<uint64_t>(counted->count);
  }

  Task<Status> show(Call& call, const Dataset& dataset, Page& page) const override {
    co_await escape_ids(call.env, dataset, page);
    if (!call.opening) co_return Done{};
    if (call.id.empty()) {
      CO_TRY(co_await check_given_types_at_the_end(call, dataset.id, page));
      co_await spell_for_qgis(call, page);
    } else if (page.count > 0) {
      if (!call.is_stranger) co_await InsertTries(call).note_arrival(dataset.feature_id(call.id));
      co_await rewrite_rows(call.env, page, [](Feature feature) { return without_properties(feature); });
    }
    if (is_sample_for_qgis(call)) {
      append_row(page.rows, Feature(CO_TRY(co_await exemplar_for_qgis(call))), kNever);
      ++page.count;
    }
    co_return Done{};
  }

  std::unique_ptr<Save> save(Call& call) const override { return std::make_unique<QgisSave>(call); }
};

}  // namespace

const Profile& qgis_profile() {
  static const Qgis profile;
  return profile;
}

}  // namespace varde::api
