// Merges and clean-up: when they start, and how their results take effect.
#include <spdlog/spdlog.h>

#include "base/finally.h"
#include "store/merge/merge_policy.h"
#include "store/merge/retry_runs.h"
#include "store/store_impl.h"

namespace varde {

using storage::Part;
using storage::Rewrite;
using storage::Run;
using storage::Sieve;
using storage::Tier;

namespace {

constexpr Duration kShortestPause = 1s, kLongestPause = 16s;  // Between looks for something to clean.
constexpr Duration kPauseAfterFailure = 10s;
constexpr ptrdiff_t kManyRuns = 10;  // Each slows every search, so merging them can wait no longer.
// A checkpoint flushes the memtables, however small, and those files soon need merging in their turn. So
// one that would free little waits.
constexpr uint64_t kWorthACheckpoint = 16 << 20;
constexpr Duration kLongestKept = 30s;

storage::Cleaned cleaned_by(const Sieve& sieve) {
  return {sieve.retention().horizon, sieve.retention().edition};
}

// Fewer are not worth a file. A small cache has the less room for the filters of those that stay behind.
uint32_t fewest_retries_to_part(const BlockCache& cache) {
  return std::clamp<uint64_t>(cache.budget_bytes() >> 16, 1, 1024);
}

bool has_many_runs(const Tier& tier) {
  return std::ranges::count_if(tier.parts, [](const Part& part) { return !part.run->has_only_retries(); }) >=
         kManyRuns;
}

struct Job {
  Rewrite rewrite;
  std::optional<Rewrite> retries;  // Of the same inputs, if those go to a file of their own.
  Status status = Done{};
  std::optional<Damaged> damage;

