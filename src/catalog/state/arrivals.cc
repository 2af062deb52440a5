#include "catalog/state/arrivals.h"

#include "base/codec.h"
#include "base/rules.h"
#include "catalog/state/collections.h"
#include "catalog/state/history_horizons.h"

namespace varde::catalog {
namespace {

constexpr Duration kArrivalTime = 24h;

// The commands of earlier formats are still applied, during an upgrade and from old logs.
bool numbers_tries(const CatalogView& view) { return view.format >= kArrivalsFormat; }

// Rises when an override becomes known, and again when every shard has been seen to serve after it.
uint64_t progress_of_overrides(const CatalogView& view) {
  if (!enforced("whole-copies")) return 0;
  return 2 * view.history.overrides.size() - view.history.unmended().size();
}

void shelve(CatalogState& state, Shelved copy, Timestamp whole_from) {
  CatalogView& view = state.view;
  const CollectionId id = copy.collection.id = ++state.last_collection;
  if (numbers_tries(view)) {
    if (enforced("numbered-tries")) copy.restore = id;
    copy.revision = progress_of_overrides(view);
    if (whole_from > view.horizon) view.history.whole_from[id] = whole_from;
  }
  view.history.horizons[id] = std::min(whole_from, view.horizon);
  view.shelved[id] = std::move(copy);
}

void tell_requests(CatalogView& view, uint64_t asked, const std::optional<Error>& refusal) {
  for (auto& [digest, request] : view.requests) {
    if (request.proposal == asked) std::tie(request.proposal, request.refusal) = std::pair(0, refusal);
  }
}

Shelved drop_copy(CatalogView& view, CollectionId id) {
  view.history.horizons.erase(id);
  mark_deleted(view.definitions, id);
  return std::move(view.shelved.extract(id).mapped());
}

void end_try(CatalogView& view, CollectionId id, const Error& why) {
  tell_requests(view, drop_copy(view, id).collection.request, why);
}

Status check_can_finish(const CatalogView& view, const Shelved& copy) {
  if (copy.original != 0) TRY(find_deleted(view, copy.original));
  if (copy.left <= 0s) return Error{Errc::conflict, "the copy was purged, or took more than a day"};
  for (const CollectionId lines : lines_in(copy.collection)) {
    if (view.definitions.is_deleted(lines))
      return Error{Errc::conflict, "a collection that its rule notCrossedBy names was deleted meanwhile"};
  }
  return enforced("refused-try-ends") ? check_name_is_free(view, copy.collection.name) : Done{};
}

void settle_copy(CatalogState& state, CollectionId id) {
  CatalogView& view = state.view;
  const Shelved& copy = view.shelved.at(id);
  if (const Status fit = check_can_finish(view, copy); !fit) return end_try(view, id, fit.error());
  // Otherwise it may lack pages that were acknowledged.
  if (copy.revision == progress_of_overrides(view) && (copy.restore == id || !enforced("numbered-tries")))
    return;
  if (copy.original == 0) return end_try(view, id, try_has_ended());
  const Timestamp whole_from = view.history_since(id);
  shelve(state, drop_copy(view, id), whole_from);
}

void settle_original(const CatalogView& view, Shelved& original) {
  const auto heir = view.shelved.find(heir_of(original));
  if (heir != view.shelved.end() ? heir->second.left <= 0s : view.definitions.is_deleted(heir_of(original)))
    original.left = 0s;
  // The survivors may have the original, and lack the copy.
  if (original.left > 0s && !view.history.unmended().empty())
    std::tie(original.original, original.left) = std::pair(0, std::max(original.left, kArrivalTime));
}

void remember_lines(const CatalogView& view, Shelved& deleted) {
  for (const CollectionId id : lines_in(deleted.collection)) {
    if (const auto lines = view.shelved.find(id); lines != view.shelved.end() && lines->second.left <= 0s)
      deleted.lines.try_emplace(id, lines->second.collection.name);
  }
}

// Other collections were free of its rules while it was away. So those bind at once, and stand after a check.
void propose_rules_again(Collection& collection) {
  if (collection.rules && !collection.rules->others().empty()) {
    collection.proposal = Proposal{.rules = *collection.rules};
    collection.rules->forget_others();
  }
  // The original's check may be running still.
  if (collection.proposal) collection.proposal->id = hash64(encode(collection.id), collection.request);
}

}  // namespace

Result<const Shelved*> find_deleted(const CatalogView& view, CollectionId id) {
  const auto found = view.shelved.find(id);
  if (found == view.shelved.end() || found->second.is_arriving() || found->second.left <= 0s)
    return Error{Errc::not_found, "no such deleted collection is kept"};
  if (heir_of(found->second) != 0)
    return Error{Errc::not_found, "it has been undeleted already, and is kept only in case of an override"};
  return &found->second;
}

const Shelved* arrival_for(const CatalogView& view, uint64_t request) {
  for (const auto& [id, shelved] : view.shelved) {
    if (shelved.is_arriving() && shelved.collection.request == request) return &shelved;
  }
  return nullptr;
}

Error try_has_ended() {
  return {
      Errc::conflict,
      "this copy has been ended by another run, a collection of its name, the deletion of one that its rules "
      "name, a purge or an override, or took more than a day"};
}

std::string name_of_lines(const CatalogView& view, const Shelved& deleted, CollectionId lines) {
  if (const auto gone = deleted.lines.find(lines); gone != deleted.lines.end()) return gone->second;
  if (const auto kept = view.shelved.find(lines); kept != view.shelved.end())
    return kept->second.collection.name;
  if (const Collection* in_use = view.collection_with(lines)) return in_use->name;
  const auto first = std::ranges::find(view.tombstones, lines, &Tombstone::lineage);
  return first == view.tombstones.end() ? "" : first->name;
}

std::set<CollectionId> lines_in(const Collection& collection) {
  std::set<CollectionId> lines;
  for (const Rules* rules : collection.binding_rules()) lines.merge(rules->others());
  return lines;
}

bool waits_for(const std::string& lines, const std::string& polygons,
               FunctionRef<std::vector<std::string>(const std::string&)> awaited_by) {
  std::set<std::string> seen{lines};
  for (std::vector left{lines}; !left.empty() && !seen.contains(polygons);) {
    const std::vector<std::string> awaited = awaited_by(left.back());
    left.pop_back();
    std::ranges::copy_if(awaited, std::back_inserter(left),
                         [&](const std::string& name) { return seen.insert(name).second; });
  }
  return seen.contains(polygons);
}

Status begin_arrival(CatalogState& state, const command::BeginArrival& begin) {
  CatalogView& view = state.view;
  Shelved copy = begin.copy;
  std::tie(copy.collection.request, copy.left) = std::pair(copy.restore, kArrivalTime);
  TRY(check_name_is_free(view, copy.collection.name));
  const bool replaces_runs = copy.original == 0 && numbers_tries(view);
  if (replaces_runs && !view.history.unmended().empty())
    return Error{Errc::unavailable, "the cluster is being mended after an override; see `varde status`"};
  if (copy.original != 0) {
    TRY(find_deleted(view, copy.original));
    Duration& left = view.shelved.at(copy.original).left;
    left = std::max(left, kArrivalTime);
  }
  if (const Shelved* known = arrival_for(view, copy.collection.request)) {
    view.shelved.at(known->collection.id).left = kArrivalTime;
    return Done{};
  }
  for (auto& [id, other] : view.shelved) {
    if (replaces_runs && other.is_arriving() && other.original == 0 &&
        other.collection.name == copy.collection.name)
      other.left = 0s;
  }
  shelve(state, std::move(copy), begin.whole_from);
  for (Tear tear : begin.tears) {
    tear.collection = state.last_collection;
    view.history.tears.push_back(tear);
  }
  if (!begin.tears.empty()) coarsen(view.history.tears);
  return Done{};
}

Status finish_arrival(CatalogState& state, const command::FinishArrival& finish) {
  CatalogView& view = state.view;
  const Shelved* found = view.arrival_by(finish.restore);
  if (found == nullptr) {
    const auto is_it = [&](const Collection& one) {
      return (numbers_tries(view) ? one.id : one.request) == finish.restore;
    };
    if (std::ranges::any_of(std::views::values(view.collections), is_it) ||
        (numbers_tries(view) &&
         std::ranges::any_of(std::views::values(view.shelved), is_it, &Shelved::collection)))
      return Done{};
    return try_has_ended();
  }
  Shelved copy = *found;
  Collection& collection = copy.collection;
  if (numbers_tries(view)) {
    if (copy.revision != progress_of_overrides(view) || !view.history.unmended().empty() ||
        (copy.restore != collection.id && enforced("numbered-tries")))
      return try_has_ended();
    if (copy.original != 0) TRY(find_deleted(view, copy.original));
    propose_rules_again(collection);
  }
  collection.succession = {collection.id, finish.now};  // No earlier snapshot has it.
  TRY(enter(state, collection));
  view.shelved.erase(collection.id);
  follow_history_of(state, collection, view.history.horizons.extract(collection.id).mapped());
  if (view.archive) view.archive->arrived.insert(collection.id);
  if (!numbers_tries(view) || !enforced("original-kept")) return purge(state, copy.original);
  tell_requests(view, collection.request, std::nullopt);
  if (copy.original != 0) view.shelved.at(copy.original).original = collection.id;
  for (Tear tear : std::vector(view.history.tears)) {  // The copy has the original's past.
    if (std::exchange(tear.collection, collection.id) == copy.original) view.history.tears.push_back(tear);
  }
  return Done{};
}

Status abandon_arrival(CatalogState& state, const command::AbandonArrival& abandon) {
  const Shelved* copy = state.view.arrival_by(abandon.restore);
  if (copy == nullptr) return Error{Errc::stale};
  end_try(state.view, copy->collection.id, abandon.why);
  return Done{};
}

// A copy never outlives its original.
Status purge(CatalogState& state, CollectionId id) {
  CatalogView& view = state.view;
  if (const Collection* named = view.collection_with(id); named != nullptr && numbers_tries(view))
    return fail(Errc::conflict, "number {} is the collection '{}', which is not deleted", id, named->name);
  for (auto& [number, shelved] : view.shelved) {
    if (number == id || (shelved.is_arriving() && shelved.original == id && id != 0)) shelved.left = 0s;
  }
  return Done{};
}

void settle_arrivals(CatalogState& state) {
  CatalogView& view = state.view;
  if (!numbers_tries(view)) return;
  std::vector<CollectionId> copies;
  for (auto& [id, shelved] : std::views::reverse(view.shelved)) {  // Heirs come first.
    if (shelved.is_arriving()) copies.push_back(id);
    if (heir_of(shelved) != 0) settle_original(view, shelved);
  }
  for (auto& [id, shelved] : view.shelved) remember_lines(view, shelved);
  for (const CollectionId id : copies) settle_copy(state, id);
}

}  // namespace varde::catalog
