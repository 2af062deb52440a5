#include "coordinator/archive/catalogue_at.h"

#include "base/rules.h"
#include "catalog/state/dated_changes.h"

namespace varde::archive {
namespace {

using namespace catalog::command;
using Collections = std::map<CollectionId, Collection>;

// In the catalogue's order.
struct Changes {
  std::vector<catalog::ChangeMade> by_then, afterwards;
};

// Nothing unless all are known.
Result<std::optional<Changes>> changes_between(const Manifest& earlier, const CatalogueCopy& later,
                                               Timestamp at) {
  if (earlier.format < kDatedArchiveFormat) return std::nullopt;
  Changes changes;
  for (const DatedChange& change : later.changes) {
    if (change.edition <= earlier.edition) continue;
    if (change.what.empty()) return std::nullopt;
    auto made = TRY(decode<catalog::ChangeMade>(change.what));
    (change.at <= at ? changes.by_then : changes.afterwards).push_back(std::move(made));
  }
  return std::optional(std::move(changes));
}

// A commit may take effect in the past, and so before its collection was made.
Result<std::set<CollectionId>> yet_to_be_made(ObjectStore& objects, const Link& link, const Changes& changes,
                                              Timestamp at) {
  std::set<CollectionId> unmade;
  for (const catalog::ChangeMade& change : changes.afterwards) {
    if (std::holds_alternative<CreateCollection>(change.command))
      unmade.insert(static_cast<CollectionId>(change.made));
  }
  for (auto part = link.parts.begin(); part != link.parts.end() && !unmade.empty(); ++part) {
    const Bytes content = TRY(read_part(objects, link.span, *part));
    for (const LayerVersion& version : TRY(framed_versions(content))) {
      if (version.layer.is_of_a_collection() && version.begin <= at) unmade.erase(version.layer.collection);
    }
  }
  return unmade;
}

void undo_definitions(Collections& collections, const Changes& changes) {
  for (const catalog::ChangeMade& change : std::views::reverse(changes.afterwards)) {
    if (const auto* redefine = std::get_if<RedefineCollection>(&change.command);
        redefine != nullptr && collections.contains(redefine->was.id))
      collections[redefine->was.id] = redefine->was;
    if (const auto* describe = std::get_if<DescribeCollection>(&change.command);
        describe != nullptr && collections.contains(describe->id))
      collections[describe->id].description = describe->replaces;
  }
}

// Also the retry keys of all that had been changed.
void redo_rights_and_pins(Manifest& manifest, const Changes& changes, Timestamp at) {
  catalog::CatalogState state;
  CatalogView& view = state.view;
  view.accounts.merge(manifest.accounts);
  view.access = std::move(manifest.access);
  for (const Pin& pin : std::exchange(manifest.pins, {})) catalog::insert_pin(state, pin);
  for (const auto& [command, made, request] : changes.by_then) {
    if (request && manifest.requests.size() < 2 * kMostKeyedRequests)
      manifest.requests.emplace(request->digest, *request);
    if (std::holds_alternative<SetAccount>(command) || std::holds_alternative<AccessChange>(command) ||
        std::holds_alternative<AddPin>(command) || std::holds_alternative<RenewPins>(command) ||
        std::holds_alternative<ReleasePins>(command))
      std::ignore = catalog::execute(state, command);  // It may overlap one that counts as later.
  }
  manifest.accounts.merge(view.accounts);
  manifest.access = std::move(view.access);
  for (const auto& [time, pin] : view.pins) {
    if (time <= at) manifest.pins.push_back(pin);
  }
}

// `was` is null if the collection is new in the link.
Collection undated_between(const Collection* was, const Collection& now, Timestamp at) {
  Collection collection = was != nullptr ? *was : now;
  const uint64_t proposal = hash64(encode(at), now.id);
  // Its features need not have obeyed the rules just then, so the restored cluster checks them.
  if (was != nullptr && now.ending != was->ending && now.ending.at < at) {
    collection.rules.reset();
    collection.proposal.reset();
    collection.description = now.description;
  } else if (collection.rules && (was == nullptr || now.ending != was->ending)) {
    collection.proposal = Proposal{proposal, *std::exchange(collection.rules, {})};
  }
  // What the later one adds may have been promised by then.
  collection.history = std::max(collection.history, now.history);
  collection.needs_approval |= now.needs_approval;
  const bool is_proposing = collection.proposal && collection.proposal->pending();
  if (!is_proposing && now.rules && now.rules != collection.rules) {
    const Terms terms{now.description, collection.history, collection.needs_approval};
    collection.proposal = Proposal{proposal, *now.rules, {}, terms};
  }
  return collection;
}

Manifest between(Manifest earlier, CatalogueCopy later, const std::optional<Changes>& changes,
                 const std::set<CollectionId>& unmade, Timestamp at) {
  Collections alive;
  std::map<uint32_t, FixedConversion> recipes;
  const auto add = [&](const Collection& collection) {
    if (collection.conversion && !collection.conversion->recipe.empty())
      recipes[collection.conversion->epsg] = *collection.conversion;
    if (collection.succession.value_or(Succession{}).since <= at && !unmade.contains(collection.id))
      alive[collection.id] = collection;
  };
  std::ranges::for_each(later.manifest.collections, add);
  std::vector<Tombstone>& tombstones = later.manifest.tombstones;
  for (const Shelved& gone : later.deleted) {
    const CollectionId id = gone.collection.id;
    if (earlier.definitions.is_deleted(id)) continue;
    if (gone.at != kNever && gone.at <= at) {
      earlier.definitions.deleted[id] = id;
    } else {
      add(gone.collection);
      std::erase_if(tombstones,
                    [&](const Tombstone& tombstone) { return tombstone.revision == gone.revision; });
    }
  }

  Collections known;
  for (Collection& collection : std::exchange(earlier.collections, {}))
    known[collection.id] = std::move(collection);
  if (changes) {
    undo_definitions(alive, *changes);
    redo_rights_and_pins(earlier, *changes, at);
  }
  earlier.definitions.revision = later.manifest.definitions.revision + 1;
  earlier.definitions.revised.clear();
  for (const auto& [id, now] : alive) {
    Collection& collection = earlier.collections.emplace_back(
        changes ? now : undated_between(known.contains(id) ? &known.at(id) : nullptr, now, at));
    const auto forget_the_absent = [&](Rules& rules) {
      for (const CollectionId other : rules.others()) {
        if (!alive.contains(other)) rules.forget(other);
      }
    };
    if (collection.rules) forget_the_absent(*collection.rules);
    if (collection.proposal) forget_the_absent(collection.proposal->rules);
    if (collection.conversion && recipes.contains(collection.conversion->epsg))
      collection.conversion = recipes.at(collection.conversion->epsg);
    earlier.definitions.revised[id] = earlier.definitions.revision;
    if (later.manifest.history.horizons.contains(id))
      earlier.history.horizons.try_emplace(id, std::min(at, later.manifest.history.horizons.at(id)));
    earlier.history.whole_from.insert(later.manifest.history.whole_from.extract(id));
  }
  earlier.format = later.manifest.format;
  earlier.tombstones = std::move(tombstones);
  earlier.revoked = std::move(later.manifest.revoked);
  earlier.history.eras = std::move(later.manifest.history.eras);
  std::erase_if(earlier.history.eras, [&](const Era& era) { return era.from > at; });
  return earlier;
}

}  // namespace

Result<Manifest> catalogue_at(ObjectStore& objects, std::span<const Link> links, Timestamp at) {
  std::vector<std::pair<TimeSpan, Edition>> editions;
  for (const Link& link : links) {
    for (const Edition& edition : link.editions) {
      if (edition.when.since < at || editions.empty()) editions.emplace_back(link.span, edition);
    }
  }
  const auto take_last = [&]() -> Result<CatalogueCopy> {
    const auto [span, edition] = editions.back();
    editions.pop_back();
    Result<CatalogueCopy> copy = decode<CatalogueCopy>(TRY(read_part(objects, span, edition.copy)));
    if (!copy) return fail(Errc::invalid, "{} is malformed", part_name(span, edition.copy));
    return copy;
  };
  const bool was_changing = editions.size() > 1 && at < editions.back().second.when.until;
  CatalogueCopy later = TRY(take_last());
  if (!was_changing) return std::move(later.manifest);
  Manifest earlier = TRY(take_last()).manifest;
  const std::optional<Changes> changes =
      enforced("dated-changes") ? TRY(changes_between(earlier, later, at)) : std::nullopt;
  std::set<CollectionId> unmade;
  if (changes) unmade = TRY(yet_to_be_made(objects, links.back(), *changes, at));
  return between(std::move(earlier), std::move(later), changes, unmade, at);
}

}  // namespace varde::archive
