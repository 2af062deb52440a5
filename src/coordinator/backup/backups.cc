#include "coordinator/backup/backups.h"

#include <fmt/format.h>

#include <deque>
#include <set>

#include "catalog/state/state.h"
#include "coordinator/commit/plan.h"
#include "coordinator/search/cells.h"
#include "coordinator/workspace/draft.h"

namespace varde {
namespace {

constexpr Duration kPinLifetime = 10min;
constexpr Duration kFurthestAhead = 365 * 24h;

// A timestamp does not name its cluster. So a restored one leaps over those that the backup's cluster gave
// out later, or gives out still. The leap is random, to part it from other restores of the same backup too.
constexpr Duration kShortestLeap = 24h, kLongestLeap = 8 * 24h;

// A page's features may each lie over thousands of shards, so it is sent in waves of about this size.
constexpr size_t kWaveBytes = 8 << 20;
// A shard applies its share in one turn, so a cluster that is in use gets smaller ones.
constexpr size_t kEntryBytes = 1 << 20, kLeastRowBytes = 256, kGentlerInUse = 8;
constexpr Duration kRelief = 200ms;

// By this host's map: the versions that each cell in some ranges should hold.
class Shares {
 public:
  Shares(const Context& context, std::vector<KeyRange> ranges)
      : context_(context), ranges_(std::move(ranges)) {}

  void add(const LayerVersion& version) {
    const Feature feature(version.feature);
    const std::set<KeyRange> cells = cells_of(feature);
    const size_t largest = largest_whole_copy(context_.catalog.view().settings.copy_bytes, cells.size() - 1);
    LayerVersion copy = version;
    if (auto stub = cells.size() > 1 ? stub_for(feature, largest) : std::nullopt)
      copy.feature = stubs_.emplace_back(*std::move(stub));
    for (const KeyRange cell : cells) {
      auto range = std::ranges::upper_bound(ranges_, cell.begin, {}, &KeyRange::end);
      for (; range != ranges_.end() && range->begin < cell.end; ++range) {
        const KeyRange keys{std::max(cell.begin, range->begin), std::min(cell.end, range->end)};
        bytes_ +=
            shares_[keys].emplace_back(keys.contains(feature.id().home) ? version : copy).feature.size();
      }
    }
  }

  [[nodiscard]] size_t bytes() const { return bytes_; }
  [[nodiscard]] const std::map<KeyRange, std::vector<LayerVersion>>& by_keys() const { return shares_; }

 private:
  [[nodiscard]] std::set<KeyRange> cells_of(Feature feature) const {
    std::set<KeyRange> cells;
    const auto add_cells = [&](const GridBox& box) {
      for_each_cell(context_.router, box, {}, [&](Key /*key*/, KeyRange cell) {
        cells.insert(cell);
        return true;
      });
    };
    add_cells(box_of(feature.id().home));
    feature.cover(add_cells);
    return cells;
  }