  bool run(Disk& disk, Duration left) {
    try {
      Result<bool> ended = rewrite.write_some(disk, left);
      if (ended && *ended && retries) ended = retries->write_some(disk, left);
      if (ended) return *ended;
      status = ended.error();
    } catch (const Damaged& found) {
      damage = found;
    }
    return true;
  }
};

}  // namespace

void Store::maintain(FunctionRef<Retention()> retention) {
  Impl& store = *impl_;
  if (store.damage) throw Damaged(*store.damage);
  bool has_missed = false;
  const Finally release([&] {
    if (!has_missed) store.upkeep.release();
  });
  const Instant now = store.context.env.now();
  store.claim_files();
  if (store.replaced_bytes > 0 && (store.replaced_bytes >= kWorthACheckpoint ||
                                   stats().unflushed_bytes == 0 || now >= store.replaced_at + kLongestKept)) {
    store.wants_checkpoint = true;
  }
  if (now >= store.next_watch) store.watch_memtables(now);
  if (store.rewriting || now < store.next_merge) return;
  store.drop_spent_runs(nullptr);

  const storage::FileUsage& usage = store.context.cache->usage();
  const auto may_need_clean_up = [&](const Tier* tier) {
    return std::ranges::any_of(tier->parts,
                               [&](const Part& part) { return storage::may_need_clean_up(part, usage); });
  };
  const auto make_sieve = [&]() -> std::shared_ptr<const Sieve> {
    Retention kept;
    const auto read = [&] {
      open_files();
      kept = retention();
    };
    has_missed = !store.upkeep.has_at_hand(*this, read);
    return has_missed ? nullptr : std::make_shared<const Sieve>(std::move(kept));
  };
  if (now >= store.next_clean_up && std::ranges::any_of(store.tiers(), may_need_clean_up)) {
    const std::shared_ptr<const Sieve> sieve = make_sieve();
    if (!sieve) return;
    store.clean_up_pause = std::clamp(2 * store.clean_up_pause, kShortestPause, kLongestPause);
    store.next_clean_up = now + store.clean_up_pause;
    store.horizon = sieve->retention().horizon;
    store.drop_spent_runs(sieve.get());
    for (Tier* tier : store.tiers()) {
      const std::vector<size_t> chosen = choose_clean_up(tier->parts, usage, *sieve);
      if (chosen.empty()) continue;
      store.clean_up_pause = {};
      store.next_clean_up = now + 2 * kShortestPause;  // Merges get a turn in between.
      store.queue_rewrite(*tier, chosen, sieve);
      return;
    }
    store.swept = store.horizon;
    if (const std::vector<size_t> chosen = choose_merge_of_retries(store.live.parts, sieve->retention());
        !chosen.empty()) {
      store.clean_up_pause = {};
      store.queue_rewrite(store.live, chosen, sieve);
      return;
    }
  }
  for (Tier* tier : store.tiers()) {
    std::vector<size_t> chosen = choose_merge(tier->parts, store.horizon);
    if (chosen.empty() && !tier->history) chosen = choose_merge_for_searches(tier->parts);
    if (chosen.empty()) continue;
    if (const std::shared_ptr<const Sieve> sieve = make_sieve()) store.queue_rewrite(*tier, chosen, sieve);
    return;
  }
}

void Store::Impl::claim_files() {
  storage::FileUsage::Claims needed;
  for (const Tier* tier : tiers()) storage::FileUsage::add_claims(tier->parts, needed);
  if (needed != claims) context.cache->usage().replace(claims, std::move(needed));
}

void Store::Impl::note_replaced(uint64_t bytes) {
  if (replaced_bytes == 0) replaced_at = context.env.now();
  replaced_bytes += bytes;
}

// Packed rows are quicker to search, and what a bulk load leaves in memory might stay there for days.
void Store::Impl::watch_memtables(Instant now) {
  constexpr Duration kWatchEvery = 3s;
  uint64_t rows = 0, visits = 0;
  for (const Part& part : live.parts) {
    if (part.run->on_disk()) continue;
    rows += part.rows();
    visits += part.run->visits;
  }
  const bool steady = rows <= watched_rows + rows / 32;
  if (steady && storage::is_worth_flushing(rows, visits) && !checkpointing) wants_checkpoint = true;
  watched_rows = rows;
  next_watch = now + kWatchEvery;
}

// Lets go of the runs that have nothing left, or nothing that the sieve keeps.
void Store::Impl::drop_spent_runs(const Sieve* sieve) {
  bool dropped_versions = false;
  for (Tier* tier : tiers()) {
    // One at a time, since judging a part may throw Damaged.
    for (auto part = tier->parts.begin(); part != tier->parts.end();) {
      const bool has_rows = part->rows() > 0;
      if (has_rows && (sieve == nullptr || !sieve->drops_all(*part))) {
        ++part;
        continue;
      }
      if (part->run->on_disk()) note_replaced(part->run->summary().bytes);
      if (has_rows) {
        dropped_versions = true;
        cleaned.raise(cleaned_by(*sieve));
      }
      if (part->run == tier->open) tier->freeze();
      part = tier->parts.erase(part);
    }
  }
  if (dropped_versions) recount();
}

// A retention stays safe however long it waits: later pins are all above its horizon.
void Store::Impl::queue_rewrite(Tier& tier, const std::vector<size_t>& places,
                                std::shared_ptr<const Sieve> sieve) {
  std::vector<std::weak_ptr<const Run>> runs;
  runs.reserve(places.size());
  for (const size_t place : places) {
    if (tier.parts[place].run == tier.open) tier.freeze();
    runs.emplace_back(tier.parts[place].run);
  }
  rewriting = true;
  context.cache->merges().push(
      [weak = weak_from_this(), &tier, runs = std::move(runs), sieve = std::move(sieve)] {
        const auto store = weak.lock();
        if (!store) return false;
        store->rewriting = false;
        try {
          store->rewriting = store->start_rewrite(tier, runs, sieve);
        } catch (const Damaged& found) {
          store->damage = found;
        }
        return store->rewriting;
      },
      [weak = weak_from_this(), &tier] { return !weak.expired() && has_many_runs(tier); });
}

bool Store::Impl::start_rewrite(Tier& tier, const std::vector<std::weak_ptr<const Run>>& runs,
                                const std::shared_ptr<const Sieve>& sieve) {
  std::vector<Part> inputs;
  uint64_t bytes = 0;
  for (const auto& run : runs) {
    const auto part = std::ranges::find(tier.parts, run.lock(), &Part::run);
    if (part == tier.parts.end()) return false;
    inputs.push_back(*part);
    bytes += part->bytes();
  }
  // Running the disk full would stop the log too.
  Disk& disk = context.env.disk();
  Result<FileHandle> file = disk.free_bytes() > bytes
                                ? context.files.create()
                                : fail(Errc::disk_full, "no room for a file of {} bytes", bytes);
  if (!file) {
    postpone_rewrites(file.error());
    return false;
  }
  const Format format = context.files.format();
  std::optional<Rewrite> retries;
  if (!tier.history && are_worth_parting(inputs, fewest_retries_to_part(*context.cache))) {
    Result<FileHandle> apart = context.files.create();
    if (!apart) {
      postpone_rewrites(apart.error());
      return false;
    }
    retries.emplace(only_retries(inputs), *std::move(apart), format, sieve);
    inputs = without_retries(std::move(inputs));
  }
  auto job = std::make_shared<Job>(
      Job{Rewrite(std::move(inputs), *std::move(file), format, sieve), std::move(retries)});
  storage::rewrite_in_pieces(
      context.env, [cache = context.cache] { return cache->merges().is_urgent(); },
      [job, &disk](Duration left) { return job->run(disk, left); },
      [job, sieve, &tier, weak = weak_from_this(), cache = context.cache] {
        if (const auto store = weak.lock()) {
          store->rewriting = false;
          if (job->damage) {
            store->damage = job->damage;
          } else if (job->status) {
            if (job->retries) job->retries->install_beside(tier.parts, cache);
            const bool dropped_any =
                job->rewrite.dropped_any() || (job->retries && job->retries->dropped_any());
            store->finish_rewrite(tier, job->rewrite, dropped_any ? sieve.get() : nullptr);
          } else {
            store->postpone_rewrites(job->status.error());
          }
        }
        cache->merges().finished();
      });
  return true;
}

void Store::Impl::finish_rewrite(Tier& tier, Rewrite& rewrite, const Sieve* sieve) {
  if (!rewrite.install(tier.parts, context.cache)) return;
  note_replaced(rewrite.input_bytes());
  if (sieve == nullptr) return;
  cleaned.raise(cleaned_by(*sieve));
  try {
    recount();
  } catch (const Damaged& found) {
    damage = found;
  }
}

void Store::Impl::postpone_rewrites(const Error& error) {
  spdlog::warn("A merge of data files failed, and will be tried again: {}", error.detail);
  next_merge = context.env.now() + kPauseAfterFailure;
}

}  // namespace varde
