#include "coordinator/archive/arrivals.h"

#include <spdlog/spdlog.h>

#include "base/rules.h"
#include "catalog/state/arrivals.h"
#include "catalog/state/collections.h"
#include "coordinator/rules/fence.h"
#include "coordinator/search/counts.h"

namespace varde {
namespace {

namespace command = catalog::command;

constexpr Duration kPoll = 50ms;
constexpr uint64_t kQuicklyCounted = 10'000;

struct Copying {
  archive::Sketch sketch{.left = {archive::Cursor{}}};
  uint64_t features = 0;
};

bool is_back(const CatalogView& view, CollectionId id, const std::string& name) {
  const auto found = view.collections.find(name);
  return found != view.collections.end() && found->second.request == Arrivals::undeletion(id, name) &&
         !catalog::find_deleted(view, id);
}

// Of an undeletion that has begun, for a request that has no record to tell it.
Result<bool> apparent_outcome(const CatalogView& view, CollectionId id, const std::string& name) {
  const uint64_t request = Arrivals::undeletion(id, name);
  if (catalog::arrival_for(view, request) != nullptr) return false;
  const Result<const Shelved*> original = catalog::find_deleted(view, id);
  if (is_back(view, id, name) ||
      (!original && std::ranges::count(view.tombstones, request, &Tombstone::made_by) > 0))
    return true;
  if (!original) return original.error();
  TRY(catalog::check_name_is_free(view, name));
  return Error{Errc::conflict, "the undeletion was called off, and the deleted collection is still kept"};
}

}  // namespace

Arrivals::Arrivals(const Context& context, archive::Scribe& scribe) : context_(context), scribe_(scribe) {
  chores_.spawn(keep_undeleting());
}

uint64_t Arrivals::undeletion(CollectionId id, std::string_view name) { return hash64(name, id) | 1; }

Task<Status> Arrivals::prepare(Instant deadline) {
  co_return harmless(co_await context_.catalog.refresh(deadline));
}

Task<Status> Arrivals::begin(Shelved copy, Timestamp whole_from, std::vector<Tear> tears, Errand errand) {
  Collection& collection = copy.collection;
  collection.ending = {};
  return context_.catalog.safekeep({command::BeginArrival{std::move(copy), whole_from, std::move(tears)}},
                                   std::move(errand));
}

Task<Result<uint64_t>> Arrivals::begin_restore(Shelved copy, Timestamp whole_from, std::vector<Tear> tears,
                                               Instant deadline) {
  CO_TRY(co_await prepare(deadline));
  if (copy.at > context_.clock.now()) {
    co_return Error{
        Errc::unprocessable,
        "its timestamps are ahead of this cluster's: restore it to a new cluster, and export it from there"};
  }
  const uint64_t run = copy.restore;
  CO_TRY(co_await begin(std::move(copy), whole_from, std::move(tears), deadline));
  const Shelved* begun = catalog::arrival_for(context_.catalog.view(), run);
  if (begun == nullptr) co_return catalog::try_has_ended();
  co_return begun->restore;
}

// A shard whose override the catalogue has yet to hear of answers no count.
Task<Status> Arrivals::check_whole(Reader& reader, uint64_t number, CollectionId copy, uint64_t features) {
  const Predicate all = *Predicate::compile({.collection = copy, .ids_only = true});
  reader.allow_time_for(all);
  const auto found = CO_TRY(harmless(co_await count_matches(reader, all, {{ReadTime::Mode::fresh}}))).count;
  if (found == static_cast<decltype(Answer::count)>(features) || !enforced("whole-copies")) co_return Done{};
  const Error why = fail(Errc::conflict, "the copy had {} features instead of {}, and was dropped: try again",
                         found, features);
  const Status abandoned =
      co_await context_.catalog.safekeep({command::AbandonArrival{number, why}}, reader.deadline());
  if (abandoned.is(Errc::stale)) co_return Done{};  // It has arrived or ended since, as the finish will tell.
  CO_TRY(abandoned);
  spdlog::error("collection number {}: {}", copy, why.detail);
  co_return why;
}

Task<Status> Arrivals::finish(uint64_t number, uint64_t features) {
  const Instant usual = context_.deadline();
  Reader reader(context_, usual);  // A large count earns it more time.
  CO_TRY(co_await prepare(reader.deadline()));
  // No try gets a number that a client already has, so one that is not found now cannot be finished below.
  if (const Shelved* copy = context_.catalog.view().arrival_by(number))
    CO_TRY(co_await check_whole(reader, number, copy->collection.id, features));
  const Instant deadline = features < kQuicklyCounted ? usual : reader.deadline();
  CO_TRY(co_await fence_shards(context_, deadline));  // For a predecessor.
  const Timestamp now = CO_TRY(co_await Reader(context_, deadline).settled_time());
  const Status named = co_await context_.catalog.safekeep({command::FinishArrival{number, now}}, deadline);
  if (named.is(Errc::stale))
    co_return Error{Errc::unavailable, "the deletion of its predecessor has yet to reach every shard"};
  CO_TRY(named);
  // So that the hosts list it without the catalogue.
  std::ignore = co_await context_.catalog.compare_copies(deadline);
  co_return co_await fence_shards(context_, deadline);
}

Task<Result<bool>> Arrivals::begin_undeleting(CollectionId id, std::string name, Adapt adapt, Errand errand) {
  const Catalog& catalog = context_.catalog;
  CO_TRY(co_await prepare(errand.deadline));
  if (const auto found = catalog::find_deleted(catalog.view(), id); found && (*found)->at == kNever)
    CO_TRY(harmless(co_await fence_shards(context_, errand.deadline)));
  if (is_back(catalog.view(), id, name)) co_return false;
  const Shelved* original = CO_TRY(catalog::find_deleted(catalog.view(), id));
  if (original->at == kNever) co_return Error{Errc::unavailable, "its deletion has yet to reach every shard"};
  Shelved copy{.collection = original->collection,
               .at = original->at,
               .restore = undeletion(id, name),
               .original = id};
  // An old copy beside the real one must not refuse edits of the lines.
  if (std::exchange(copy.collection.name, name) != name) {
    if (copy.collection.rules) copy.collection.rules->forget_others();
    if (copy.collection.proposal) copy.collection.proposal->rules.forget_others();
  }
  // The deletion has refused the request for a proposal. That of an earlier arrival has rules that stood.
  if (auto& proposal = copy.collection.proposal;
      proposal && proposal->id != hash64(encode(id), copy.collection.request))
    proposal.reset();
  CO_TRY(adapt(*original, copy.collection));
  const Status begun =
      co_await begin(std::move(copy), catalog.view().history_since(id), {}, std::move(errand));
  if (begun.is(Errc::exists) && is_back(catalog.view(), id, name)) co_return false;
  CO_TRY(begun);
  co_return true;
}

Task<Result<bool>> Arrivals::await_undeletion(CollectionId id, std::string name,
                                              std::optional<KeyedRequest> record, Instant until) {
  Catalog& catalog = context_.catalog;
  const auto outcome = [&]() -> Result<bool> {
    if (const KeyedRequest* now = record ? catalog.view().request_with(record->digest) : nullptr)
      record = *now;
    if (record && record->refusal) return *record->refusal;
    if (record && record->proposal == 0) return true;
    return apparent_outcome(catalog.view(), id, name);
  };
  while (!CO_TRY(outcome())) {
    if (context_.env.now() >= until) co_return false;
    co_await sleep(context_.env, kPoll);
    std::ignore = co_await catalog.refresh(until);
  }
  co_return true;
}

// The catalogue's next leader starts again, which stores nothing twice.
Task<> Arrivals::keep_undeleting() {
  const Catalog& catalog = context_.catalog;
  for (std::map<CollectionId, Copying> copies;;) {
    co_await sleep(context_.env, catalog.leading() ? 250ms : 2s);
    std::map<CollectionId, Copying> earlier = std::exchange(copies, {});
    if (!catalog.leading() || !catalog.view().history.unmended().empty()) continue;
    for (const auto& [id, shelved] : catalog.view().shelved) {
      if (!shelved.is_arriving() || shelved.original == 0) continue;
      copies[id] = earlier.contains(id) ? std::move(earlier[id]) : Copying{};
    }
    for (auto& [id, copying] : copies) {
      auto& [sketch, features] = copying;
      const auto is_due = [&] {
        const auto found = catalog.view().shelved.find(id);
        return catalog.leading() && found != catalog.view().shelved.end() && found->second.is_arriving();
      };
      if (!is_due()) continue;
      const uint64_t number = catalog.view().shelved.at(id).restore;
      while (!sketch.left.empty() && is_due() && co_await scribe_.advance(sketch, number, &features)) {
      }
      if (sketch.left.empty() && is_due()) std::ignore = co_await finish(number, features);
    }
  }
}

}  // namespace varde
