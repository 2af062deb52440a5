#include "shard/read/sums.h"

#include "shard/protocol/overlay.h"

namespace varde {
namespace {

constexpr Duration kSummedRow = 300ns, kLongestUnasked = 100h;  // Over a long weekend.
constexpr size_t kMostKept = 512, kLongestQuery = 4096, kMostUnsure = 256, kCrowd = 4;

// A walk also offers rows whose positions lie elsewhere.
bool matches_within(KeyRange keys, const Predicate& read, Feature feature, Evaluator& evaluator) {
  const std::optional<Key> key = feature.first_key_in(read.area());
  return key && keys.contains(*key) && evaluator.matches(read, feature) && !evaluator.missed();
}

bool is_unsure(const Predicate& read, Feature feature) {
  return feature.is_stub() && !read.box_decides(feature);
}

}  // namespace

bool resum_slice(const Store& store, const Predicate& read, Timestamp from, Walk& walk, Evaluator& evaluator,
                 AreaSum& sum) {
  const auto visit = [&](const Version& row) {
    if (!matches_within(sum.keys, read, row.feature, evaluator)) return true;
    const bool comes = row.begin <= sum.at && sum.at < row.end;
    if (!is_unsure(read, row.feature)) {
      const FeatureMark mark = mark_of(row.feature, row.begin);
      comes ? sum.sketch.add(mark) : sum.sketch.remove(mark);
    } else if (const std::pair version(row.feature.id(), row.begin); comes) {
      sum.unsure.insert(version);
    } else {
      sum.unsure.erase(version);
    }
    return true;
  };
  const auto [first, last] = std::minmax(from, sum.at);
  const Lifetimes begun{.begun_after = first, .begun_by = last, .ended_after = last};
  const Lifetimes ended{.begun_by = first, .ended_after = first, .ended_by = last};
  return walk.step(store, evaluator, live_layer(read.query().collection), {begun, ended},
                   read.cost() + kSummedRow, visit);
}

bool news_slice(const Store& store, const SumsRequest& request, const Predicate& read, Walk& walk,
                Evaluator& evaluator, SumsRequest::Reply& reply) {
  const auto visit = [&](const Version& row) {
    const Feature feature = row.feature;
    if (!matches_within({request.key, reply.end}, read, feature, evaluator) || is_unsure(read, feature))
      return true;
    if (feature.is_stub()) {
      reply.large.push_back(feature.id());
    } else if (reply.news.size() + feature.bytes().size() <= request.max_bytes) {
      charge(per_kilobyte(200ns, feature.bytes().size()));
      append_row(reply.news, feature, row.begin);
    } else {
      reply.too_much = true;
    }
    return !reply.too_much;
  };
  const Timestamp at = request.time.at;
  const Lifetimes news{.begun_after = request.since, .begun_by = at, .ended_after = at};
  return walk.step(store, evaluator, live_layer(read.query().collection), {news}, read.cost() + kSummedRow,
                   visit) ||
         reply.too_much;
}

KeptSums::Name KeptSums::name_of(const SumsRequest& request) {
  return {request.key, request.end, encode(request.query)};
}

void KeptSums::drop_all() {
  kept_.clear();
  ++edition_;
}

std::optional<AreaSum> KeptSums::find(const SumsRequest& request) const {
  const auto found = kept_.find(name_of(request));
  if (found == kept_.end() || request.width != Sketch::kUsualWidth) return std::nullopt;
  return found->second.sum;
}

void KeptSums::keep(const SumsRequest& request, const AreaSum& sum, std::optional<Instant> asked) {
  Name name = name_of(request);
  if (request.width != Sketch::kUsualWidth || std::get<Bytes>(name).size() > kLongestQuery ||
      sum.unsure.size() > kMostUnsure || (!asked && !kept_.contains(name)))
    return;
  Kept& kept = kept_[std::move(name)];
  if (sum.at >= kept.sum.at) kept.sum = sum;
  kept.asked = asked.value_or(kept.asked);
  if (kept_.size() > kMostKept)
    kept_.erase(std::ranges::min_element(kept_, {}, [](const auto& each) { return each.second.asked; }));
}

struct KeptSums::Pass {
  ~Pass() {
    for (const Future<Done>& waiter : waiters) waiter.set(Done{});
  }
  std::vector<Future<Done>> waiters;
};

std::shared_ptr<KeptSums::Pass> KeptSums::begin_pass(const SumsRequest& request) {
  if (!request.query.filter.empty()) return nullptr;
  auto pass = std::make_shared<Pass>();
  pass_ = pass;
  return pass;
}

std::optional<Future<Done>> KeptSums::end_of_pass_before(const SumsRequest& request, Env& env) {
  const std::shared_ptr<Pass> pass = pass_.lock();
  if (!pass || !request.query.filter.empty()) return std::nullopt;
  return pass->waiters.emplace_back(env);
}

bool KeptSums::holds_up_a_crowd(const SumsRequest& request) const {
  const std::shared_ptr<const Pass> pass = pass_.lock();
  return pass && request.query.filter.empty() && pass->waiters.size() >= kCrowd;
}

std::vector<SumsRequest> KeptSums::due(Timestamp before, Instant now) {
  std::erase_if(kept_, [&](const auto& each) { return now - each.second.asked > kLongestUnasked; });
  std::vector<SumsRequest> requests;
  for (const auto& [name, kept] : kept_) {
    const auto& [key, end, query] = name;
    if (kept.sum.at < before)
      requests.push_back(
          {.key = key, .end = end, .query = decode_trusted<Query>(query), .width = Sketch::kUsualWidth});
  }
  return requests;
}

}  // namespace varde
