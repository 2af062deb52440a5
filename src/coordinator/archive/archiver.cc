#include "coordinator/archive/archiver.h"

#include <spdlog/spdlog.h>

#include "base/rules.h"
#include "catalog/state/safekeeping_commands.h"
#include "coordinator/archive/chain.h"
#include "coordinator/archive/deputy.h"
#include "coordinator/archive/destination.h"
#include "coordinator/archive/losses.h"
#include "coordinator/archive/upkeep.h"
#include "coordinator/backup/backups.h"

namespace varde::archive {
namespace {

constexpr Duration kPoll = 100ms, kPause = 1s, kIndexTime = 30s, kUpkeepTime = 10min, kSaveEvery = 30s;
constexpr int kStepsBetweenUpkeep = 16;
constexpr Duration kLongestRestOfPatrol = 4min;
constexpr uint64_t kLeastBytesForABase = 256 << 20;

// A restore or an override changes the past, so no chain can go on over one.
uint64_t lineage_of(const CatalogView& view) {
  uint64_t lineage = view.restore ? view.restore->backup : 0;
  for (const auto& [name, mended] : view.history.overrides) lineage = hash64(encode(name), lineage);
  return lineage;
}

// Changes when a collection comes, goes or is redefined, and well before the list of changes is full.
auto outline_of(const CatalogView& view) {
  return std::tuple(view.archive->asked, view.definitions.revision, view.collections.size(),
                    view.archive->change_bytes > ArchiveState::kMostChangeBytes / 8);
}

// Leaves out what changes by itself. Older horizons are true as well, since the chain has all that came
// after.
uint64_t digest_of(CatalogueCopy copy) {
  Manifest& manifest = copy.manifest;
  manifest.at = Timestamp{raw(manifest.at) / Duration(1h).count()};
  std::tie(manifest.edition, manifest.lead) = std::pair(0, 0s);
  manifest.history = {.eras = std::move(manifest.history.eras)};
  return hash64(encode(copy));
}

// One host's time in charge. It ends when the catalogue's record is no longer the one that it left.
class Archiver {
 public:
  Archiver(const Context& context, Scribe& scribe, Outside& outside)
      : context_(context), scribe_(scribe), outside_(outside), state_(*view().archive) {
    tasks_.spawn(keep_linking());
  }

  [[nodiscard]] bool has_ended() const {
    return ended_ || !view().archive || view().archive->id != state_.id ||
           (view().archive->progress != progress() && view().archive->progress != noting_);
  }

 private:
  [[nodiscard]] const CatalogView& view() const { return context_.catalog.view(); }
  [[nodiscard]] const ArchiveProgress& progress() const { return state_.progress; }
  [[nodiscard]] const ArchiveTerms& terms() const {
    return has_ended() ? state_.terms : view().archive->terms;
  }

  template <class Job>
  auto outside(Job job, Duration timeout = kIndexTime) {
    using Outcome = std::invoke_result_t<Job&, ObjectStore&>;
    return outside_.run(terms().destination, timeout,
                        [job = std::move(job),
                         identity = Identity(view(), terms().mark)](ObjectStore& objects) mutable -> Outcome {
                          TRY(identity.check(objects));
                          return job(objects);
                        });
  }

  // On success, the shards have kept until now all that the record has them keep.
  Task<Status> confirm() {
    CO_TRY(co_await context_.catalog.refresh(context_.deadline()));
    if (has_ended()) co_return Error{Errc::stale};
    if (progress().until == kNever ||
        (progress().lineage == lineage_of(view()) && view().horizon <= progress().until) ||
        !enforced("archive-hold"))
      co_return Done{};
    co_return co_await end_chain();
  }

  Task<Status> end_chain() {
    std::ignore = co_await note(progress().broken());
    ended_ = true;
    co_return Error{Errc::stale};
  }

  [[nodiscard]] Timestamp reached() const { return std::max(progress().until, state_.reached); }

  // A catalogue that has come back from an older image has forgotten links. They may be the only copy of
  // their commits, or the true cluster may be adding to them still. So only an operator's override or new
  // start lets it write again, in a chain that begins after them.
  Task<Status> check_nothing_is_forgotten() {
    const Standing standing = CO_TRY(co_await outside(read_standing)).value_or(Standing{});
    Timestamp recorded = standing.until, last = standing.until;
    for (const TimeSpan link : *links_) {
      recorded = std::max(recorded, is_base(link) ? link.until : link.since);
      last = std::max(last, link.until);
    }
    if (recorded <= reached()) co_return Done{};
    if (reached() != kNever && view().history.overrides.size() <= standing.overrides)
      co_return Error{
          Errc::conflict,
          "it has later moments than this cluster, which must have started from an older image of "
          "its disk. Restore them to a new cluster, or go on without them: run `varde archive stop "
          "--force`, and start it again"};
    context_.clock.observe(last + 1ns);
    if (progress().until == kNever) co_return Done{};
    co_return co_await end_chain();
  }

