#include "catalog/state/collections.h"

#include <algorithm>
#include <utility>

#include "catalog/state/arrivals.h"
#include "catalog/state/conversions.h"
#include "catalog/state/history_horizons.h"

namespace varde::catalog {
namespace {

Status check_description(const SharedBytes& description) {
  if (description.size() <= kMaxDescriptionBytes) return Done{};
  return fail(Errc::too_large, "a collection's description may have {} bytes at most", kMaxDescriptionBytes);
}

// A rule binds the writers of every collection that it names.
Status revise(Definitions& definitions, const Collection& collection) {
  std::set<CollectionId> bound = lines_in(collection);
  bound.insert(collection.id);
  if (std::ranges::any_of(bound, [&](CollectionId id) { return definitions.is_deleted(id); }))
    return Error{Errc::not_found, "a collection that its rules name has been deleted"};
  ++definitions.revision;
  for (const CollectionId id : bound) definitions.revised[id] = definitions.revision;
  return Done{};
}

// Of the references from and to a collection that is to be as `wanted`.
Status check_keys(const CatalogView& view, const Collection& wanted) {
  for (const Rules* rules : wanted.binding_rules()) {
    for (const Reference& reference : rules->references) {
      if (const Collection* target = view.collection_with(reference.target))
        TRY(check_key(reference, *target));
    }
  }
  for (const auto& [name, other] : view.collections) {
    for (const Rules* rules : other.binding_rules()) {
      for (const Reference& reference : rules->references) {
        if (reference.target == wanted.id) TRY(check_key(reference, wanted));
      }
    }
  }
  return Done{};
}

void add_to_runs(std::map<CollectionId, CollectionId>& runs, CollectionId id) {
  const auto following = runs.extract(id + 1);
  const CollectionId last = following ? following.mapped() : id;
  const auto next = runs.upper_bound(id);
  const bool continues = next != runs.begin() && std::prev(next)->second + 1 == id;
  runs[continues ? std::prev(next)->first : id] = last;
}

// Tells the requests that asked for a proposal, if it ends otherwise than by coming to stand.
void note_failure(KeyedRequests& requests, const Proposal& proposal, const Collection& after) {
  const bool kept = after.proposal && after.proposal->id == proposal.id;
  if (!proposal.pending() || (kept ? after.proposal->pending() : after.rules == proposal.rules)) return;
  for (auto& [digest, request] : requests) {
    if (request.proposal != proposal.id) continue;
    request.refusal = Error{Errc::conflict, "another request ended the check of these rules"};
    if (kept) request.violations = {after.proposal->violations.front()};
  }
}

// A tombstone keeps the repeats of writes from the collection's successors.
Status make_room_for_a_tombstone(CatalogView& view) {
  std::vector<Tombstone>& tombstones = view.tombstones;
  const bool keeps_recent = view.format >= kKeyedRequestsFormat;
  auto kept = tombstones.begin();
  while (std::cmp_greater_equal(tombstones.end() - kept, kMaxCollections) && kept->fenced != kNever &&
         (!keeps_recent || kept->fenced < view.retries_horizon))
    ++kept;
  if (std::cmp_less(tombstones.end() - kept, keeps_recent ? kMaxTombstones : kMaxCollections)) {
    tombstones.erase(tombstones.begin(), kept);
    return Done{};
  }
  if (kept->fenced == kNever)
    return Error{Errc::unavailable, "too many earlier deletions have yet to reach every shard"};
  return fail(Errc::overloaded, "{} collections have been deleted within retrySeconds, which is the limit",
              kMaxTombstones);
}

}  // namespace

Status check_key(const Reference& reference, const Collection& target) {
  const auto has_it = [&](const Rules* rules) {
    return std::ranges::count(rules->indexes, Index{{reference.key}, true}) > 0;
  };
  if (reference.key.empty() || (target.rules && std::ranges::all_of(target.binding_rules(), has_it)))
    return Done{};
  return fail(Errc::unprocessable, "a reference needs '{}' to have the unique key {}", target.name,
              reference.key);
}

Status check_name_is_free(const CatalogView& view, const std::string& name) {
  if (view.restoring()) return Error{Errc::unavailable, "a backup is being restored"};
  if (view.collections.contains(name)) return fail(Errc::exists, "collection '{}' exists already", name);
  if (view.collections.size() >= kMaxCollections)
    return fail(Errc::too_large, "a cluster may have {} collections at most", kMaxCollections);
  return Done{};
}

Status enter(CatalogState& state, Collection made) {
  CatalogView& view = state.view;
  TRY(check_name_is_free(view, made.name));
  if (const Tombstone* predecessor = view.last_tombstone(made.name)) {
    if (predecessor->fenced == kNever) return Error{Errc::stale};
    made.succession = {predecessor->lineage,
                       std::max(predecessor->fenced, made.succession.value_or(Succession{}).since)};
  }
  if (!made.binding_rules().empty()) TRY(check_keys(view, made));
  if (made.succession || !made.binding_rules().empty()) TRY(revise(view.definitions, made));
  share_recipe(view, made);
  view.collections[made.name] = made;
  return Done{};
}

void mark_deleted(Definitions& definitions, CollectionId id) {
  ++definitions.revision;
  definitions.revised.erase(id);
  add_to_runs(definitions.deleted, id);
}

Result<uint64_t> run(CatalogState& state, const command::CreateCollection& create) {
  Collection made = create.collection;
  TRY(check_description(made.description));
  if (made.request != 0 && std::ranges::count(state.view.tombstones, made.request, &Tombstone::made_by) > 0)
    return Error{Errc::deleted, "the collection that this Idempotency-Key made has been deleted"};
  made.id = state.last_collection + 1;
  TRY(enter(state, made));
  follow_history_of(state, made, kNever);
  state.last_collection = made.id;
  settle_arrivals(state);
  return made.id;
}

Result<uint64_t> run(CatalogState& state, const command::DescribeCollection& describe) {
  TRY(check_description(describe.description));
  for (auto& [name, collection] : state.view.collections) {
    if (collection.id != describe.id) continue;
    if (collection.description != describe.replaces) return Error{Errc::stale};
    if (collection.proposal && collection.proposal->terms) return Error{Errc::stale};  // They would undo it.
    collection.description = describe.description;
    return 0;
  }
  return fail(Errc::not_found, "there is no collection number {}", describe.id);
}

Result<uint64_t> run(CatalogState& state, const command::RedefineCollection& redefine) {
  TRY(check_description(redefine.wanted.description));
  const auto found = state.view.collections.find(redefine.was.name);
  if (found == state.view.collections.end() || found->second != redefine.was) return Error{Errc::stale};
  TRY(check_keys(state.view, redefine.wanted));
  TRY(revise(state.view.definitions, redefine.wanted));
  found->second = redefine.wanted;
  share_recipe(state.view, found->second);
  if (redefine.was.proposal) note_failure(state.view.requests, *redefine.was.proposal, redefine.wanted);
  follow_history_of(state, redefine.wanted, state.view.horizon);
  return 0;
}

Result<uint64_t> run(CatalogState& state, const command::DeleteCollection& remove) {
  CatalogView& view = state.view;
  const Collection* found = view.collection_with(remove.id);
  if (found == nullptr) return Error{Errc::stale};
  for (const auto& [name, other] : view.collections) {
    const auto names_it = [&](const Rules* rules) { return rules->not_crossed_by.contains(remove.id); };
    if (std::ranges::any_of(other.binding_rules(), names_it)) {
      return fail(Errc::unprocessable, "'{}' has the rule notCrossedBy '{}': remove that first", name,
                  found->name);
    }
    if (lines_in(other).contains(remove.id))
      return fail(Errc::unprocessable, "'{}' has a rule that refers to '{}': remove that first", name,
                  found->name);
  }
  TRY(make_room_for_a_tombstone(view));
  const std::string name = found->name;
  mark_deleted(view.definitions, remove.id);
  view.tombstones.push_back({name, found->succession ? found->succession->lineage : remove.id, found->request,
                             remove.request, view.definitions.revision, kNever, remove.dialect});
  if (view.format >= kArchiveFormat) {
    view.shelved[remove.id] = {.collection = with_its_recipe(view, *found),
                               .left = view.settings.undelete_window,
                               .revision = view.definitions.revision};
    // Its history stands still from here on.
    state.histories.erase(remove.id);
    view.history.horizons.try_emplace(remove.id, view.horizon);
  }
  const Collection gone = std::move(view.collections.extract(name).mapped());
  hand_on_recipe(view, gone);
  return 0;
}

Result<uint64_t> run(CatalogState& state, const command::ConfirmFence& confirm) {
  for (Tombstone& tombstone : state.view.tombstones) {
    if (tombstone.fenced == kNever && tombstone.revision <= confirm.revision) tombstone.fenced = confirm.at;
  }
  for (auto& [id, shelved] : state.view.shelved) {
    if (!shelved.is_arriving() && shelved.at == kNever && shelved.revision <= confirm.revision)
      shelved.at = confirm.at;
  }
  return 0;
}

Status check_recordable(const CatalogView& view, const KeyedRequest& request) {
  if (view.request_with(request.digest) != nullptr) return settled_by_another_try();
  const KeyedRequest* mark = view.request_with(request.mark());
  if (mark != nullptr && mark->edition > request.edition)
    return Error{Errc::unavailable, "this try took so long that another may have settled the request"};
  if (view.requests.size() + (request.frequent ? kReservedKeyedRequests : 0) >= kMostKeyedRequests)
    return Error{Errc::overloaded, "too many results of keyed requests are waiting for shards to store them"};
  return Done{};
}

Result<uint64_t> run(CatalogState& state, const command::Remember& remember) {
  CatalogView& view = state.view;
  TRY(check_recordable(view, remember.request));
  const Tombstone* last = remember.since ? view.last_tombstone(remember.absent) : nullptr;
  if (view.collections.contains(remember.absent) || (last != nullptr && last->revision > *remember.since))
    return Error{Errc::stale};
  (view.requests[remember.request.digest] = remember.request).edition = view.edition + 1;
  return 0;
}

Result<uint64_t> run(CatalogState& state, const command::RememberUnlessRevised& guarded) {
  TRY(check_recordable(state.view, guarded.remember.request));
  if (guarded.remember.since != state.view.definitions.revision) return Error{Errc::stale};
  return run(state, guarded.remember);
}

Result<uint64_t> run(CatalogState& state, const command::DropStoredRequests& drop) {
  KeyedRequests& requests = state.view.requests;
  for (const auto& [digest, attempt] : drop.attempts) {
    const auto found = requests.find(digest);
    if (found == requests.end() || found->second.attempt != attempt) continue;
    KeyedRequest& mark = requests[found->second.mark()];
    mark.digest = found->second.mark();
    mark.at = std::max(mark.at, drop.at);
    mark.edition = std::max(mark.edition, found->second.edition);
    requests.erase(found);
  }
  return 0;
}

}  // namespace varde::catalog
