#include "shard/protocol/pedigree.h"

#include <ranges>

#include "base/effort.h"
#include "base/hash.h"
#include "map/feature/geometry_traits.h"
#include "shard/protocol/overlay.h"

namespace varde {
namespace {

constexpr size_t kMostEvents = 1000, kMostEarlierBytes = 1 << 20;

}  // namespace

uint64_t hash_of_shape(Feature feature) {
  charge(per_kilobyte(100ns, feature.bytes().size()));
  return hash64(packed_geometry_of(feature));
}

void Ties::relate(Relations Ties::* side, FeatureId id, const Bytes& client_id, bool sure) {
  if (!doubts) {
    doubts.emplace();
    for (const Relations* known : {&sources, &heirs})
      std::ranges::copy(std::views::keys(*known), std::inserter(*doubts, doubts->end()));
  }
  if (sure) {
    doubts->erase(id);
  } else if (!sources.contains(id) && !heirs.contains(id)) {
    doubts->insert(id);
  }
  (this->*side)[id] = client_id;
}

void Ties::fit_to(Format format) {
  if (format >= kDoubtsFormat) return;
  const auto fit = [](auto& one) {
    const Doubts doubts = std::exchange(one.doubts, std::nullopt);
    if (doubts && std::ranges::any_of(*doubts, [&](FeatureId id) { return one.sources.contains(id); }))
      one.is_new = false;
  };
  fit(*this);
  std::ranges::for_each(steps, fit);
}

void Ties::add(Step step) {
  constexpr size_t kMostSteps = 100, kMostBytes = 256 << 10;
  size_t bytes = encoded_size(steps);
  charge(per_kilobyte(5us, bytes));
  auto first = steps.begin();
  for (; first != steps.end() &&
         (bytes > kMostBytes || std::cmp_greater_equal(steps.end() - first, kMostSteps));
       ++first) {
    bytes -= encoded_size(*first);
    forgotten = first->at;
  }
  steps.erase(steps.begin(), first);
  steps.push_back(std::move(step));
}

Bytes ties_note(FeatureId id, const Ties& ties) { return make_note(id, box_of(id.home), encode(ties)); }

void add_to_pedigree(Store& store, CollectionId collection, Feature ties, const Signature* signature,
                     Timestamp at) {
  const FeatureId id = ties.id();
  Pedigree::Event event{at, signature != nullptr ? signature->credits.batch : 0,
                        decode_trusted<Ties>(ties.payload())};
  if (event.ties.sources.empty() && event.ties.heirs.empty()) return;
  event.ties.former.reset();
  event.ties.steps.clear();
  event.ties.forgotten = kNever;
  if (const std::optional<Version> left = store.find(live_layer(collection), id))
    event.shape = hash_of_shape(left->feature);
  Pedigree pedigree;
  if (const std::optional<Version> old = store.find(pedigree_layer(collection), id)) {
    charge(per_kilobyte(5us, old->feature.bytes().size()));
    pedigree = decode_trusted<Pedigree>(old->feature.payload());
    size_t bytes = old->feature.payload().size();
    auto first = pedigree.events.begin();
    for (; first != pedigree.events.end() &&
           (bytes > kMostEarlierBytes || std::cmp_greater_equal(pedigree.events.end() - first, kMostEvents));
         ++first) {
      bytes -= encoded_size(*first);
      pedigree.forgotten = first->at;
    }
    pedigree.events.erase(pedigree.events.begin(), first);
    store.erase(pedigree_layer(collection), id, at);
  }
  pedigree.events.push_back(std::move(event));
  store.insert(pedigree_layer(collection), Feature(make_note(id, box_of(id.home), encode(pedigree))), at);
}

}  // namespace varde