  Task<Status> write_down_standing() {
    const Standing standing{reached(), view().history.overrides.size(), terms().step, terms().retention,
                            terms().hold};
    co_return co_await outside(
        [standing](ObjectStore& objects) { return write_standing(objects, standing); });
  }

  Task<Status> note(ArchiveProgress wanted, std::set<CollectionId> taken = {}) {
    noting_ = wanted;
    catalog::command::NoteArchive command{state_.id, progress(), wanted, std::move(taken)};
    const Status noted = co_await context_.catalog.safekeep({std::move(command)}, context_.deadline());
    ended_ |= !noted;
    if (noted) state_.progress = std::move(wanted);
    co_return has_ended() ? Status(Error{Errc::stale}) : Done{};
  }

  Task<> keep_linking() {
    for (int failures = 0; !has_ended();) {
      const Instant began = context_.env.now();
      const auto outline = outline_of(view());
      const Status linked = co_await add_link();
      if (has_ended()) break;
      // The first may only have found that a host is dead.
      failures = linked ? 0 : failures + 1;
      if (failures > 1 && (progress().trouble.empty() || failures % 16 == 0)) {
        spdlog::warn("the archive is stuck: {}", linked.error().detail);
        ArchiveProgress troubled = progress();
        troubled.trouble = linked.error().detail;
        std::ignore = co_await note(std::move(troubled));
      }
      co_await sleep(context_.env, failures > 1 ? std::min(kPause, terms().step) : kPoll);
      while (linked && !has_ended() && !has_finished_base() && !has_news_of_losses_ &&
             context_.env.now() < began + terms().step &&
             (outline == outline_of(view()) || context_.env.now() < began + kPause))
        co_await sleep(context_.env, kPoll);
    }
  }

  [[nodiscard]] bool has_finished_base() const {
    return progress().base && links_->contains({kNever, progress().base->at});
  }

  // A restore then loads at most about twice the map, and the older base can expire.
  [[nodiscard]] bool needs_a_base() const {
    const ArchiveProgress& now = progress();
    if (now.base) return false;
    return now.until == kNever || now.restorable.empty() || now.restorable.back().until < now.until ||
           now.link_bytes > std::max(now.base_bytes, kLeastBytesForABase) ||
           are_far_apart(now.last_base, now.until) || are_far_apart(now.until, now.last_base);
  }

  [[nodiscard]] bool are_far_apart(Timestamp first, Timestamp second) const {
    return view().history.date_of(first) + terms().retention < view().history.date_of(second);
  }

  Task<Status> add_link() {
    if (!links_) links_ = CO_TRY(co_await outside(list_links));
    if (!sketch_) {
      CO_TRY(co_await check_nothing_is_forgotten());
      if (!std::exchange(has_begun_, true)) {
        // Those of an earlier start have no record that would say which are sound.
        if (reached() == kNever) co_await patrol();
        inherited_ = unlisted_in(state_, *links_);
        tasks_.spawn(keep_patrolling());
        if (progress().base && progress().base->at != kNever) tasks_.spawn(write_base(progress().base->at));
        tasks_.spawn(keep_up());
      }
      CO_TRY(co_await begin_link());
    }
    while (!sketch_->left.empty()) CO_TRY(co_await scribe_.advance(*sketch_, terms()));
    CO_TRY(co_await confirm());
    const Link& link = sketch_->link;
    CO_TRY(co_await outside(
        [link, format = view().format](ObjectStore& objects) { return write_link(objects, link, format); }));
    links_->insert(link.span);

    ArchiveProgress next = progress();
    next.until = link.span.until;
    next.link_bytes += link.bytes();
    if (link.precedes_a_base) {
      next.base->at = next.until;
      next.link_bytes = 0;
    } else if (has_finished_base()) {
      next.last_base = std::exchange(next.base, {})->at;
      next.base_bytes =
          CO_TRY(co_await outside([at = next.last_base](ObjectStore& objects) -> Result<uint64_t> {
            return TRY(read_link(objects, {kNever, at})).bytes();
          }));
    }
    std::set<TimeSpan> sound = *links_;
    std::erase_if(sound, [&](TimeSpan span) {
      return damaged_.contains(span) || lost_.contains(span) || inherited_.contains(span);
    });
    has_news_of_losses_ = false;
    next.restorable = co_await offload(context_.env, Work::costly,
                                       [sound = std::move(sound)] { return restorable_in(sound); });
    next.trouble = base_trouble_.empty() ? upkeep_trouble_ : base_trouble_;
    if (next.trouble.empty() && !lost_.empty()) next.trouble = lost_.rbegin()->second;
    if (next.trouble.empty()) next.trouble = index_trouble_;
    CO_TRY(co_await note(std::move(next), link.whole));
    has_listed_ = true;
    if (link.precedes_a_base) tasks_.spawn(write_base(link.span.until));
    sketch_.reset();
    co_return co_await write_down_standing();
  }

