#include "coordinator/backup/tear_finder.h"

#include "coordinator/search/cells.h"
#include "shard/protocol/pins.h"

namespace varde {
namespace {

// Whether every shard must still have the versions of some moment of it. Shards clean up the others at
// different times.
bool may_be_read(const CatalogView& view, const Tear& tear) {
  const bool is_live = tear.space == kLiveMap;
  if (tear.until > (is_live ? view.horizon_of(tear.collection) : view.horizon)) return true;
  charge(10ns * view.pins.size());
  return std::ranges::any_of(std::views::values(view.pins), [&](const Pin& pin) {
    return tear.lasts_into(pin.at, pin.last()) &&
           pin.vouches_for(is_live ? std::optional(tear.collection) : std::nullopt) &&
           (!pin.area || pin.area->touches(tear.area) || pin.area->touches(box_of(tear.homes.begin)) ||
            !world_in_degrees().contains(tear.area));
  });
}

}  // namespace

Task<Status> TearFinder::step() {
  const Layer layer = left_.back().layer;
  const Status stepped = co_await compare_page(context_.deadline() + time_for_shards(context_, kEverywhere));
  limit_ = stepped ? std::min(2 * limit_, kLargestPage) : std::max(limit_ / 4, 1U);
  const bool is_gone = (stepped.is(Errc::not_found) && layer.space != kLiveMap) ||
                       (!stepped && context_.catalog.view().collection_with(layer.collection) == nullptr);
  if (!is_gone) co_return stepped;
  next_stretch();
  co_return Done{};
}

void TearFinder::next_stretch() {
  left_.pop_back();
  from_.reset();
}

Task<Status> TearFinder::compare_page(Instant deadline) {
  auto& [layer, keys] = left_.back();
  SharedRowsRequest request{keys.begin, layer, context_.clock.now(), {}, limit_, /*ended=*/true};
  if (from_) std::tie(request.from, request.from_version) = *from_;
  const SharedRowsRequest::Reply page = CO_TRY(co_await context_.router.call(request, deadline));
  if (from_ && page.keys != shard_) {
    from_.reset();
    co_return Done{};
  }
  const Differences found = CO_TRY(co_await compare(page, request.at, deadline));
  if (!found.of_live_rows.empty()) co_return co_await rewrite_(layer, found.of_live_rows, deadline);
  if (!found.tears.empty() && layer.kind == Layer::Kind::features) {
    CO_TRY(co_await context_.catalog.refresh(deadline));  // No shard has cleaned by a newer view.
    std::ranges::copy_if(found.tears, std::back_inserter(tears_),
                         [&](const Tear& tear) { return may_be_read(context_.catalog.view(), tear); });
    coarsen(tears_);
  }
  shard_ = page.keys;
  from_ = page.next ? std::optional(std::pair(*page.next, page.next_version)) : std::nullopt;
  if (!page.next) keys.begin = page.keys.end;
  if (keys.begin >= keys.end) next_stretch();
  co_return Done{};
}

Task<Result<TearFinder::Differences>> TearFinder::compare(const SharedRowsRequest::Reply& page, Timestamp at,
                                                          Instant deadline) {
  const Layer layer = left_.back().layer;
  CopiesRequest request{.layer = layer, .at = at};
  std::vector<GridBox> areas;
  for (const Row& row : page.rows) {
    const FeatureId id = row.feature().id();
    areas.push_back(page.keys.contains(id.home) ? row.feature().box() : box_of(id.home));
    request.wanted.emplace_back(id, areas.back(), row.version);
  }
  Differences found;
  for (const CopiesRequest::Reply& reply : CO_TRY(co_await sweep(context_, areas, request, deadline))) {
    co_await give_way(context_.env);
    const KeyRange keys{reply.begin, reply.end};
    for (size_t i = 0; i < page.rows.size(); ++i) {
      const Feature feature = page.rows[i].feature();
      const Key home = feature.id().home;
      const Timestamp begin = page.rows[i].version, end = page.ends[i];
      const CopiesRequest::Copy& copy = reply.copies[i];
      if (begin == end || (copy.version == begin && copy.end == end) || !must_agree(feature, page.keys, keys))
        continue;
      if (keys.contains(home) && copy.end == kForever) found.of_live_rows.emplace_back(page.rows[i], copy);
      found.tears.push_back({layer.space,
                             layer.collection,
                             feature.box().merged(copy.box.value_or(feature.box())),
                             {home, home + 1},
                             copy.version == begin ? std::min(end, copy.end) : begin,
                             std::min(std::max(end, copy.end), at)});
    }
  }
  const auto id_of = [](const Torn& one) { return one.row.feature().id(); };
  std::ranges::stable_sort(found.of_live_rows, {}, id_of);
  found.of_live_rows.erase(std::ranges::unique(found.of_live_rows, {}, id_of).begin(),
                           found.of_live_rows.end());
  co_return found;
}

}  // namespace varde
