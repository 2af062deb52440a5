#include "coordinator/archive/archives.h"

#include "catalog/state/safekeeping_commands.h"
#include "coordinator/archive/archiver.h"
#include "coordinator/backup/backups.h"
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

}  // namespace varde
