#include "sim/archive.h"

#include "api/read/binary.h"
#include "coordinator/archive/chain.h"
#include "coordinator/archive/upkeep.h"
#include "sim/backup.h"

namespace varde::sim {
namespace {

using namespace archive;

constexpr const char* kLocation = "/archive";
constexpr Duration kLookEvery = 50ms;

// As the source would in time. The parts stay, for the late tries that a node had fetched.
Status merge_all_links(SimObjects& objects, Timestamp head) {
  const std::map<std::string, Bytes> before = objects.contents;
  const Upkeep::Orders orders{.head = head + 365 * 24h, .step = 1h, .format = kFormat};
  TRY(write_link(objects, {{head, orders.head}}, kFormat));
  for (Upkeep upkeep; TRY(upkeep.step(objects, orders));) {
  }
  std::ranges::copy_if(before, std::inserter(objects.contents, objects.contents.end()),
                       [](const auto& object) { return object.first.starts_with("parts/"); });
  return Done{};
}

Task<Status> load(Cluster& cluster, const std::string& path, const RestorePlan& plan,
                  std::vector<HttpRequest>& sent) {
  Random& random = cluster.world().random();
  for (const RestorePlan::Batch& batch : plan.batches) {
    std::vector<Task<Result<Bytes>>> calls;
    // A try from long ago may turn up at any time.
    if (!sent.empty() && random.chance(0.2))
      calls.push_back(insist(cluster, sent[random.below(sent.size())]));
    for (const archive::Part& part : batch.parts) {
      PartOrder order{{kLocation}, batch.mark.link, part, plan.selection_for(batch)};
      if (part.digest % 4 == 0) {
        const HttpRequest check{"POST", path + "/parts", {}, binary::write(order)};
        const Bytes report = CO_TRY(co_await insist(cluster, check));
        order.voucher = CO_TRY(binary::read<archive::PartReport>(report)).voucher;
      }
      order.loads = true;
      sent.push_back({"POST", path + "/parts", {}, binary::write(order)});
      calls.push_back(insist(cluster, sent.back()));
    }
    for (const Result<Bytes>& reply : co_await all(cluster.clients(), std::move(calls))) CO_TRY(reply);
    co_await cluster.sleep(random.between(0ms, Duration(4s) / plan.batches.size()));
  }
  co_return Done{};
}

// Every other one stops on the way, and goes on after the links have been merged.
Task<Status> restore(Cluster& cluster, Timestamp at) {
  SimObjects& objects = *cluster.world().objects;
  RestorePlan plan = CO_TRY(plan_restore(objects, *list_links(objects), at));
  const std::string path = fmt::format("/cluster/restores/{:016x}", plan.manifest.id);
  CO_TRY(co_await insist(cluster, {"PUT", path, {}, binary::write(plan.manifest)}));
  CO_TRY(co_await insist(cluster, split_request({key_at({8, 8}), key_at({20, 4})})));
  std::vector<HttpRequest> sent;
  if (Random random(plan.manifest.id);
      plan.batches.size() > 2 && !is_base(plan.batches.back().mark.link) && random.chance(0.5)) {
    const Timestamp head = plan.batches.back().mark.link.until;
    // The edits of the workspaces that are open lie in the last few.
    plan.batches.resize(plan.batches.size() - 1 - random.below(std::min<size_t>(plan.batches.size() - 2, 3)));
    CO_TRY(co_await load(cluster, path, plan, sent));
    const RestoreMark mark = plan.batches.back().mark;
    CO_TRY(merge_all_links(objects, head));
    plan = CO_TRY(plan_restore(objects, *list_links(objects), at, plan.manifest.id));
    plan.skip_to(mark);
  }
  CO_TRY(co_await load(cluster, path, plan, sent));
  CO_TRY(co_await insist(cluster, {"POST", path + "/finish", {}, binary::write(plan.manifest)}));
  co_return Done{};
}

}  // namespace

void LinkWatch::look(World& world, const std::weak_ptr<Arrivals>& wanted) {
  const std::shared_ptr<Arrivals> arrivals = wanted.lock();
  if (!arrivals) return;
  SimObjects names;  // Listing the destination itself would change its luck.
  for (const auto& [name, content] : world.objects->contents) {
    if (name.starts_with("index/")) names.contents.try_emplace(name);
  }
  const std::set<TimeSpan> links = *list_links(names);
  for (const TimeSpan link : links) arrivals->try_emplace(link.until, Arrival{link.since, world.now()});
  world.after(kLookEvery, [&world, wanted] { look(world, wanted); });
}

std::vector<check::Violation> LinkWatch::needless_gaps(const std::vector<TimeSpan>& restorable,
                                                       const ArchivePlan& plan,
                                                       const std::vector<Period>& emergencies) const {
  const auto arrival = [&](Timestamp until, Duration otherwise) {
    return arrivals_->contains(until) ? arrivals_->at(until) : Arrival{kNever, otherwise};
  };
  std::vector<check::Violation> gaps;
  for (size_t next = 1; next < restorable.size(); ++next) {
    // The catalogue may not have heard of the last link before the gap, but it has of the one before that.
    const Timestamp noted = arrival(restorable[next - 1].until, 0s).since;
    const Period gap{arrival(noted, 0s).seen - kLookEvery,
                     arrival(restorable[next].since, world_.now()).seen};
    const auto overlaps = [&](Period other) { return other.from <= gap.to && gap.from <= other.to; };
    if (gap.to - gap.from > plan.step + plan.hold || std::ranges::any_of(emergencies, overlaps)) continue;
    gaps.push_back({"backup", fmt::format("the archive has a gap, with no cause between {:.2f} and {:.2f} s",
                                          gap.from / 1.0s, gap.to / 1.0s)});
  }
  return gaps;
}

Task<Status> start_archive(Cluster& cluster, ArchivePlan plan) {
  co_await cluster.sleep(plan.after);
  const Bytes body =
      fmt::format(R"({{"destination":"{}","stepSeconds":{},"retentionSeconds":{},"holdSeconds":{}}})",
                  kLocation, plan.step / 1.0s, plan.retention / 1s, plan.hold / 1s);
  Result<Bytes> started = co_await insist(cluster, {"PUT", "/cluster/archive", {}, body});
  // A node whose disk is stuck takes the destination for silent.
  while (!started && started.error().detail.find("does not answer") != std::string::npos)
    started = co_await insist(cluster, {"PUT", "/cluster/archive", {}, body});
  CO_TRY(started);
  cluster.world().objects->failures = plan.failures;
  co_return Done{};
}

std::vector<TimeSpan> await_archive(Cluster& cluster, const check::History& history) {
  SimObjects& objects = *cluster.world().objects;
  objects.failures = 0;
  Timestamp last = kNever;
  for (const check::Transaction& transaction : history.transactions) last = std::max(last, transaction.at);
  for (const Duration end = cluster.now() + 90s; cluster.now() < end; cluster.world().run_for(500ms)) {
    const std::vector<TimeSpan> spans = restorable_in(*list_links(objects));
    if (!spans.empty() && spans.back().until >= last) return spans;
  }
  return {};
}

Timestamp draw_moment(Random& random, const std::vector<TimeSpan>& restorable,
                      const check::History& history) {
  const TimeSpan span = restorable[random.below(restorable.size())];
  std::vector<Timestamp> events;
  events.reserve(history.transactions.size());
  for (const check::Transaction& transaction : history.transactions) events.push_back(transaction.at);
  if (random.chance(0.3)) events.clear();
  for (const check::Edit& edit : history.edits) {
    std::ranges::copy(edit.written_at, std::back_inserter(events));
    if (edit.commit) events.push_back(*edit.commit);
  }
  std::erase_if(events, [&](Timestamp at) { return at <= span.since || span.until < at; });
  if (events.empty() || random.chance(0.2))
    return Timestamp{raw(span.since) + random.below(raw(span.until) - raw(span.since) + 1)};
  return events[random.below(events.size())] - Duration(random.below(2));
}

void restore_and_inspect(const SimObjects& archive, Timestamp at, uint64_t seed,
                         const ClusterOptions& options, check::History& history,
                         const std::vector<Fault>& faults) {
  const auto load = [&](Cluster& cluster) -> Task<Status> {
    cluster.world().objects->contents = archive.contents;
    co_return co_await restore(cluster, at);
  };
  load_and_inspect(load, at, seed, options, history, faults);
}

}  // namespace varde::sim
