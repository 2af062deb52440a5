#include "api/collection/outage.h"

#include "base/env/meter.h"

namespace varde::api {
namespace {

Error may_lack_fields() {
  return {Errc::unavailable,
          "GDAL opened this layer while a shard had no majority, and may lack fields; open it again"};
}

}  // namespace

bool is_in_an_outage(const Call& call) {
  return call.opening && call.opening->is_for(Purpose::reading_in_an_outage) &&
         call.header("varde-session").value_or("").empty();
}

Task<Result<Traits>> traits_of(Call& call, CollectionId collection) {
  if (!is_in_an_outage(call))
    co_return co_await call.database.survey(call.session, call.workspace, collection);
  const auto given = call.recent_steps->given_to(*call.opening);
  if (!given) co_return may_lack_fields();
  if (!given->contains(collection)) {
    given->emplace(collection, CO_TRY(co_await call.database.survey(call.session, call.workspace, collection,
                                                                    /*with_remnants=*/true)));
  }
  co_return given->at(collection);
}

Task<Status> check_fields_were_given(Call& call, CollectionId collection, const Page& page) {
  if (!is_in_an_outage(call) || page.count == 0) co_return Done{};
  const Traits given = CO_TRY(co_await traits_of(call, collection));
  std::vector<Feature> features;
  for_each_row(page.rows, [&](Feature feature, Timestamp /*version*/) { features.push_back(feature); });
  bool fits = true;
  for (Meter meter(call.env); fits && !features.empty(); features.pop_back()) {
    co_await meter.pace();
    for_each_trait(features.back(), [&](BytesView key, uint8_t kind, uint32_t /*place*/) {
      charge(50ns);
      const auto field = given.fields.find(Bytes(key));
      fits &= field != given.fields.end() && (field->second.kinds & bits_of(kind)) != 0;
    });
  }
  if (fits) co_return Done{};
  co_return may_lack_fields();
}

}  // namespace varde::api
