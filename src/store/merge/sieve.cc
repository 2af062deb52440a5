#include "store/merge/sieve.h"

namespace varde {
namespace {

bool has_versions(const Layer& layer) {
  return layer.space == kLiveMap &&
         (layer.kind == Layer::Kind::features || layer.kind == Layer::Kind::stamps);
}

}  // namespace

Timestamp LongRetention::horizon_of(const Layer& layer) const {
  if (layer.kind == Layer::Kind::landings) return oldest;
  const auto found = has_versions(layer) ? horizons.find(layer.collection) : horizons.end();
  return found == horizons.end() ? kForever : found->second;
}

bool LongRetention::keeps(const Layer& layer, Timestamp begin, Timestamp end) const {
  return end > horizon_of(layer) || (has_versions(layer) && (std::ranges::binary_search(landings, begin) ||
                                                             std::ranges::binary_search(landings, end)));
}

}  // namespace varde

namespace varde::storage {

Sieve::Sieve(Retention retention) : retention_(std::move(retention)) {
  if (!std::ranges::is_sorted(retention_.pins, {}, &Retention::Pin::at))
    std::ranges::sort(retention_.pins, {}, &Retention::Pin::at);
  std::ranges::copy_if(retention_.pins, std::back_inserter(spans_),
                       [](const Retention::Pin& pin) { return pin.until > pin.at; });
}

bool Sieve::any_span(Timestamp begin, Timestamp end, FunctionRef<bool(const Retention::Pin&)> test) const {
  return std::ranges::any_of(
      spans_, [&](const Retention::Pin& pin) { return begin <= pin.until && pin.at < end && test(pin); });
}

Sieve::Pins Sieve::pins_within(Timestamp begin, Timestamp end) const {
  const Pins pins = retention_.pins;
  return {std::ranges::lower_bound(pins, begin, {}, &Retention::Pin::at),
          std::ranges::lower_bound(pins, end, {}, &Retention::Pin::at)};
}

bool Sieve::keeps(const Layer& layer, const Outline& version) const {
  if (version.kind == Layer::Kind::retries && version.begin < retention_.retries_horizon) return false;
  if (version.end > retention_.horizon || version.end == kForever) return true;
  if (retention_.longer.keeps(layer, version.begin, version.end)) return true;
  const GridBox home = box_of(version.home);
  const auto is_near = [&](const Retention::Pin& pin) {
    return pin.area.touches(version.box) || pin.area.touches(home);
  };
  return std::ranges::any_of(pins_within(version.begin, version.end), is_near) ||
         any_span(version.begin, version.end, is_near);
}

bool Sieve::drops_all(const Part& part) const {
  const RunSummary& run = part.run->summary();
  if (part.run->has_only_retries() && run.bounds.last_begin < retention_.retries_horizon) return true;
  const LongRetention& longer = retention_.longer;
  if (!run.history || run.bounds.last_end > retention_.horizon ||
      !pins_within(run.bounds.first_begin, run.bounds.last_end).empty() ||
      any_span(run.bounds.first_begin, run.bounds.last_end,
               [](const Retention::Pin& /*pin*/) { return true; }))
    return false;
  const auto landed_within = [&](Timestamp first, Timestamp last) {
    return std::ranges::lower_bound(longer.landings, first) !=
           std::ranges::upper_bound(longer.landings, last);
  };
  return run.bounds.last_end <= longer.oldest ||
         std::ranges::none_of(part.run->layers(part.dead), [&](const Run::LayerPart& rows) {
           const Bounds& bounds = rows.bounds;
           return bounds.last_end > longer.horizon_of(rows.layer) ||
                  (has_versions(rows.layer) && (landed_within(bounds.first_begin, bounds.last_begin) ||
                                                landed_within(bounds.first_end, bounds.last_end)));
         });
}

bool Sieve::keeps_all(const Part& part) const {
  return !retention_.longer.horizons.empty() &&
         std::ranges::all_of(part.run->layers(part.dead), [&](const Run::LayerPart& rows) {
           return rows.bounds.first_end > retention_.longer.horizon_of(rows.layer);
         });
}

}  // namespace varde::storage
