#include "shard/vote/validation.h"

#include "base/env/promises.h"

namespace varde {
namespace {

constexpr Duration kBoxTest = 4ns, kListing = 50ns;
constexpr size_t kMostCrowds = 8;
constexpr Duration kFirstPatience = 50ms;

}  // namespace

Validation::~Validation() {
  if (noted_) std::erase(listeners_, this);
}

bool Validation::step() {
  if (!noted_) {
    scan_again();
    first_ = kForever;
  }
  tools_.evaluator.meter().restart();
  if (advance()) return true;
  if (!noted_) {
    noted_.emplace();
    listeners_.push_back(this);
  }
  return false;
}

bool Validation::advance() {
  if (const std::optional<Landing>& landing = part_->landing) {
    if (reviews_.empty()) {
      if (!tools_.dependencies.prepare(tools_.store, landing->space, tools_.evaluator)) return false;
      for (const WorkspaceId space : part_->overlays())
        reviews_.emplace_back(tools_, part_->keys,
                              ReviewRequest{0, space, kLatest, landing->reviewed, kLatest});
    }
    for (Review& review : reviews_) {
      if (reviewed() && !review.step()) return false;
    }
  }
  return list_changes() && walk_crowds() && catch_up() && compare_changes();
}

Task<Status> Validation::wait() {
  const Instant began = tools_.evaluator.env().now();
  CO_TRY(co_await tools_.evaluator.wait());
  waited_ += tools_.evaluator.env().now() - began + tools_.evaluator.env().slice();
  co_return Done{};
}

// The other parts are prepared meanwhile, and in people's way. So the coordinator is first told to read
// again, which holds nobody up and leaves few changes to check.
std::optional<Vote> Validation::refusal(Timestamp now) const {
  const Duration age(raw(now) - std::min(raw(now), raw(part_->first_tried)));
  if (!part_->others.empty() && waited_ > std::max(kFirstPatience, age / 2)) return Vote{Vote::Kind::clashed};
  if (waited_ < kLongestAtALeader - 2 * kVoteWait) return std::nullopt;
  return Vote{Vote::Kind::overloaded, {}, "its receipts take too long to check; search again, or send fewer"};
}

bool Validation::list_changes() {
  for (; listed_ < part_->premises.size(); ++listed_) {
    if (tools_.evaluator.meter().spent()) return false;
    const Premise& premise = part_->premises[listed_];
    if (regions_.size() == listed_) regions_.push_back(Region::of(premise.query));
    const Region& region = regions_[listed_];
    bool few = false;
    if (!tools_.evaluator.attempt(tools_.store, [&] { few = list_few_changes(premise, region); }))
      return false;
    if (!few) add_crowd({premise.query.collection, region.id ? kEverywhere : region.area, premise.at});
  }
  return true;
}

// False if there are more than a few, which is rare.
bool Validation::list_few_changes(const Premise& premise, const Region& region) {
  const Store& store = tools_.store;
  size_t room = std::min<size_t>(Meter(tools_.evaluator.env()).affords(2 * kLookUp), 32);
  const auto list = [&](FeatureId id, Timestamp at) {
    charge(kListing);
    if (region.id.value_or(id) == id) changes_.insert({at, premise.query.collection, id});
    return --room > 0;
  };
  if (auto version = region.id ? store.find(region.layer, *region.id, premise.at) : std::nullopt) {
    for (; version && version->end != kForever;
         version = store.find(region.layer, *region.id, version->end)) {
      if (!list(*region.id, version->end)) return false;
    }
    return true;
  }
  const GridBox area = region.id ? kEverywhere : region.area;
  store.scan(region.layer, area, {.begun_after = premise.at}, {},
             [&](const Version& version) { return list(version.feature.id(), version.begin); });
  if (room == 0) return false;
  store.scan(region.layer, area, {.ended_after = premise.at, .ended_by = kLatest}, {},
             [&](const Version& version) { return list(version.feature.id(), version.end); });
  return room > 0;
}

void Validation::add_crowd(Crowd crowd) {
  const auto same = std::ranges::find_if(crowds_, [&](const Crowd& other) {
    return other.collection == crowd.collection &&
           (crowds_.size() >= kMostCrowds || other.area.touches(crowd.area));
  });
  if (same == crowds_.end()) return crowds_.push_back(std::move(crowd));
  same->area = same->area.merged(crowd.area);
  same->since = std::min(same->since, crowd.since);
}

bool Validation::walk_crowds() {
  for (; !crowds_.empty(); crowds_.pop_back()) {
    Crowd& crowd = crowds_.back();
    std::shared_ptr<const QuerySet> premises;
    if (tools_.evaluator.meter().spent() ||
        !tools_.evaluator.attempt(tools_.store, [&] { premises = reads(); }))
      return false;
    const auto visit = [&](const Version& version) {
      if (premises->candidates(crowd.collection, std::nullopt, version.feature).empty()) return true;
      for (const Timestamp at : {version.begin, version.end}) {
        if (at > crowd.since) compare({at, crowd.collection, version.feature.id()});
      }
      return true;
    };
    const Timestamp last = std::min(first_ - 1ns, kLatest);
    const Lifetimes begun{.begun_after = crowd.since, .begun_by = last};
    const Lifetimes ended{.begun_by = crowd.since, .ended_after = crowd.since, .ended_by = last};
    if (!crowd.walk) crowd.walk.emplace(crowd.area);
    if (!crowd.walk->step(tools_.store, tools_.evaluator, live_layer(crowd.collection), {begun, ended},
                          kLookUp, visit))
      return false;
  }
  return true;
}

bool Validation::catch_up() {
  for (; noted_ && !noted_->empty(); noted_->pop_front()) {
    if (tools_.evaluator.meter().spent()) return false;
    const auto& [touch, at] = noted_->front();
    const CollectionId collection = touch.row.layer.collection;
    for (Review& review : reviews_) {
      if (!review.recheck(collection, touch.row.id)) return false;
    }
    charge(kListing + kBoxTest * regions_.size());
    if (std::ranges::any_of(regions_, [&touch = touch](const Region& region) { return touch.hits(region); }))
      changes_.insert({at, collection, touch.row.id});
  }
  return true;
}

bool Validation::compare_changes() {
  for (; !changes_.empty() && changes_.begin()->at < first_; changes_.erase(changes_.begin())) {
    if (tools_.evaluator.meter().spent() ||
        !tools_.evaluator.attempt(tools_.store, [&] { compare(*changes_.begin()); }))
      return false;
  }
  return true;
}

void Validation::compare(const Change& change) {
  const std::shared_ptr<const QuerySet> premises = change.at < first_ ? reads() : nullptr;
  if (!premises) return;
  const Layer layer = live_layer(change.collection);
  const std::optional<Feature> before = feature_of(tools_.store.find(layer, change.id, change.at - 1ns));
  const std::optional<Feature> after = feature_of(tools_.store.find(layer, change.id, change.at));
  QuerySet::Members candidates = premises->candidates(change.collection, before, after);
  std::erase_if(candidates, [&](uint32_t member) { return part_->premises[member].at >= change.at; });
  if (tools_.evaluator.missed()) return;  // An image that is on the disk would look like an absent one.
  if (!tools_.evaluator.affected(premises, candidates, before, after).empty()) first_ = change.at;
}

std::shared_ptr<const QuerySet> Validation::reads() {
  if (!reads_) {
    Duration cost{};
    for (const Premise& premise : part_->premises) cost += Predicate::cost_to_compile(premise.query);
    reads_.emplace(tools_.evaluator.env(), cost, [part = part_] {
      std::vector<Query> queries;
      queries.reserve(part->premises.size());
      for (const Premise& premise : part->premises) queries.push_back(premise.query);
      return QuerySet(std::move(queries));
    });
  }
  return tools_.evaluator.need(*reads_);
}

void Validation::scan_again() {
  listed_ = 0;
  crowds_.clear();
  reviews_.clear();
}

void Validation::note(const Pending& committed, Timestamp at) {
  if (committed.part->landing) scan_again();
  for (const Touch& touch : committed.touches) {
    if (touch.row.layer == live_layer(touch.row.layer.collection)) noted_->emplace_back(touch, at);
  }
}

}  // namespace varde
