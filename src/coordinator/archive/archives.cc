#include "coordinator/archive/archives.h"

#include "base/env/fan_out.h"
#include "catalog/state/safekeeping_commands.h"
#include "coordinator/archive/archiver.h"
#include "coordinator/archive/destination.h"
#include "coordinator/backup/backups.h"
#include "coordinator/search/reader.h"

namespace varde {
namespace {

using namespace archive;
namespace command = catalog::command;

constexpr Duration kDestinationTime = 5s, kTimeToStop = 2s, kTimeToLook = 2s, kPoll = 50ms;

std::optional<Standing> as_stopped(const CatalogView& view, const Destination& destination) {
  const auto last = std::ranges::find(view.stopped_archives, destination.location, &StoppedArchive::location);
  if (last == view.stopped_archives.end()) return std::nullopt;
  return Standing{
      .until = last->reached, .step = last->step, .retention = last->retention, .hold = last->hold};
}

// Gives the terms that an earlier archive there had. The catalogue has the last word on them, unless it has
// come back from an older image.
Result<ArchiveTerms> claim(ObjectStore& objects, const Identity& identity, ArchiveTerms terms,
                           const std::optional<Standing>& stopped, bool names_retention) {
  TRY(identity.check_free(objects));
  std::optional<Standing> standing = TRY(read_standing(objects));
  const bool is_new = TRY(list_top(objects)).empty();
  if (stopped && !is_new && (!standing || standing->until <= stopped->until)) standing = stopped;
  if (standing) {
    std::tie(terms.step, terms.retention, terms.hold) =
        std::tuple(standing->step, standing->retention, standing->hold);
  } else if (!names_retention && !TRY(list_links(objects)).empty()) {
    return Error{
        Errc::invalid,
        "the archive there does not say how long it keeps its moments: pass --keep, or retentionSeconds"};
  }
  TRY(identity.write(objects));
  return terms;
}

// A bare mount point is a folder that only this node has.
Task<Status> check_is_shared(const Context& context, Destination destination, uint64_t mark) {
  std::vector<HostId> hosts = context.catalog.hosts();
  std::erase_if(hosts, [&](HostId host) {
    return host != host_id(node_of(host), 0) || context.router.is_on_this_node(host);
  });
  const WritePart nothing{.sink = destination, .mark = mark};
  const std::vector<Result<Haul>> seen = co_await fan_out(context.env, hosts.size(), [&](size_t index) {
    return context.router.call_at(hosts[index], nothing, context.env.now() + kTimeToLook);
  });
  if (std::ranges::any_of(seen, [](const Result<Haul>& one) { return bool(one); }) ||
      std::ranges::none_of(seen, [](const Result<Haul>& one) { return one.is(Errc::io); }))
    co_return Done{};
  co_return fail(Errc::unprocessable,
                 "cannot archive to {}: no other node sees what this one writes there. Is the folder shared, "
                 "and mounted?",
                 destination.location);
}

}  // namespace

Archives::Archives(const Context& context)
    : context_(context), outside_(context.env), scribe_(context, outside_) {
  chores_.spawn(keep_archive(context, scribe_, outside_));
}

Task<Status> Archives::start(Wishes wishes, Errand errand) {
  const Instant deadline = errand.deadline;
  CO_TRY(harmless(co_await context_.catalog.refresh(deadline)));
  const CatalogView& view = context_.catalog.view();
  const uint64_t id = context_.env.random().next();
  const bool goes_on = view.archive.has_value();
  ArchiveTerms terms = goes_on ? view.archive->terms : ArchiveTerms{.mark = id};
  if (goes_on && terms.destination.location != wishes.destination.location)
    co_return catalog::archived_elsewhere(terms);
  if (!goes_on) CO_TRY(check_is_plain(wishes.destination));

  auto look = [goes_on, terms, identity = Identity(view, terms.mark),
               stopped = as_stopped(view, wishes.destination),
               names_retention = wishes.retention.has_value()](ObjectStore& objects) -> Result<ArchiveTerms> {
    if (!goes_on) return claim(objects, identity, terms, stopped, names_retention);
    TRY(identity.check(objects));
    return terms;
  };
  Result<ArchiveTerms> found = co_await outside_.run(
      wishes.destination, std::min(kDestinationTime, deadline - context_.env.now()), std::move(look));
  if (!found && context_.env.now() >= deadline)
    co_return Error{Errc::unavailable, "the catalogue left too little time to reach the destination"};
  if (!found)
    co_return fail(Errc::unprocessable, "cannot archive to {}: {}", wishes.destination.location,
                   found.error().detail);
  if (!goes_on && terms.mark != 0) CO_TRY(co_await check_is_shared(context_, wishes.destination, terms.mark));
  terms = {std::move(wishes.destination), wishes.step.value_or(found->step),
           wishes.retention.value_or(found->retention), wishes.hold.value_or(found->hold), terms.mark};
  command::StartArchive start{id, std::move(terms)};
  co_return co_await context_.catalog.safekeep({std::move(start)}, std::move(errand));
}

Task<Result<std::optional<ArchiveState>>> Archives::await_link(std::optional<Timestamp> until,
                                                               Instant deadline) {
  Catalog& catalog = context_.catalog;
  const Instant patience = deadline - kTimeToStop;
  CO_TRY(harmless(co_await catalog.refresh(deadline)));
  if (!catalog.view().archive) co_return std::nullopt;
  if (!until) until = CO_TRY(harmless(co_await Reader(context_, patience).settled_time()));
  CO_TRY(harmless(co_await catalog.safekeep({command::HurryArchive{}}, deadline)));
  while (catalog.view().archive && catalog.view().archive->reach() < *until) {
    if (context_.env.now() >= patience)
      co_return fail(Errc::unavailable, "the archive has yet to reach {:016x}", raw(*until));
    co_await sleep(context_.env, kPoll);
    std::ignore = co_await catalog.refresh(patience);
  }
  co_return catalog.view().archive;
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

}  // namespace varde