  const Context& context_;
  std::vector<KeyRange> ranges_;  // In order.
  std::map<KeyRange, std::vector<LayerVersion>> shares_;
  std::deque<Bytes> stubs_;
  size_t bytes_ = 0;
};

// The ranges that are left: what a shard turns out not to own, or has no room for yet.
Task<Result<std::vector<KeyRange>>> send_shares(const Context& context, const Shares& shares,
                                                const RestoreRequest& blank, Instant deadline) {
  std::vector<Task<Result<RestoreRequest::Reply>>> calls;
  calls.reserve(shares.by_keys().size());
  for (const auto& [keys, share] : shares.by_keys()) {
    RestoreRequest request = blank;
    std::tie(request.key, request.versions) = std::pair(keys.begin, encode(share));
    calls.push_back(context.router.call(std::move(request), deadline));
  }
  const auto ends = co_await all(context.env, std::move(calls));
  std::vector<KeyRange> left;
  bool needs_relief = false;
  auto next = ends.begin();
  for (const auto& [keys, share] : shares.by_keys()) {
    const Result<RestoreRequest::Reply>& reply = *next++;
    const bool is_put_off = reply.is(Errc::overloaded) && context.env.now() + 2 * kRelief < deadline;
    needs_relief |= is_put_off;
    if (!reply && !is_put_off) co_return reply.error();
    if (const Key end = is_put_off ? keys.begin : reply->end; end < keys.end) left.push_back({end, keys.end});
  }
  if (needs_relief) co_await sleep(context.env, kRelief);
  co_return left;
}

Duration present_lead(const Context& context) {
  const ClockReading reading = context.clock.reading();
  return std::max<Duration>(reading.agreed_lead.value_or(reading.own_lead), 0s);
}

std::vector<Pin> snapshots_by(const CatalogView& view, Timestamp time) {
  std::vector<Pin> pins;
  for (const auto& [at, pin] : view.pins) {
    if (pin.kind == Pin::Kind::snapshot && at <= time) pins.push_back(pin);
  }
  return pins;
}

// An override may lose parts that were acknowledged, and nobody knows which.
Status check_not_overridden(const CatalogView& view) {
  if (view.history.overrides.empty() || (view.restore && view.restore->finished)) return Done{};
  return Error{Errc::exists, "a restore needs a new cluster, and this one may have lost data to an override"};
}

}  // namespace

void add_catalogue_to(Manifest& manifest, const Context& context) {
  const CatalogView& view = context.catalog.view();
  manifest.pins = snapshots_by(view, manifest.at);
  manifest.definitions = view.definitions;
  manifest.edition = view.edition;
  manifest.format = view.format;
  manifest.history = view.history;
  manifest.history.overrides.clear();
  manifest.history.compared.clear();
  manifest.history.origin = origin_of(view);
  std::erase_if(manifest.history.eras, std::not_fn(is_possible));  // Only a wrong clock makes others.
  manifest.tombstones = view.tombstones;
  manifest.requests = view.requests;
  if (view.restore) {
    manifest.gaps = view.restore->earlier;
    manifest.gaps.push_back({view.restore->at, view.restore->resumed});
  }
  manifest.lead = present_lead(context);
  for (const auto& [name, collection] : view.collections) manifest.collections.push_back(collection);
  manifest.accounts.insert(view.accounts.begin(), view.accounts.end());
  manifest.access = view.access;
  manifest.revoked = view.barred.certificates;
}

Status check_not_far_ahead(const Manifest& manifest, Timestamp now) {
  if (manifest.taken() <= now + kFurthestAhead) return Done{};
  return Error{Errc::unprocessable, "the backup's time is more than a year ahead of the clock"};
}

Task<Result<RestoreRequest>> way_into(const Context& context, uint64_t restore) {
  const auto find = [&]() -> std::optional<RestoreRequest> {
    const CatalogView& view = context.catalog.view();
    const uint64_t copy_bytes = view.settings.copy_bytes;
    if (view.restoring() && view.restore->backup == restore)
      return RestoreRequest{0, {}, view.restore->at, view.restore->edition, copy_bytes};
    if (const Shelved* copy = view.arrival_by(restore))
      return RestoreRequest{0, {}, copy->at, view.edition, copy_bytes, copy->collection.id};
    return std::nullopt;
  };
  if (!find()) CO_TRY(co_await context.catalog.refresh(context.deadline()));
  if (const std::optional<RestoreRequest> blank = find()) co_return *blank;
  co_return Error{Errc::conflict, "that backup is not being restored"};
}

Task<Status> spread(const Context& context, std::vector<LayerVersion> versions, RestoreRequest blank) {
  if (blank.arriving != 0) {
    std::erase_if(versions, [](const LayerVersion& one) {
      return one.layer.space != kLiveMap || !one.layer.is_of_a_collection();
    });
    for (LayerVersion& version : versions) version.layer.collection = blank.arriving;
  }
  const size_t gentler = blank.arriving != 0 ? kGentlerInUse : 1;
  for (auto next = versions.begin(); next != versions.end();) {
    const auto first = next;
    const Instant deadline = context.deadline();
    Shares wave(context, {KeyRange{}});
    for (size_t bytes = 0;
         next != versions.end() && wave.bytes() < kWaveBytes && bytes * gentler < kEntryBytes; ++next) {
      bytes += std::max(next->feature.size(), kLeastRowBytes);
      wave.add(*next);
    }
    std::vector<KeyRange> left = CO_TRY(co_await send_shares(context, wave, blank, deadline));
    while (!left.empty()) {
      Shares again(context, std::move(left));
      for (const LayerVersion& version : std::span(first, next)) again.add(version);
      left = CO_TRY(co_await send_shares(context, again, blank, deadline));
    }
  }
  co_return Done{};
}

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
  std::ranges::copy(snapshots_by(catalog.view(), manifest.at), std::back_inserter(manifest.pins));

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
  std::vector<Pin> pins = std::move(manifest.pins);  // Only these are pinned for the backup.
  add_catalogue_to(manifest, context_);
  manifest.pins = std::move(pins);
  co_return std::move(manifest);
}

