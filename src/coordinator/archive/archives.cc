#include "coordinator/archive/archives.h"

#include "catalog/state/safekeeping_commands.h"
#include "coordinator/archive/archiver.h"
#include "coordinator/backup/backups.h"
#include "coordinator/rules/fence.h"
#include "coordinator/search/reader.h"

namespace varde {
namespace {

using namespace archive;
namespace command = catalog::command;

constexpr Duration kDestinationTime = 5s, kPoll = 50ms;

Status claim(ObjectStore& objects, const Bytes& identity) {
  const Result<Bytes> found = objects.get(kIdentity);
  if (found && *found != identity) return Error{Errc::exists, "it has another cluster's archive"};
  if (!found && !found.is(Errc::not_found)) return found.error();
  const auto is_in_the_way = [](const std::string& name) {
    return name != "lost+found" && !name.starts_with(kIdentity);
  };
  if (!found && std::ranges::any_of(TRY(objects.list("")), is_in_the_way))
    return Error{Errc::exists, "it is not empty"};
  return objects.put(kIdentity, identity);
}

}  // namespace

Archives::Archives(const Context& context)
    : context_(context), outside_(context.env), scribe_(context, outside_) {
  chores_.spawn(keep_archive(context, scribe_, outside_));
  chores_.spawn(keep_undeleting());
}

Task<Status> Archives::start(ArchiveTerms terms, Instant deadline) {
  CO_TRY(harmless(co_await context_.catalog.refresh(deadline)));
  CO_TRY(co_await await_format(context_, kArchiveFormat, deadline));
  const CatalogView& view = context_.catalog.view();
  // Otherwise the catalogue refuses it.
  if (!view.archive || view.archive->terms.destination.location == terms.destination.location) {
    // An empty folder in its place, such as a bare mount point, must not pass for the archive.
    const bool goes_on = view.archive.has_value();
    const Duration time = std::min(kDestinationTime, deadline - context_.env.now());
    const Status claimed = co_await outside_.run(
        terms.destination, time, [goes_on, identity = identity_of(view)](ObjectStore& objects) {
          return goes_on ? check_identity(objects, identity) : claim(objects, identity);
        });
    if (!claimed && context_.env.now() >= deadline)
      co_return Error{Errc::unavailable, "the catalogue left too little time to reach the destination"};
    if (!claimed)
      co_return fail(Errc::unprocessable, "cannot archive to {}: {}", terms.destination.location,
                     claimed.error().detail);
  }
  command::StartArchive start{context_.env.random().next(), std::move(terms)};
  co_return co_await context_.catalog.safekeep({std::move(start)}, deadline);
}

Task<Result<std::optional<ArchiveState>>> Archives::stop(Instant deadline) {
  Catalog& catalog = context_.catalog;
  const Instant patience = context_.env.now() + kDestinationTime;
  CO_TRY(harmless(co_await catalog.refresh(deadline)));
  if (!catalog.view().archive) co_return std::nullopt;
  const Result<Timestamp> now = co_await Reader(context_, patience).settled_time();
  CO_TRY(co_await catalog.safekeep({command::HurryArchive{}}, deadline));
  while (now && catalog.view().archive && catalog.view().archive->reach() < *now &&
         context_.env.now() < patience) {
    co_await sleep(context_.env, kPoll);
    std::ignore = co_await catalog.refresh(patience);
  }
  std::optional<ArchiveState> last = catalog.view().archive;
  CO_TRY(co_await catalog.safekeep({command::StopArchive{}}, deadline));
  co_return last;
}

Task<Result<PartReport>> Archives::take_part(uint64_t restore, PartOrder order) {
  Result<Selected> selected =
      co_await outside_.run(order.destination, kDestinationTime,
                            [order, secret = context_.catalog.view().secret](ObjectStore& objects) {
                              return select(objects, order, secret);
                            });
  if (selected.is(Errc::io) || selected.is(Errc::unavailable))
    co_return Error{Errc::not_found, selected.error().detail};  // The client may see it.
  if (!selected) co_return selected.error();
  if (order.loads) {
    const RestoreRequest blank = CO_TRY(co_await way_into(context_, restore));
    if (blank.at != order.selection.at) co_return Error{Errc::conflict, "another time is being restored"};
    CO_TRY(co_await spread(context_, std::move(selected->versions), blank));
  }
  co_return std::move(selected->report);
}

Task<Status> Archives::begin_arrival(Shelved copy, Timestamp whole_from, Instant deadline) {
  CO_TRY(harmless(co_await context_.catalog.refresh(deadline)));
  if (copy.at > context_.clock.now()) {
    co_return Error{
        Errc::unprocessable,
        "its timestamps are ahead of this cluster's: restore it to a new cluster, and export it from there"};
  }
  // The lines may have changed since, or be another cluster's.
  Collection& collection = copy.collection;
  if (collection.rules) collection.rules->not_crossed_by.clear();
  if (std::optional<Proposal>& proposal = collection.proposal; proposal && proposal->pending()) {
    proposal->rules.not_crossed_by.clear();
    proposal->id = hash64(encode(copy.restore), proposal->id);  // The original's check may be running still.
  } else {
    proposal.reset();
  }
  collection.ending = {};
  co_return co_await context_.catalog.safekeep({command::BeginArrival{std::move(copy), whole_from}},
                                               deadline);
}

Task<Status> Archives::finish_arrival(uint64_t restore, Instant deadline) {
  CO_TRY(co_await fence_shards(context_, deadline));  // For a predecessor.
  const Timestamp now = CO_TRY(co_await Reader(context_, deadline).settled_time());
  CO_TRY(co_await context_.catalog.safekeep({command::FinishArrival{restore, now}}, deadline));
  co_return co_await fence_shards(context_, deadline);
}

Task<Result<bool>> Archives::undelete(CollectionId id, std::string name, Instant deadline) {
  Catalog& catalog = context_.catalog;
  const uint64_t restore = hash64(name, id) | 1;
  const auto is_back = [&] {
    const auto found = catalog.view().collections.find(name);
    return found != catalog.view().collections.end() && found->second.request == restore;
  };
  const Instant patience = context_.env.now() + kDestinationTime;
  CO_TRY(harmless(co_await catalog.refresh(deadline)));
  if (catalog.view().shelved.contains(id) && catalog.view().shelved.at(id).at == kNever)
    CO_TRY(harmless(co_await fence_shards(context_, deadline)));
  if (is_back()) co_return true;
  const auto found = catalog.view().shelved.find(id);
  if (found == catalog.view().shelved.end() || found->second.is_arriving())
    co_return Error{Errc::not_found, "no such deleted collection is kept"};
  if (found->second.at == kNever)
    co_return Error{Errc::unavailable, "its deletion has yet to reach every shard"};
  Shelved copy{
      .collection = found->second.collection, .at = found->second.at, .restore = restore, .original = id};
  copy.collection.name = name;
  const Status begun = co_await begin_arrival(std::move(copy), catalog.view().horizon_of(id), deadline);
  if (!is_back()) CO_TRY(begun);
  while (!is_back() && context_.env.now() < patience) {
    co_await sleep(context_.env, kPoll);
    std::ignore = co_await catalog.refresh(patience);
  }
  co_return is_back();
}

// The catalogue's next leader starts again, which stores nothing twice.
Task<> Archives::keep_undeleting() {
  const Catalog& catalog = context_.catalog;
  for (std::map<CollectionId, Sketch> copies;;) {
    co_await sleep(context_.env, catalog.leading() ? 250ms : 2s);
    std::map<CollectionId, Sketch> earlier = std::exchange(copies, {});
    if (!catalog.leading()) continue;
    for (const auto& [id, shelved] : catalog.view().shelved) {
      if (shelved.original == 0 || catalog.view().collections.contains(shelved.collection.name)) continue;
      copies[id] = earlier.contains(id) ? std::move(earlier[id]) : Sketch{.left = {Cursor{}}};
    }
    for (auto& [id, sketch] : copies) {
      const auto is_due = [&] { return catalog.leading() && catalog.view().shelved.contains(id); };
      if (!is_due()) continue;
      const uint64_t restore = catalog.view().shelved.at(id).restore;
      while (!sketch.left.empty() && is_due() && co_await scribe_.advance(sketch, restore)) {
      }
      if (sketch.left.empty() && is_due())
        std::ignore = co_await finish_arrival(restore, context_.deadline());
    }
  }
}

}  // namespace varde
