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

// Hands out the parts of a plan, none before all of the earlier batches are done. Those of one shard are
// mostly listed together, so it passes over some to keep many shards, and so all nodes, at work.
class Dealer {
 public:
  struct Hand {
    const RestorePlan::Batch* batch;
    size_t index;
  };
  explicit Dealer(const RestorePlan& plan) : batches_(plan.batches), cuts_(plan.cuts) {
    std::ranges::sort(cuts_);
    begin_batch();
  }

  std::optional<Hand> next() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return batches_.empty() || !waiting_.empty(); });
    if (batches_.empty()) return std::nullopt;
    auto best = waiting_.begin();
    for (auto one = best; one != waiting_.end() && busy_with(*best) > 0 && *one < *best + kFurthestAhead;
         ++one) {
      if (busy_with(*one) < busy_with(*best)) best = one;
    }
    ++busy_with(*best);
    return Hand{&batches_.front(), waiting_.extract(best).value()};
  }

  // Now and then it says how far all is done.
  std::optional<RestoreMark> finish(Hand hand) {
    const std::scoped_lock lock(mutex_);
    if (batches_.empty()) return std::nullopt;
    --busy_with(hand.index);
    unfinished_.erase(hand.index);
    RestoreMark mark = hand.batch->mark;
    mark.parts += unfinished_.empty() ? hand.batch->parts.size() : *unfinished_.begin();
    if (unfinished_.empty()) {
      batches_ = batches_.subspan(1);
      begin_batch();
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
  static constexpr size_t kFurthestAhead = 64 * kMostThreads;

  void begin_batch() {
    if (batches_.empty()) return;
    for (size_t index = 0; index < batches_.front().parts.size(); ++index) waiting_.insert(index);
    unfinished_ = waiting_;
  }

  // How many parts of its shard are being worked on.
  size_t& busy_with(size_t index) {
    return busy_[std::ranges::upper_bound(cuts_, batches_.front().parts[index].home) - cuts_.begin()];
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::span<const RestorePlan::Batch> batches_;
  std::vector<Key> cuts_;
  std::vector<size_t> busy_ = std::vector<size_t>(cuts_.size() + 1);
  std::set<size_t> waiting_, unfinished_;
  Instant noted_;
};

class ChainSource final : public RestoreSource {
 public:
  ChainSource(const BackupOptions& options, RestorePlan plan, bool is_resumed)
      : own_threads_(options.threads),
        place_(options.place),
        plan_(std::move(plan)),
        is_resumed_(is_resumed) {
    for (const RestorePlan::Batch& batch : plan_.batches) vouchers_.emplace_back(batch.parts.size());
  }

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

  Result<uint64_t> load(const RestoreTarget& target, Progress& progress) override {
    const Counts counts = TRY(take_all(&target, &progress));
    int64_t features = 0;
    for (const auto& [collection, count] : counts) features += collection != 0 ? count : 0;
    return static_cast<uint64_t>(features);
  }

  bool is_outdated() override {
    const Result<std::set<TimeSpan>> links = list_links(*objects_);
    return links && std::ranges::any_of(plan_.batches,
                                        [&](const auto& batch) { return !links->contains(batch.mark.link); });
  }

 private:
  // With `progress` it loads.
  Result<Counts> take_all(const RestoreTarget* target, Progress* progress) {
    Dealer dealer(plan_);
    std::mutex mutex;
    Counts sum;
    int64_t features = 0, reported = 0;
    const size_t threads = target != nullptr ? std::min(target->at_once, kMostThreads) : own_threads_;
    TRY(run_in_threads(threads, [&](unsigned /*thread*/) -> Status {
      std::optional<BlockingLine> line;
      if (target != nullptr) line.emplace(target->cluster);
      while (const std::optional<Dealer::Hand> hand = dealer.next()) {
        Voucher& voucher = vouchers_[hand->batch - plan_.batches.data()][hand->index];
        const PartOrder order{place_,
                              hand->batch->mark.link,
                              hand->batch->parts[hand->index],
                              plan_.selection_for(*hand->batch),
                              progress != nullptr,
                              voucher};
        const Result<PartReport> report = take(order, line, target);
        if (!report) {
          dealer.give_up();
          return report.error();
        }
        voucher = report->voucher;
        if (const std::optional<RestoreMark> mark = dealer.finish(*hand); mark && order.loads)
          std::ignore = line->call("PUT", target->path + "/mark", binary::write(*mark));
        const std::scoped_lock lock(mutex);
        for (const auto& [collection, count] : report->counts) {
          sum[collection] += count;
          features += collection != 0 ? count : 0;
        }
        if (order.loads && features > reported) progress->add(features - std::exchange(reported, features));
      }
      return Done{};
    }));
    return sum;
  }

  Result<PartReport> take(const PartOrder& order, std::optional<BlockingLine>& line,
                          const RestoreTarget* target) {
    if (line) {
      // Any node can check a part, and a new cluster has few leaders.
      const Result<Bytes> reply = line->call("POST", target->path + "/parts", binary::write(order),
                                             order.loads ? std::optional(order.part.home) : std::nullopt);
      if (!reply.is(Errc::not_found)) return binary::read<PartReport>(TRY(reply));
    }
    own_turns_.wait();
    const Finally release([&] { own_turns_.post(); });
    Selected selected = TRY(select(*objects_, order, /*cluster_secret=*/"none"));
    if (order.loads) TRY(send_versions(*line, *target, selected.versions));
    return std::move(selected.report);
  }

  unsigned own_threads_;
  Destination place_;
  std::shared_ptr<ObjectStore> objects_ = open_objects(place_);
  RestorePlan plan_;
  std::vector<std::vector<Voucher>> vouchers_;  // Of each batch's parts.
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
    const Manifest newest = newest_catalogue(*objects, links);
    const LongHistory& history = newest.history;
    const bool goes_on = under_way.id != 0 && !chains_to(links, under_way.at).empty();
    // Links beyond a gap show that the latest time that can be restored is not the one that is expected.
    const Timestamp at = !options.at.empty() ? TRY(parse_time(options.at, history, latest))
                         : goes_on           ? under_way.at
                                             : std::max(latest, links.rbegin()->since);
    Result<RestorePlan> planned = plan_restore(*objects, links, at, under_way.id);
    if (planned.is(Errc::history_gone)) return out_of_reach(spans, links, history, at);
    RestorePlan plan = TRY(std::move(planned));
    plan.manifest.revoked.insert(newest.revoked.begin(), newest.revoked.end());
    if (!plan.manifest.revoked.empty())
      plan.manifest.format = std::max(plan.manifest.format, kRevocationsFormat);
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
