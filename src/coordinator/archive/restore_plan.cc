#include "coordinator/archive/restore_plan.h"

#include "coordinator/archive/chain.h"
#include "shard/protocol/archive.h"

namespace varde::archive {
namespace {

// False if the restore does not take it.
bool adapt(LayerVersion& version, const Selection& selection) {
  Layer& layer = version.layer;
  if ((is_an_end(version) ? version.end : version.begin) > selection.at) return false;
  if (version.end > selection.at) version.end = kForever;
  if (!is_an_end(version) && version.end != kForever && !has_a_past(layer)) return false;
  if (layer.is_of_a_collection() && !selection.collections.contains(layer.collection)) return false;
  const WorkspaceId space =
      layer.kind == Layer::Kind::workspaces ? Feature(version.feature).id().tag : layer.space;
  return space == kLiveMap || selection.workspaces.contains(space);
}

Result<Selected> select_from(Bytes content, const Selection& selection, bool is_checked) {
  Selected selected{std::make_unique<const Bytes>(std::move(content))};
  for (LayerVersion version : TRY(framed_versions(*selected.content))) {
    if (!adapt(version, selection)) continue;
    if (!is_checked) TRY(check_version(version, selection.at));
    const int gained = is_an_end(version) ? -1 : version.end == kForever ? 1 : 0;
    if (version.layer.kind == Layer::Kind::workspaces) selected.report.counts[0] += gained;
    if (version.layer.kind == Layer::Kind::features && version.layer.space == kLiveMap)
      selected.report.counts[version.layer.collection] += gained;
    selected.versions.push_back(version);
  }
  return selected;
}

// For a time in the link in which the catalogue went from one to the other.
Manifest between(Manifest earlier, CatalogueCopy later, Timestamp at) {
  std::map<CollectionId, Collection> alive;
  std::map<uint32_t, FixedConversion> recipes;
  const auto add = [&](const Collection& collection) {
    if (collection.conversion && !collection.conversion->recipe.empty())
      recipes[collection.conversion->epsg] = *collection.conversion;
    if (collection.succession.value_or(Succession{}).since <= at) alive[collection.id] = collection;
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

  std::map<CollectionId, Collection> known;
  for (Collection& collection : std::exchange(earlier.collections, {}))
    known[collection.id] = std::move(collection);
  earlier.definitions.revision = later.manifest.definitions.revision + 1;
  earlier.definitions.revised.clear();
  for (const auto& [id, now] : alive) {
    const bool is_new = !known.contains(id);
    Collection& collection = earlier.collections.emplace_back(is_new ? now : known.at(id));
    // Its features need not have obeyed the rules just then, so the restored cluster checks them.
    if (collection.rules && (is_new || now.ending != collection.ending))
      collection.proposal = Proposal{hash64(encode(at), id), *std::exchange(collection.rules, {})};
    // What the later one adds may have been promised by then.
    collection.history = std::max(collection.history, now.history);
    collection.needs_approval |= now.needs_approval;
    const bool is_proposing = collection.proposal && collection.proposal->pending();
    if (!is_proposing && now.rules && now.rules != collection.rules) {
      const Terms terms{now.description, collection.history, collection.needs_approval};
      collection.proposal = Proposal{hash64(encode(at), id), *now.rules, {}, terms};
    }
    if (collection.proposal)
      std::erase_if(collection.proposal->rules.not_crossed_by,
                    [&](CollectionId other) { return !alive.contains(other); });
    if (collection.conversion && recipes.contains(collection.conversion->epsg))
      collection.conversion = recipes.at(collection.conversion->epsg);
    earlier.definitions.revised[id] = earlier.definitions.revision;
    if (later.manifest.history.horizons.contains(id))
      earlier.history.horizons.try_emplace(id, std::min(at, later.manifest.history.horizons.at(id)));
  }
  earlier.tombstones = std::move(tombstones);
  earlier.history.eras = std::move(later.manifest.history.eras);
  std::erase_if(earlier.history.eras, [&](const Era& era) { return era.from > at; });
  return earlier;
}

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
  CatalogueCopy last = TRY(take_last());
  if (!was_changing) return std::move(last.manifest);
  return between(TRY(take_last()).manifest, std::move(last), at);
}

std::vector<Pin> open_workspaces(std::span<const Link> links, Timestamp at) {
  std::map<WorkspaceId, std::optional<Pin>> bases;
  for (const Link& link : links) {
    for (const WorkspaceEvent& event : link.workspaces) {
      if (event.at <= at) bases[event.id] = event.base;
    }
  }
  std::vector<Pin> open;
  for (const auto& [id, base] : bases) {
    if (base) open.push_back(*base);
  }
  return open;
}

uint64_t id_of(const std::vector<TimeSpan>& chain, Timestamp at) {
  return hash64(encode(chain.front().until), raw(at));
}

}  // namespace

Result<Selected> select(ObjectStore& objects, const PartOrder& order, BytesView cluster_secret) {
  Hasher witness;
  witness.add(Bytes(cluster_secret) + "part" + encode(order.selection));
  Bytes content = TRY(read_part(objects, order.span, order.part, &witness));
  const Voucher voucher = witness.finish();
  Result<Selected> selected = select_from(std::move(content), order.selection, order.voucher == voucher);
  if (!selected)
    return fail(Errc::invalid, "{}: {}", part_name(order.span, order.part), selected.error().detail);
  selected->report.voucher = voucher;
  return selected;
}

Selection RestorePlan::selection_for(const Batch& batch) const {
  Selection selection{manifest.at};
  for (const Collection& collection : manifest.collections) {
    if (!batch.left_out.contains(collection.id)) selection.collections.insert(collection.id);
  }
  for (const Pin& pin : manifest.pins) {
    if (pin.kind == Pin::Kind::workspace) selection.workspaces.insert(pin.owner);
  }
  return selection;
}

// A link that has been merged meanwhile is loaded again from its start.
void RestorePlan::skip_to(const RestoreMark& mark) {
  for (Batch& batch : batches) {
    size_t loaded = batch.mark.link.until <= mark.link.since ? batch.parts.size() : 0;
    if (batch.mark.link == mark.link && batch.mark.digest == mark.digest && batch.mark.parts < mark.parts)
      loaded = std::min<size_t>(mark.parts - batch.mark.parts, batch.parts.size());
    batch.parts.erase(batch.parts.begin(), batch.parts.begin() + static_cast<ptrdiff_t>(loaded));
    batch.mark.parts += loaded;
  }
  std::erase_if(batches, [](const Batch& batch) { return batch.parts.empty(); });
}

LongHistory newest_history(ObjectStore& objects, const std::set<TimeSpan>& links) {
  const auto read = [&](TimeSpan span) -> Result<CatalogueCopy> {
    const Link link = TRY(read_link(objects, span));
    if (link.editions.empty()) return Error{Errc::not_found};
    return decode<CatalogueCopy>(TRY(read_part(objects, span, link.editions.back().copy)));
  };
  for (const TimeSpan span : std::views::reverse(links)) {
    if (Result<CatalogueCopy> copy = read(span); copy && check_times(copy->manifest))
      return std::move(copy->manifest.history);
  }
  return {};
}

Result<RestorePlan> plan_restore(ObjectStore& objects, const std::set<TimeSpan>& links, Timestamp at,
                                 uint64_t resumes) {
  const std::vector<std::vector<TimeSpan>> chains = chains_to(links, at);
  if (chains.empty()) return fail(Errc::history_gone, "the archive does not have the time {:016x}", raw(at));
  auto chain = std::ranges::find(chains, resumes, [&](const auto& one) { return id_of(one, at); });
  if (chain == chains.end()) chain = chains.begin();
  std::vector<Link> read;
  for (const TimeSpan span : *chain) read.push_back(TRY(read_link(objects, span)));

  RestorePlan plan{TRY(catalogue_at(objects, read, at)), read.front().cuts};
  std::tie(plan.manifest.id, plan.manifest.at) = std::pair(id_of(*chain, at), at);
  std::erase_if(plan.manifest.pins, [](const Pin& pin) { return pin.kind == Pin::Kind::workspace; });
  std::ranges::copy(open_workspaces(read, at), std::back_inserter(plan.manifest.pins));
  for (const Link& link : read) {
    if (!link.whole.empty()) {
      for (RestorePlan::Batch& batch : plan.batches)
        batch.left_out.insert(link.whole.begin(), link.whole.end());
    }
    RestoreMark mark{link.span, 0, hash64(encode(link.parts))};
    for (const Part& part : link.parts) {
      if (mark.parts == 0 || part.stage != plan.batches.back().parts.back().stage)
        plan.batches.push_back({mark});
      plan.batches.back().parts.push_back(part);
      ++mark.parts;
    }
  }
  return plan;
}

}  // namespace varde::archive