  Task<Status> begin_link() {
    CO_TRY(co_await confirm());
    if (view().restoring() || !view().history.unmended().empty())
      co_return Error{Errc::unavailable,
                      "it waits for the end of a restore, or of the mending after an override"};
    if (needs_a_base()) {
      ArchiveProgress next = progress();
      next.base = {context_.env.random().next()};
      if (next.until == kNever) {
        // Shards hold nothing back for an archive that cannot be written to.
        CO_TRY(co_await write_down_standing());
        std::tie(next.until, next.lineage) = std::pair(context_.clock.now(), lineage_of(view()));
      }
      CO_TRY(co_await note(std::move(next)));
    }

    context_.clock.observe(progress().until + 1ns);
    const TimeSpan span{progress().until, context_.clock.now()};
    Sketch sketch{.link = {span, progress().base && progress().base->at == kNever}, .left = {{.ends = true}}};
    sketch.link.whole = view().archive->arrived;
    CatalogueCopy copy{{.id = state_.id, .at = span.until}};
    add_catalogue_to(copy.manifest, context_);
    for (const auto& [id, shelved] : view().shelved) {
      if (shelved.is_arriving()) {
        sketch.skipped[id] = id;
      } else if (shelved.at == kNever || shelved.at > span.since) {
        copy.deleted.push_back(shelved);
      }
    }
    std::optional<Sketch> base;
    if (sketch.link.precedes_a_base) {
      base = {.link = {{kNever, span.until}}, .skipped = sketch.skipped, .left = {Cursor{}}};
      base->skipped.insert(view().definitions.deleted.begin(), view().definitions.deleted.end());
      for (const auto& [end, cell] : context_.router.map().cells())
        base->link.cuts.push_back(cell.keys.begin);
    }

    std::vector<DatedChange> changes;
    for (const auto* some : {&view().archive->earlier_changes, &view().archive->changes}) {
      std::ranges::copy_if(*some, std::back_inserter(changes),
                           [&](const DatedChange& change) { return change.edition > edition_; });
    }
    const uint64_t edition = view().edition;
    // A deputy's view is older than the link's end, by the way from the leader at least.
    if (const auto outline = outline_of(view()); !context_.catalog.leading()) {
      CO_TRY(co_await confirm());
      if (outline != outline_of(view())) co_return Error{Errc::unavailable, "the collections keep changing"};
    }

    using Saved = std::pair<uint64_t, std::vector<Edition>>;
    auto save = [span, base = std::move(base), copy = std::move(copy), changes = std::move(changes),
                 known = digest_](ObjectStore& objects) mutable -> Result<Saved> {
      if (base) {
        base->link.editions = {{span, TRY(write_part(objects, base->link.span, encode(copy)))}};
        TRY(write_sealed(objects, sketch_name(span.until), encode(*base), copy.manifest.format));
      }
      const uint64_t digest = digest_of(copy);
      if (digest == known && changes.empty()) return Saved{digest, {}};
      copy.changes = std::move(changes);
      return Saved{digest, {{span, TRY(write_part(objects, span, encode(copy)))}}};
    };
    std::tie(digest_, sketch.link.editions) = CO_TRY(co_await outside(std::move(save)));
    edition_ = edition;
    sketch_ = std::move(sketch);
    co_return Done{};
  }

