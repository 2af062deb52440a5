#include "api/compat/qgis_pieces.h"

#include "base/env/meter.h"
#include "coordinator/rights.h"
#include "map/geo/geos.h"

namespace varde::api {
namespace {

using geos::Geos;
using Shape = geos::Owned<GEOSGeometry>;

Shape grown(const Shape& shape, double distance) {
  return Shape(shape ? GEOSBuffer_r(Geos::handle(), shape.get(), distance, 1) : nullptr);
}

// A cut lies on an edge only as nearly as doubles allow, hence the slack.
Shape beyond(const Shape& shape, const Shape& other, double slack) {
  const Shape around = grown(other, slack);
  return Shape(around ? GEOSDifference_r(Geos::handle(), shape.get(), around.get()) : nullptr);
}

// None if `result` is more than a part of `old`. Nor if GEOS fails, as it would have in QGIS's split.
std::vector<Geometry> pieces_cut_off(Feature old, Feature result, double slack) {
  const Shape whole(geos::build(old.geometry())), kept(geos::build(result.geometry()));
  const Shape added = beyond(kept, whole, slack);
  const bool is_a_part = added && GEOSisEmpty_r(Geos::handle(), added.get()) == 1;
  const Shape lost = is_a_part ? grown(beyond(whole, kept, slack), 2 * slack) : nullptr;
  spend({});
  std::vector<Geometry> pieces;
  if (lost && GEOSisEmpty_r(Geos::handle(), lost.get()) == 0) geos::append_primitives(lost.get(), pieces);
  return pieces;
}

}  // namespace

Task<Status> check_pieces_can_be_added(Call& call, const Dataset& dataset, Feature old, Feature result) {
  if (!call.session.rights || has_role(call.session, Account::Role::editor, call.collection) ||
      !old.has_geometry() || !result.has_geometry())
    co_return Done{};
  const double slack = dataset.storage.geographic ? 1e-9 : 1e-4;
  auto cut = [old = Bytes(old.bytes()), result = Bytes(result.bytes()), slack] {
    return pieces_cut_off(Feature(old), Feature(result), slack);
  };
  const Duration cost = 10 * cost_to_convert(old.bytes().size() + result.bytes().size());
  const std::vector<Geometry> pieces = co_await run_whole(call.env, cost, std::move(cut));
  Meter meter(call.env);
  for (const Geometry& piece : pieces) {
    co_await meter.pace();
    const Bytes added = with_id(Feature(CO_TRY(make_feature(piece, "null"))), old.id(), old.client_id());
    const Status allowed =
        co_await check_write(call.env, call.catalog, call.session, dataset.id, std::nullopt, Feature(added));
    if (!allowed.is(Errc::forbidden)) {
      CO_TRY(allowed);
      continue;
    }
    co_return fail(Errc::forbidden,
                   "this cuts a piece off '{}' outside the area of {}, who could not save it: leave that to "
                   "an editor whose area has the piece",
                   call.id, call.session.user);
  }
  co_return Done{};
}

}  // namespace varde::api
