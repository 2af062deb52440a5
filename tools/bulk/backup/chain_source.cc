// Restoring from a base and the links after it.
#include <fmt/format.h>

#include <boost/interprocess/sync/interprocess_semaphore.hpp>
#include <condition_variable>

#include "api/admin/manifest.h"
#include "api/read/binary.h"
#include "api/read/dates.h"
#include "base/finally.h"
#include "bulk/backup/backup_audit.h"
#include "bulk/backup/line.h"
#include "bulk/backup/source.h"
#include "bulk/loader.h"
#include "coordinator/archive/chain.h"
#include "map/feature/filter_value.h"
#include "runtime/objects/object_stores.h"

namespace varde {
namespace {

using namespace archive;

constexpr size_t kMostThreads = 512;
constexpr Duration kNoteEvery = 1s;

// Hands out the parts of a plan, none before all of the earlier batches are done.
class Dealer {
 public:
  struct Hand {
    const RestorePlan::Batch* batch;
    size_t index;
  };
  explicit Dealer(std::span<const RestorePlan::Batch> batches) : batches_(batches) {}

  std::optional<Hand> next() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return batches_.empty() || dealt_ < batches_.front().parts.size(); });
    if (batches_.empty()) return std::nullopt;
    open_.insert(dealt_);
    return Hand{&batches_.front(), dealt_++};
  }

  // Now and then it says how far all is done.
  std::optional<RestoreMark> finish(Hand hand) {
    const std::scoped_lock lock(mutex_);
    if (batches_.empty()) return std::nullopt;
    open_.erase(hand.index);
    RestoreMark mark = hand.batch->mark;
    mark.parts += open_.empty() ? dealt_ : *open_.begin();
    if (open_.empty() && dealt_ == hand.batch->parts.size()) {
      batches_ = batches_.subspan(1);
      dealt_ = 0;
      changed_.notify_all();
    }
    if (Instant::clock::now() < noted_ + kNoteEvery) return std::nullopt;
    noted_ = Instant::clock::now();
    return mark;
  }

  void give_up() {
    const std::scoped_lock lock(mutex_);
    batches_ = {};
    changed_.notify_all();
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::span<const RestorePlan::Batch> batches_;
  size_t dealt_ = 0;
  std::set<size_t> open_;
  Instant noted_;
};

class ChainSource final : public RestoreSource {
 public:
  ChainSource(const BackupOptions& options, RestorePlan plan, bool is_resumed)
      : own_threads_(options.threads),
        place_(options.place),
        plan_(std::move(plan)),
        is_resumed_(is_resumed) {}

  [[nodiscard]] const Manifest& manifest() const override { return plan_.manifest; }
  [[nodiscard]] const std::vector<Key>& cuts() const override { return plan_.cuts; }

  Result<std::string> check(const RestoreTarget* helpers) override {
    Counts counts = TRY(take_all(helpers, nullptr));
    if (is_resumed_)
      return fmt::format("Going on with the restore of snapshot {:016x}\n", raw(manifest().at));
    if (counts[0] != std::ranges::count(manifest().pins, Pin::Kind::workspace, &Pin::kind))
      return Error{Errc::invalid, "the backup's workspaces are not those that its index lists"};
    return summary_of(manifest(), counts);
  }

  Status load(const RestoreTarget& target, Progress& progress) override {
    TRY(take_all(&target, &progress));
    return Done{};
  }

  bool is_outdated() override {
    const Result<std::set<TimeSpan>> links = list_links(*objects_);
    return links && std::ranges::any_of(plan_.batches,
                                        [&](const auto& batch) { return !links->contains(batch.mark.link); });
  }

 private:
  // With `progress` it loads.
  Result<Counts> take_all(const RestoreTarget* target, Progress* progress) {
    Dealer dealer(plan_.batches);
    std::mutex mutex;
    Counts sum;
    int64_t features = 0, reported = 0;
    const size_t threads = target != nullptr ? std::min(target->at_once, kMostThreads) : own_threads_;
    TRY(run_in_threads(threads, [&](unsigned /*thread*/) -> Status {
      std::optional<BlockingLine> line;
      if (target != nullptr) line.emplace(target->cluster);
      while (const std::optional<Dealer::Hand> hand = dealer.next()) {
        const PartOrder order{place_, hand->batch->mark.link, hand->batch->parts[hand->index],
                              plan_.selection_for(*hand->batch), progress != nullptr};
        const Result<Counts> counts = take(order, line, target);
        if (!counts) {
          dealer.give_up();
          return counts.error();
        }
        if (const std::optional<RestoreMark> mark = dealer.finish(*hand); mark && order.loads)
          std::ignore = line->call("PUT", target->path + "/mark", binary::write(*mark));
        const std::scoped_lock lock(mutex);
        for (const auto& [collection, count] : *counts) {
          sum[collection] += count;
          features += collection != 0 ? count : 0;
        }
        if (order.loads && features > reported) progress->add(features - std::exchange(reported, features));
      }
      return Done{};
    }));
    return sum;
  }