  // It takes hours, so links go on meanwhile, and the next archiver can take it up.
  Task<> write_base(Timestamp at) {
    std::optional<Sketch> sketch;
    Instant saved = context_.env.now();
    const auto step = [&]() -> Task<Status> {
      if (!sketch) {
        const Result<Sketch> read = co_await outside([at](ObjectStore& objects) -> Result<Sketch> {
          return decode<Sketch>(TRY(read_sealed(objects, sketch_name(at))));
        });
        if (read.is(Errc::not_found) || read.is(Errc::invalid)) co_await give_up_base();
        sketch = CO_TRY(read);
      }
      CO_TRY(co_await scribe_.advance(*sketch, terms()));
      if (!sketch->left.empty() && context_.env.now() < saved + kSaveEvery) co_return Done{};
      CO_TRY(co_await confirm());
      sketch->link.age = view().archive->age;
      CO_TRY(co_await outside([at, sketch = *sketch, format = view().format](ObjectStore& objects) {
        return sketch.left.empty() ? write_link(objects, sketch.link, format)
                                   : write_sealed(objects, sketch_name(at), encode(sketch), format);
      }));
      saved = context_.env.now();
      if (sketch->left.empty()) links_->insert(sketch->link.span);
      co_return Done{};
    };
    for (int failures = 0; !has_ended() && !links_->contains({kNever, at});) {
      const Status stepped = co_await step();
      failures = stepped ? 0 : failures + 1;
      base_trouble_ = failures > 1 ? "the new base is stuck: " + stepped.error().detail : "";
      if (!stepped) co_await sleep(context_.env, kPause);
    }
  }

  Task<> give_up_base() {
    ArchiveProgress without = progress();
    without.base.reset();
    std::ignore = co_await note(std::move(without));
    ended_ = true;
  }

  // Most parts are never read again, so only this notices that one has gone.
  Task<> patrol() {
    constexpr size_t kAtOnce = 8;
    std::erase_if(lost_, [&](const auto& loss) { return !links_->contains(loss.first); });
    bool has_seen_all = true;
    for (std::vector left(links_->begin(), links_->end()); !left.empty() && !has_ended();) {
      std::vector<TimeSpan> some;
      for (; !left.empty() && some.size() < kAtOnce; left.pop_back()) some.push_back(left.back());
      const Result<Losses> found =
          co_await outside([some](ObjectStore& objects) { return find_losses(objects, some); }, kUpkeepTime);
      has_seen_all &= bool(found);
      if (!found) continue;
      for (const TimeSpan span : some)
        has_news_of_losses_ |= (lost_.erase(span) > 0) != found->contains(span);
      lost_.insert(found->begin(), found->end());
    }
    has_patrolled_ |= has_seen_all;
  }

  // It rests for at least as long as it has worked, which spares a slow line.
  Task<> keep_patrolling() {
    while (true) {
      const Instant began = context_.env.now();
      co_await patrol();
      const Instant ended = context_.env.now();
      co_await sleep(context_.env, ended - began);
      while (context_.env.now() < ended + std::min(kStepsBetweenUpkeep * terms().step, kLongestRestOfPatrol))
        co_await sleep(context_.env, kPause / 2);
    }
  }

  Task<> keep_up() {
    Upkeep::Damage damage;
    Timestamp kept_from = kNever;  // It never goes back, even if the retention is raised.
    for (auto upkeep = std::make_shared<Upkeep>();;) {
      for (int steps = 0; steps < kStepsBetweenUpkeep; ++steps) co_await sleep(context_.env, terms().step);
      if (has_ended() || progress().until == kNever) continue;
      Upkeep::Orders orders{.head = progress().until,
                            .base = progress().base.value_or(ArchiveProgress::Base{}).at,
                            .step = terms().step,
                            .format = view().format,
                            .aged = view().archive->age - terms().retention,
                            .first_age = view().archive->first_age};
      for (const TimeSpan link : *links_ | std::views::take_while(is_base)) {
        if (are_far_apart(link.until, orders.head)) orders.dated = link.until;
      }
      Result<bool> busy = true;
      while (busy && *busy)
        busy = co_await outside(
            [upkeep, orders](ObjectStore& objects) { return upkeep->step(objects, orders); }, kUpkeepTime);
      kept_from = std::max(kept_from, busy ? upkeep->kept_from() : orders.dated);
      if (!busy) {
        upkeep_trouble_ = busy.error().detail;
        upkeep = std::make_shared<Upkeep>();  // Its job may still be running.
        continue;
      }
      // Once may be because another archiver was merging the same links.
      const Upkeep::Damage earlier = std::exchange(damage, upkeep->take_damage());
      upkeep_trouble_ = damage.empty() ? "" : damage.rbegin()->second;
      damaged_.clear();
      for (const auto& [span, why] : damage) {
        if (earlier.contains(span) || inherited_.contains(span)) damaged_.insert(span);
      }
      if (has_patrolled_) inherited_.clear();
      std::set<TimeSpan> links = upkeep->links();
      std::ranges::copy_if(*links_, std::inserter(links, links.end()), [&](TimeSpan link) {
        return link.until > orders.head || link == TimeSpan{kNever, orders.base};
      });
      links_ = std::move(links);
      co_await look_for_lost_indexes(kept_from);
    }
  }

