#include "coordinator/archive/restore_plan.h"

#include "coordinator/archive/catalogue_at.h"
#include "coordinator/archive/chain.h"
#include "coordinator/archive/losses.h"
#include "shard/protocol/archive.h"

namespace varde::archive {
namespace {

// False if the restore does not take it.
bool adapt(LayerVersion& version, const Selection& selection, TimeSpan link) {
  Layer& layer = version.layer;
  if ((is_an_end(version) ? version.end : version.begin) > selection.at) return false;
  if (version.end > selection.at) version.end = kForever;
  if (!is_an_end(version) && version.end != kForever && !has_a_past(layer)) {
    // Nobody can ask for it. But a restore may have had it as live, from a link that is merged into this one.
    if (is_base(link)) return false;
    if (layer.kind == Layer::Kind::retries) version.begin = kNever;  // Whole, it would replace a later one.
  }
  if (layer.is_of_a_collection() && !selection.collections.contains(layer.collection)) return false;
  const WorkspaceId space =
      layer.kind == Layer::Kind::workspaces ? Feature(version.feature).id().tag : layer.space;
  return space == kLiveMap || selection.workspaces.contains(space);
}

Result<Selected> select_from(Bytes content, const PartOrder& order, bool is_checked) {
  const Selection& selection = order.selection;
  Selected selected{std::make_unique<const Bytes>(std::move(content))};
  for (LayerVersion version : TRY(framed_versions(*selected.content))) {
    if (!adapt(version, selection, order.span)) continue;
    if (!is_checked) TRY(check_version(version, selection.at));
    const int gained = is_an_end(version) ? -1 : version.end == kForever ? 1 : 0;
    if (version.layer.kind == Layer::Kind::workspaces) selected.report.counts[0] += gained;
    if (version.layer.kind == Layer::Kind::features && version.layer.space == kLiveMap)
      selected.report.counts[version.layer.collection] += gained;
    selected.versions.push_back(version);
  }
  return selected;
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
  Result<Selected> selected = select_from(std::move(content), order, order.voucher == voucher);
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

Manifest newest_catalogue(ObjectStore& objects, const std::set<TimeSpan>& links) {
  const auto read = [&](TimeSpan span) -> Result<CatalogueCopy> {
    const Link link = TRY(read_link(objects, span));
    if (link.editions.empty()) return Error{Errc::not_found};
    return decode<CatalogueCopy>(TRY(read_part(objects, span, link.editions.back().copy)));
  };
  for (const TimeSpan span : std::views::reverse(links)) {
    if (Result<CatalogueCopy> copy = read(span); copy && check_times(copy->manifest))
      return std::move(copy->manifest);
  }
  return {};
}

Result<RestorePlan> plan_restore(ObjectStore& objects, const std::set<TimeSpan>& links, Timestamp at,
                                 uint64_t resumes) {
  const std::vector<std::vector<TimeSpan>> chains = chains_to(links, at);
  if (chains.empty()) return fail(Errc::history_gone, "the archive does not have the time {:016x}", raw(at));
  auto chain = std::ranges::find(chains, resumes, [&](const auto& one) { return id_of(one, at); });
  // The moments behind a base that has lost a part stay listed while an older one leads to them.
  const auto has_its_base = [&](const auto& one) {
    return bool(check_parts_are_there(objects, one.front()));
  };
  if (chain == chains.end() && chains.size() > 1) chain = std::ranges::find_if(chains, has_its_base);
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