  Result<Counts> take(const PartOrder& order, std::optional<BlockingLine>& line,
                      const RestoreTarget* target) {
    if (line) {
      // Any node can check a part, and a new cluster has few leaders.
      const Result<Bytes> reply = line->call("POST", target->path + "/parts", binary::write(order),
                                             order.loads ? std::optional(order.part.home) : std::nullopt);
      if (!reply.is(Errc::not_found)) return binary::read<Counts>(TRY(reply));
    }
    own_turns_.wait();
    const Finally release([&] { own_turns_.post(); });
    Selected selected = TRY(select(*objects_, order.span, order.part, order.selection));
    if (order.loads) TRY(send_versions(*line, *target, selected.versions));
    return std::move(selected.counts);
  }

  unsigned own_threads_;
  Destination place_;
  std::shared_ptr<ObjectStore> objects_ = open_objects(place_);
  RestorePlan plan_;
  bool is_resumed_;
  boost::interprocess::interprocess_semaphore own_turns_{own_threads_};  // Bounds the parts in memory here.
};

Result<Timestamp> parse_time(const std::string& text, const LongHistory& history, Timestamp latest) {
  if (const std::optional<Timestamp> at = parse_timestamp(text)) return *at;
  constexpr int64_t kLastSecond = Duration::max() / 2s;
  const std::optional<cql::Moment> moment = cql::parse_moment(text);
  if (!moment)
    return fail(Errc::invalid, "--at takes a timestamp, or a date such as 2026-05-17T12:00:00Z, not '{}'",
                text);
  const auto seconds = std::chrono::seconds(std::clamp<int64_t>(moment->seconds, 0, kLastSecond));
  return history.time_of(kNever + seconds + Duration(moment->nanoseconds), latest);
}

Error out_of_reach(const std::vector<TimeSpan>& spans, const std::set<TimeSpan>& links,
                   const LongHistory& history, Timestamp at) {
  const auto name = [&](Timestamp time) {
    return fmt::format("{} ({:016x})", api::format_date(history.date_of(time)), raw(time));
  };
  const auto next = std::ranges::upper_bound(spans, at, {}, &TimeSpan::since);
  if (next == spans.begin())
    return fail(Errc::history_gone, "the archive begins only at {}", name(next->since));
  const Timestamp last = std::prev(next)->until;
  if (next != spans.end())
    return fail(Errc::history_gone, "the archive has a gap from {} to {}", name(last), name(next->since));
  if (links.rbegin()->since <= last)
    return fail(Errc::history_gone, "the archive reaches only to {}", name(last));
  return fail(Errc::history_gone,
              "the archive has a gap after {}: no index/{:016x}-* joins it to the later links. Pass --at "
              "{:016x} to restore that time",
              name(last), raw(last), raw(last));
}

}  // namespace

Result<std::unique_ptr<RestoreSource>> open_chain(const BackupOptions& options, const Resumption& under_way) {
  const std::shared_ptr<ObjectStore> objects = open_objects(options.place);
  const auto open = [&](const std::set<TimeSpan>& links) -> Result<std::unique_ptr<RestoreSource>> {
    const std::vector<TimeSpan> spans = restorable_in(links);
    if (spans.empty())
      return fail(Errc::invalid, "{} is not a finished backup, nor an archive with a whole base",
                  options.place.location);
    const Timestamp latest = spans.back().until;
    const LongHistory history = newest_history(*objects, links);
    const bool goes_on = under_way.id != 0 && !chains_to(links, under_way.at).empty();
    // Links beyond a gap show that the latest time that can be restored is not the one that is expected.
    const Timestamp at = !options.at.empty() ? TRY(parse_time(options.at, history, latest))
                         : goes_on           ? under_way.at
                                             : std::max(latest, links.rbegin()->since);
    Result<RestorePlan> planned = plan_restore(*objects, links, at, under_way.id);
    if (planned.is(Errc::history_gone)) return out_of_reach(spans, links, history, at);
    RestorePlan plan = TRY(std::move(planned));
    TRY(api::check_manifest(plan.manifest));
    TRY(narrow_to(plan.manifest, options.collection));
    const bool is_resumed = plan.manifest.id == under_way.id && under_way.mark;
    if (is_resumed) plan.skip_to(*under_way.mark);
    return std::make_unique<ChainSource>(options, std::move(plan), is_resumed);
  };
  for (std::set<TimeSpan> links = TRY(list_links(*objects));;) {
    Result<std::unique_ptr<RestoreSource>> source = open(links);
    if (source) return source;
    // The archive may be merging links.
    const std::set<TimeSpan> earlier = std::exchange(links, TRY(list_links(*objects)));
    if (std::ranges::includes(links, earlier)) return source;
  }
}

}  // namespace varde