Task<Result<ArchiveRequest::Reply>> Backups::read(ArchiveRequest request) {
  if (request.since || request.ends) co_return Error{Errc::invalid, "a backup has only one moment"};
  // Shards need no more. The rest comes from the manifest, whose format this host may not have heard of.
  request.definitions = {.deleted = std::move(request.definitions.deleted)};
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
  CO_TRY(check_not_overridden(context_.catalog.view()));
  CO_TRY(check_not_far_ahead(manifest, context_.clock.now()));
  // First, because the horizon moves up to that time, and the catalogue ignores requests from below it.
  if (const CatalogView& view = context_.catalog.view();
      view.collections.empty() && view.definitions.deleted.empty())
    context_.clock.observe(manifest.at);
  // However old the backup is, its cluster may be that far ahead still.
  const Timestamp source_now =
      context_.clock.now() + std::max<Duration>(manifest.lead - present_lead(context_), 0s);
  const Timestamp resumed = source_now + context_.env.random().between(kShortestLeap, kLongestLeap);
  co_return co_await context_.catalog.begin_restore(manifest.id, manifest.at, resumed,
                                                    std::move(manifest.pins), context_.deadline());
}

Task<Status> Backups::restore(uint64_t backup, BytesView page) {
  const RestoreRequest blank = CO_TRY(co_await way_into(context_, backup));
  std::vector<LayerVersion> versions = CO_TRY(checked_versions(page, blank.at));
  co_return co_await spread(context_, std::move(versions), blank);
}

Task<Status> Backups::restore_collections(uint64_t backup, std::vector<Collection> collections) {
  const Instant deadline = context_.deadline();
  catalog::command::FinishRestore some{.backup = backup, .collections = std::move(collections), .more = true};
  co_return co_await context_.catalog.finish_restore(std::move(some), deadline);
}

Task<Status> Backups::restore_instalment(Manifest some) {
  const Instant deadline = context_.deadline();
  const RestoreRequest way = CO_TRY(co_await way_into(context_, some.id));
  if (way.arriving != 0 || way.at != some.at)
    co_return Error{Errc::conflict, "another time is being restored"};
  if (!some.pins.empty())
    CO_TRY(co_await context_.catalog.begin_restore(some.id, some.at, kNever, std::move(some.pins), deadline));
  catalog::command::FinishRestore more{.backup = some.id,
                                       .accounts = std::move(some.accounts),
                                       .requests = std::move(some.requests),
                                       .more = true,
                                       .access = std::move(some.access)};
  co_return co_await context_.catalog.finish_restore(std::move(more), deadline);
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
  CO_TRY(co_await context_.catalog.refresh(deadline));
  CO_TRY(check_not_overridden(context_.catalog.view()));
  if (const std::optional<Restore>& restore = context_.catalog.view().restore;
      restore && restore->resumed != kNever) {
    // Every host will keep this far ahead of the wall clocks.
    const Duration lead = CO_TRY(co_await context_.catalog.await_present_lead(deadline));
    manifest.history.begin({restore->resumed, std::min(lead, manifest.lead + kLongestLeap)});
  }
  catalog::command::FinishRestore finish{manifest.id,
                                         std::move(manifest.collections),
                                         std::move(manifest.accounts),
                                         std::move(manifest.definitions),
                                         std::move(manifest.history),
                                         std::move(manifest.tombstones),
                                         std::move(manifest.gaps),
                                         std::move(manifest.requests)};
  finish.access = std::move(manifest.access);
  finish.revoked = std::move(manifest.revoked);
  co_return co_await context_.catalog.finish_restore(std::move(finish), deadline);
}

}  // namespace varde