  // A link without its index is in no listing, so only the moments that have gone with it tell.
  Task<> look_for_lost_indexes(Timestamp kept_from) {
    // What the last archiver listed may have expired since, under another retention.
    if (has_listed_) owed_.insert(progress().restorable.begin(), progress().restorable.end());
    auto find_spans = [links = *links_] { return restorable_in(links); };
    const std::vector<TimeSpan> spans = co_await offload(context_.env, Work::costly, std::move(find_spans));
    const std::optional<Timestamp> lost = keep_vanished(owed_, spans, kept_from);
    index_trouble_ =
        lost ? fmt::format("an index is missing, which leaves a gap from {:016x}", raw(*lost)) : "";
  }

  const Context& context_;
  Scribe& scribe_;
  Outside& outside_;
  ArchiveState state_;
  std::optional<ArchiveProgress> noting_;
  bool has_begun_ = false, ended_ = false;
  std::optional<std::set<TimeSpan>> links_;  // Those at the destination.
  std::optional<Sketch> sketch_;
  uint64_t digest_ = 0, edition_ = 0;  // Of the last copy of the catalogue in the chain.
  std::string base_trouble_, upkeep_trouble_, index_trouble_;
  std::set<TimeSpan> owed_;       // Moments that were listed, until upkeep has found their indexes.
  std::set<TimeSpan> damaged_;    // Links that upkeep cannot read.
  Losses lost_;                   // As the patrol found them.
  std::set<TimeSpan> inherited_;  // They stay unlisted until both have looked for themselves.
  bool has_patrolled_ = false, has_news_of_losses_ = false, has_listed_ = false;
  Scope tasks_;
};

// An archive that is stuck may take half of the room that a disk had when it began to hold versions back.
class DiskWatch {
 public:
  Task<> look(const Context& context) {
    const CatalogView& view = context.catalog.view();
    const ArchiveProgress& progress = view.archive->progress;
    const bool holds = view.horizon >= progress.until || (progress.base && !progress.trouble.empty());
    if (!holds || progress.until == kNever) {
      room_ = 0;
      co_return;
    }
    const uint64_t free = context.env.disk().free_bytes();
    room_ = std::max(room_, free);
    if (free > room_ / 2) co_return;
    // One whose step is longer than the recent window holds versions too, and only needs to be asked.
    if (progress.trouble.empty() && std::exchange(hurried_from_, progress.until) != progress.until) {
      hurried_at_ = context.env.now();
      const Status asked =
          co_await context.catalog.safekeep({catalog::command::HurryArchive{}}, context.deadline());
      if (!asked) hurried_from_ = kNever;
      co_return;
    }
    if (progress.trouble.empty() && context.env.now() < hurried_at_ + kTimeToHurry) co_return;
    spdlog::warn("the archive will have a gap, since this disk has no room for what it has yet to get");
    catalog::command::NoteArchive give_up{view.archive->id, progress, progress.broken()};
    std::ignore = co_await context.catalog.safekeep({std::move(give_up)}, context.deadline());
  }

 private:
  static constexpr Duration kTimeToHurry = 5s;

  uint64_t room_ = 0;
  Timestamp hurried_from_ = kNever;
  Instant hurried_at_{};
};

}  // namespace

Task<> keep_archive(const Context& context, Scribe& scribe, Outside& outside) {
  const Catalog& catalog = context.catalog;
  std::optional<Archiver> archiver;
  Deputy deputy(context, outside);
  for (DiskWatch disk;;) {
    co_await sleep(context.env, deputy.keeps_the_archive() ? kPause / 4 : 2 * kPause);
    if (archiver && (archiver->has_ended() || !deputy.keeps_the_archive())) archiver.reset();
    if (!catalog.view().archive) continue;
    if (!archiver && deputy.keeps_the_archive()) archiver.emplace(context, scribe, outside);
    co_await disk.look(context);
  }
}

}  // namespace varde::archive
