#include "coordinator/workspace/given_up_ends.h"

#include "coordinator/pieces/fetch_each.h"
#include "coordinator/rules/junctions.h"
#include "coordinator/rules/rule_book.h"
#include "shard/protocol/pedigree.h"

namespace varde {

bool is_in_a_network(const Context& context, CollectionId collection) {
  const std::shared_ptr<const Ruling> ruling = context.rule_book.of(context.catalog.view(), collection);
  return ruling && !ruling->network.empty();
}

Task<Status> note_places(Reader& reader, Draft& draft, const std::set<FeatureKey>& places) {
  const std::vector keys(places.begin(), places.end());
  std::vector<std::optional<Row>> known(keys.size());
  const auto take = [&](size_t place, Row note) { known[place] = std::move(note); };
  CO_TRY(co_await fetch_each(reader, keys, ties_layer(draft.id(), 0), draft.view().time, take));
  Meter meter(reader.env());
  for (size_t i = 0; i < keys.size(); ++i) {
    if (meter.spent()) co_await meter.refill();
    // Only the note's version matters, so it must differ from an earlier one.
    draft.tie(keys[i], std::move(known[i]), {.heirs = {{FeatureId{0, draft.record.edition}, ""}}});
  }
  co_return Done{};
}

Task<Status> note_dropped_ends(Reader& reader, Draft& draft, const Session& session,
                               std::vector<CollectionId> collections) {
  std::set<FeatureKey> places;
  Meter meter(reader.env());
  for (const CollectionId collection : collections) {
    if (!is_in_a_network(reader.context(), collection)) continue;
    for (const auto& [x, y] : session.dropped_ends) {
      if (meter.spent()) co_await meter.refill();
      charge(200ns);
      places.insert(Junctions::note_of(collection, {x, y}));
    }
  }
  co_return co_await note_places(reader, draft, places);
}

}  // namespace varde
