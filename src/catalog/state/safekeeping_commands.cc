#include "catalog/state/safekeeping_commands.h"

#include "base/rules.h"
#include "catalog/state/arrivals.h"
#include "catalog/state/collections.h"

namespace varde::catalog {
namespace {

using namespace command;

constexpr size_t kMostStoppedArchives = 64;

// Every later pin is above the present horizon, or repeats one of the present pins.
void pin_for(CatalogState& state, ArchiveProgress::Base base) {
  std::vector<Pin> pins{{.at = state.view.horizon, .until = kLatest}};
  std::ranges::copy(std::views::values(state.view.pins), std::back_inserter(pins));
  for (Pin& pin : pins) {
    std::tie(pin.kind, pin.owner, pin.lifetime) = std::tuple(Pin::Kind::backup, base.id, 0s);
    insert_pin(state, pin);
  }
}

// What comes after a base's time is the links' to keep.
void narrow_pins(CatalogState& state, ArchiveProgress::Base base) {
  std::vector<Pin> pins;
  for (auto [lease, last] = state.leases.equal_range({Pin::Kind::backup, base.id}); lease != last; ++lease)
    pins.push_back(lease->second.pin);
  release_pins(state, Pin::Kind::backup, base.id);
  for (Pin& pin : pins) {
    pin.until = std::min(pin.until, base.at);
    insert_pin(state, pin);
  }
}

void set_progress(CatalogState& state, ArchiveProgress wanted) {
  ArchiveState& archive = *state.view.archive;
  const auto was = archive.progress.base.value_or(ArchiveProgress::Base{});
  const auto now = wanted.base.value_or(ArchiveProgress::Base{});
  if (was.id != now.id) {
    if (archive.progress.base) release_pins(state, Pin::Kind::backup, was.id);
    if (wanted.base) pin_for(state, now);
  } else if (was.at != now.at) {
    narrow_pins(state, now);
  }
  if (wanted.until != archive.progress.until) archive.stuck = 0s;
  if (wanted.until != archive.progress.until && state.view.format >= kDatedArchiveFormat) {
    archive.reached = std::max({archive.reached, archive.progress.until, wanted.until});
    archive.earlier_changes = std::exchange(archive.changes, {});
    archive.change_bytes = 0;
    if (wanted.until == kNever) archive.earlier_changes.clear();
  }
  archive.progress = std::move(wanted);
}

Status take(CatalogState& state, const StartArchive& start) {
  std::optional<ArchiveState>& archive = state.view.archive;
  if (archive && archive->terms.destination.location != start.terms.destination.location)
    return archived_elsewhere(archive->terms);
  if (!archive) archive = ArchiveState{start.id};
  archive->terms = start.terms;
  ++archive->asked;
  return Done{};
}

Status take(CatalogState& state, const HurryArchive& /*hurry*/) {
  if (state.view.archive) ++state.view.archive->asked;
  return Done{};
}

Status take(CatalogState& state, const StopArchive& /*stop*/) {
  if (!state.view.archive) return Done{};
  set_progress(state, {});
  if (state.view.format >= kDatedArchiveFormat) {
    const ArchiveTerms& terms = state.view.archive->terms;
    std::vector<StoppedArchive>& stopped = state.view.stopped_archives;
    std::erase_if(stopped, [&](const auto& one) { return one.location == terms.destination.location; });
    if (stopped.size() == kMostStoppedArchives) stopped.erase(stopped.begin());
    stopped.push_back(
        {terms.destination.location, state.view.archive->reached, terms.step, terms.retention, terms.hold});
  }
  state.view.archive.reset();
  return Done{};
}

Status take(CatalogState& state, const NoteArchive& note) {
  std::optional<ArchiveState>& archive = state.view.archive;
  if (!archive || archive->id != note.id || archive->progress != note.was) return Error{Errc::stale};
  set_progress(state, note.wanted);
  for (const CollectionId id : note.taken) archive->arrived.erase(id);
  return Done{};
}

Status take(CatalogState& state, const DatedChange& change) {
  if (!state.view.archive) return Done{};
  ArchiveState& archive = *state.view.archive;
  if (archive.change_bytes > ArchiveState::kMostChangeBytes) archive.changes.pop_back();
  archive.change_bytes += change.what.size();
  const bool fits = archive.change_bytes <= ArchiveState::kMostChangeBytes;
  archive.changes.push_back(fits ? change : DatedChange{change.edition});
  return Done{};
}

Status take(CatalogState& state, const NoteRestore& note) {
  if (state.view.restoring() && state.view.restore->backup == note.backup) state.view.restored_to = note.mark;
  return Done{};
}

Status take(CatalogState& state, const BeginArrival& begin) { return begin_arrival(state, begin); }
Status take(CatalogState& state, const FinishArrival& finish) { return finish_arrival(state, finish); }
Status take(CatalogState& state, const AbandonArrival& abandon) { return abandon_arrival(state, abandon); }
Status take(CatalogState& state, const Purge& which) { return purge(state, which.id); }

// A backup or a base that began before the deletion lists the collection, with its history.
bool is_being_backed_up(const CatalogState& state, const Shelved& deleted) {
  const std::ranges::subrange leases(state.leases.lower_bound({Pin::Kind::backup, 0}),
                                     state.leases.upper_bound({Pin::Kind::backup, UINT64_MAX}));
  return state.view.format >= kDatedArchiveFormat && std::ranges::any_of(leases, [&](const auto& lease) {
           return deleted.at == kNever || lease.second.pin.at <= deleted.at;
         });
}

}  // namespace

Result<uint64_t> run(CatalogState& state, const Safekeep& safekeep) {
  TRY(std::visit([&](const auto& step) { return take(state, step); }, safekeep.step));
  advance_safekeeping(state, 0s);
  return 0;
}

Error archived_elsewhere(const ArchiveTerms& running) {
  return fail(Errc::exists, "the cluster is being archived to {}; run `varde archive stop` first",
              running.destination.location);
}

// A backup's pin without an end holds the horizon too.
Timestamp advance_safekeeping(CatalogState& state, Duration elapsed) {
  CatalogView& view = state.view;
  if (std::optional<ArchiveState>& archive = view.archive) {
    if (view.format >= kDatedArchiveFormat) archive->age = state.age;
    if (archive->first_age == 0s) archive->first_age = archive->age;
    // The first tick after a link also counts the time before it, so it only starts the clock.
    archive->stuck += archive->stuck == 0s ? std::min<Duration>(elapsed, 1ns) : elapsed;
    if (archive->stuck > archive->terms.hold + archive->terms.step)
      set_progress(state, archive->progress.broken());
  }
  const bool holds = view.archive && view.archive->progress.until != kNever && enforced("archive-hold");
  const Timestamp archived = holds ? view.archive->progress.until : kForever;

  settle_arrivals(state);
  std::erase_if(view.shelved, [&](const auto& one) {
    const Shelved& shelved = one.second;
    const bool is_wanted = !shelved.is_arriving() && holds && (shelved.at == kNever || shelved.at > archived);
    if (shelved.left > 0s || is_wanted) return false;
    if (!shelved.is_arriving() && is_being_backed_up(state, shelved) && enforced("backup-keeps-purged"))
      return false;
    view.history.horizons.erase(one.first);
    if (shelved.is_arriving()) mark_deleted(view.definitions, one.first);
    return true;
  });
  for (auto& [id, shelved] : view.shelved) shelved.left -= std::min(shelved.left, elapsed);
  std::erase_if(view.history.whole_from,
                [&](const auto& copy) { return copy.second <= view.horizon_of(copy.first); });

  Timestamp held = archived;
  for (auto lease = state.leases.lower_bound({Pin::Kind::backup, 0});
       lease != state.leases.end() && lease->first.first == Pin::Kind::backup; ++lease) {
    if (lease->second.pin.until == kForever) held = std::min(held, lease->second.pin.at);
  }
  return held;
}

}  // namespace varde::catalog
