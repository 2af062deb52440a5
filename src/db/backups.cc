#include "db/backups.h"

#include <fmt/format.h>

#include "catalog/state.h"
#include "db/cells.h"
#include "db/draft.h"

namespace varde {
namespace {

constexpr Duration kPinLifetime = 10min;
constexpr Duration kFurthestAhead =
    365 * 24h;  // A restore moves the cluster's clock beyond the backup's time.

// A timestamp does not name its cluster. So a restored one leaps over those that the backup's cluster gave
// out later, or gives out still. The leap is random, to part it from other restores of the same backup too.
constexpr Duration kShortestLeap = 24h, kLongestLeap = 8 * 24h;

// By this host's map: the versions that each cell in the ranges should hold.
std::map<KeyRange, std::vector<LayerVersion>> divide(const Router& router,
                                                     std::span<const LayerVersion> versions,
                                                     std::span<const KeyRange> ranges) {
  std::map<KeyRange, std::vector<LayerVersion>> shares;
  for (const LayerVersion& version : versions) {
    const auto add_to_cells = [&](const GridBox& box) {
      for (const KeyRange range : ranges) {
        for_each_cell(router, box, range, [&](Key /*key*/, KeyRange cell) {
          auto& share = shares[{std::max(cell.begin, range.begin), std::min(cell.end, range.end)}];
          if (share.empty() || share.back().feature.data() != version.feature.data())
            share.push_back(version);
          return true;
        });
      }
    };
    const Feature feature(version.feature);
    add_to_cells(box_of(feature.id().home));
    feature.cover(add_to_cells);
  }
  return shares;
}

}  // namespace

Task<Result<Manifest>> Backups::begin() {
  const Instant deadline = context_.deadline();
  const uint64_t id = context_.env.random().next();
  // Before the time is chosen: while this exists, shards keep the rows of workspaces that close.
  std::vector<Pin> first{{Pin::Kind::backup, id, context_.clock.now(), std::nullopt, kPinLifetime}};
  // Unlike add_pin, this is accepted on a nearly full disk.
  const Status pinned = harmless(co_await context_.catalog.add_pins(std::move(first), deadline));
  if (pinned.is(Errc::history_gone)) co_return Error{Errc::unavailable, "this node's clock was behind"};
  CO_TRY(pinned);
  for (Unpinned unpinned;;) {
    Result<Manifest> manifest = harmless(co_await try_to_pin(id, deadline, unpinned));
    if (!manifest.is(Errc::history_gone)) co_return std::move(manifest);
    if (context_.env.now() + 1s > deadline)
      co_return Error{Errc::unavailable, "the pins in use or the collections keep changing"};
  }
}

// A base is released only after its record has changed. So a record that still names it afterwards is no
// race.
Status Backups::check_bases(const Manifest& manifest, Unpinned& unpinned) const {
  constexpr size_t kMostNamed = 20;
  std::vector<std::string> lost;
  for (const Pin& base : manifest.pins) {
    const auto [first, last] = context_.catalog.view().pins.equal_range(base.at);
    const auto holds_it = [&](const auto& held) { return held.second.owner == base.owner; };
    if (base.kind != Pin::Kind::workspace || std::any_of(first, last, holds_it)) continue;
    const Timestamp seen = unpinned.try_emplace({base.owner, base.at}, context_.clock.now()).first->second;
    if (seen < manifest.at && lost.size() < kMostNamed) lost.push_back(fmt::format("{:016x}", base.owner));
  }
  if (lost.empty()) return Done{};
  return fail(Errc::conflict,
              "these workspaces have lost their bases, as after an override, and must first be discarded: {}",
              fmt::join(lost, ", "));
}

// Errc::history_gone if an old pin was released between the reading and the pinning, or a collection was
// redefined: its features at that time need not obey its new rules. Likewise if records of keyed requests
// have gone from the catalogue to shards since that time.
Task<Result<Manifest>> Backups::try_to_pin(uint64_t id, Instant deadline, Unpinned& unpinned) {
  Reader reader(context_, deadline);
  Catalog& catalog = context_.catalog;
  const uint64_t revision = catalog.view().definitions.revision;
  Manifest manifest{.id = id, .at = CO_TRY(co_await reader.settled_time())};
  const auto add_base = [&](Feature note, Timestamp /*version*/) {
    manifest.pins.push_back(base_pin(decode_trusted<WorkspaceRecord>(note.payload())));
  };
  const Predicate everything = *Predicate::compile({});
  CO_TRY(co_await reader.for_each(everything, {ReadTime::exactly(manifest.at)}, add_base,
                                  Layer::Kind::workspaces));
  CO_TRY(co_await catalog.refresh(deadline));
  for (const auto& [at, pin] : catalog.view().pins) {
    if (pin.kind == Pin::Kind::snapshot && at <= manifest.at) manifest.pins.push_back(pin);
  }

  std::vector<Pin> own{{Pin::Kind::backup, id, manifest.at, std::nullopt, kPinLifetime}};
  for (const Pin& pin : manifest.pins) own.push_back({Pin::Kind::backup, id, pin.at, pin.area, kPinLifetime});
  const Status pinned = co_await catalog.add_pins(std::move(own), deadline);
  if (pinned.is(Errc::history_gone)) CO_TRY(check_bases(manifest, unpinned));
  CO_TRY(pinned);

  const CatalogView& view = catalog.view();
  const auto stored_since = [&](const auto& one) {
    return one.second.is_mark() && one.second.at > manifest.at;
  };
  if (view.definitions.revision != revision || std::ranges::any_of(view.requests, stored_since))
    co_return Error{Errc::history_gone};
  manifest.definitions = view.definitions;
  manifest.edition = view.edition;
  manifest.format = view.format;
  manifest.history = view.history;
  manifest.history.overrides.clear();
  if (view.format >= kLineageFormat) {
    manifest.tombstones = view.tombstones;
    manifest.requests = view.requests;
    if (view.restore) {
      manifest.gaps = view.restore->earlier;
      manifest.gaps.push_back({view.restore->at, view.restore->resumed});
    }
  }
  manifest.lead =
      std::max(context_.lead_at(manifest.at), Duration(raw(manifest.at) - raw(context_.env.wall_clock())));
  for (const auto& [name, collection] : view.collections) manifest.collections.push_back(collection);
  manifest.accounts.insert(view.accounts.begin(), view.accounts.end());
  co_return std::move(manifest);
}

Task<Result<ArchiveRequest::Reply>> Backups::read(ArchiveRequest request) {
  co_return harmless(co_await context_.router.call(std::move(request), context_.deadline()));
}

Task<Status> Backups::begin_restore(Manifest manifest) {
  CO_TRY(co_await context_.catalog.refresh(context_.deadline()));
  if (context_.catalog.view().forming)
    co_return Error{Errc::unavailable,
                    "the cluster is forming, and takes a restore once a second node has joined"};
  if (manifest.format > context_.catalog.format()) {
    co_return fail(
        Errc::unavailable,
        "the backup has format {}, which not every node has reported that it knows; see `varde status`",
        manifest.format);
  }
  if (manifest.taken() > context_.clock.now() + kFurthestAhead) {
    co_return Error{Errc::unprocessable,
                    "the backup's time is more than a year ahead of this cluster's clock"};
  }
  // First, because the horizon moves up to that time, and the catalogue ignores requests from below it.
  if (const CatalogView& view = context_.catalog.view();
      view.collections.empty() && view.definitions.deleted.empty())
    context_.clock.observe(manifest.at);
  // However old the backup is, its cluster may be that far ahead still.
  const Timestamp source_now = std::max(context_.clock.now(), context_.env.wall_clock() + manifest.lead);
  const Timestamp resumed = source_now + context_.env.random().between(kShortestLeap, kLongestLeap);
  co_return co_await context_.catalog.begin_restore(manifest.id, manifest.at, resumed,
                                                    std::move(manifest.pins), context_.deadline());
}

Task<Status> Backups::restore(uint64_t backup, BytesView page) {
  const Instant deadline = context_.deadline();
  const auto under_way = [&] {
    return context_.catalog.view().restoring() && context_.catalog.view().restore->backup == backup;
  };
  if (!under_way()) CO_TRY(co_await context_.catalog.refresh(deadline));
  if (!under_way()) co_return Error{Errc::conflict, "that backup is not being restored"};
  const Restore restore = *context_.catalog.view().restore;
  const uint64_t copy_bytes = context_.catalog.view().settings.copy_bytes;
  const std::vector<LayerVersion> versions = CO_TRY(checked_versions(page, restore.at));

  // What a shard turns out not to own is divided again.
  for (std::vector<KeyRange> left{KeyRange{}}; !left.empty();) {
    const auto shares = divide(context_.router, versions, std::exchange(left, {}));
    std::vector<Task<Result<RestoreRequest::Reply>>> calls;
    calls.reserve(shares.size());
    for (const auto& [keys, share] : shares) {
      calls.push_back(context_.router.call(
          RestoreRequest{keys.begin, encode(share), restore.at, restore.edition, copy_bytes}, deadline));
    }
    const auto ends = co_await all(context_.env, std::move(calls));
    auto reply = ends.begin();
    for (const auto& [keys, share] : shares) {
      if (const Key end = CO_TRY(*reply++).end; end < keys.end) left.push_back({end, keys.end});
    }
  }
  co_return Done{};
}

Task<Status> Backups::restore_collections(uint64_t backup, std::vector<Collection> collections) {
  const Instant deadline = context_.deadline();
  CO_TRY(co_await await_format(context_, kLineageFormat, deadline));
  catalog::command::FinishRestore some{.backup = backup, .collections = std::move(collections), .more = true};
  co_return co_await context_.catalog.finish_restore(std::move(some), deadline);
}

Task<Status> Backups::finish_restore(Manifest manifest) {
  const Instant deadline = context_.deadline();
  CO_TRY(co_await context_.catalog.refresh(deadline));
  // Also a shard that received nothing must know which history it lacks, commit above the leap, and take no
  // more pages.
  if (const std::optional<Restore> restore = context_.catalog.view().restore;
      restore && !restore->finished && restore->backup == manifest.id) {
    const RestoreRequest nothing{0, encode(std::vector<LayerVersion>{}), restore->at, restore->edition};
    CO_TRY(co_await sweep(context_, {kEverywhere}, nothing, deadline));
  }
  CO_TRY(co_await Reader(context_, deadline).settled_time());
  if (const std::optional<Restore>& restore = context_.catalog.view().restore;
      restore && context_.catalog.format() >= kHistoryFormat)
    manifest.history.begin({restore->resumed, context_.lead_at(kLatest)});
  catalog::command::FinishRestore finish{manifest.id,
                                         std::move(manifest.collections),
                                         std::move(manifest.accounts),
                                         std::move(manifest.definitions),
                                         std::move(manifest.history),
                                         std::move(manifest.tombstones),
                                         std::move(manifest.gaps),
                                         std::move(manifest.requests)};
  co_return co_await context_.catalog.finish_restore(std::move(finish), deadline);
}

}  // namespace varde
