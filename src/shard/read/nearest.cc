#include "shard/read/nearest.h"

#include <boost/sort/pdqsort/pdqsort.hpp>

#include "map/feature/nearness.h"

namespace varde {
namespace {

constexpr Duration kBox = 15ns, kCandidate = 40ns;
constexpr int kSlicesForADescent = 4, kSizeBits = 6;
constexpr size_t kSmallBytes = 150;  // Such a feature is never too long to measure.

}  // namespace

Nearest::Nearest(const SearchRequest& request, const Predicate& read, const SearchReply& reply,
                 const Sought& sought, const Chart& chart)
    : request_(request),
      read_(read),
      sought_(sought),
      from_(request.nearest->from),
      bound_(request.nearest->near.before.value_or(Position{kEndKey - 1})),
      ruler_({request.nearest->near.longitude, request.nearest->near.latitude}, chart),
      keys_{0, reply.end} {
  best_.reserve(request.limit);
  rows_.reserve(3 * request.limit + 32);
  sifted_.reserve(rows_.capacity());
  start_over();
}

void Nearest::start_over() {
  best_.clear();
  straddlers_.clear();
  narrow_to(bound_);
}

void Nearest::narrow_to(Position before) {
  before_ = before;
  metres_ = metres_up_to(before.key);
  steps_.end = (std::min(before.key, kEndKey >> (kSizeBits + 1)) + 1) << kSizeBits;
}

Key Nearest::rank_of(const GridBox& box) const {
  charge(kBox);
  if (!box.touches(kWholeMap)) return kEndKey;
  if (last_ranked_ && last_ranked_->box == box && last_ranked_->metres == metres_) return last_ranked_->rank;
  const GridBox on_map = box.clipped(kWholeMap);
  const Key rank = is_passed(on_map) ? kEndKey : steps_in(ruler_.at_least(on_map, metres_));
  last_ranked_ = {box, metres_, rank};
  return rank;
}

bool Nearest::is_passed(const GridBox& box) const {
  return from_.key > 0 && steps_in(ruler_.at_most(box)) < from_.key;
}

std::optional<Key> Nearest::sift(const Stack& stack, Evaluator& evaluator, const Version& row, size_t level) {
  const Feature feature = row.feature;
  if (!feature.has_geometry() || is_passed(feature.box())) return std::nullopt;
  charge(kBox);
  const Key at_least = steps_at_least(ruler_, feature, before_.key);
  if (at_least > before_.key || !feature.resides_in(keys_)) return std::nullopt;
  const bool expand = row.dictionary != nullptr && read_.filter() != nullptr;
  if (!evaluator.matches(read_, expand ? expander_.expand(feature, *row.dictionary) : feature))
    return std::nullopt;
  if ((!stack.flat() && stack.is_edited_above(feature.id(), level)) || evaluator.missed())
    return std::nullopt;
  return at_least;
}

void Nearest::measure(const Env& env, Feature feature, Key at_least, uint32_t index) {
  const size_t size = feature.bytes().size();
  Candidate candidate{{at_least, feature.id()}, index, feature.is_stub()};
  candidate.unsure |= size > kSmallBytes && is_too_long(env, ruler_.cost(feature.box(), size));
  if (!candidate.unsure) {
    candidate.rank.key = steps_to(ruler_, feature, before_.key);
    if (candidate.rank < from_) return;
    candidate.unsure = size > request_.max_bytes;
  }
  if (candidate.rank >= before_) return;
  if (candidate.rank < from_) return straddlers_.push_back(candidate.rank);

  charge(kCandidate);
  if (best_.size() == request_.limit) {
    std::ranges::pop_heap(best_, {}, &Candidate::rank);
    best_.back() = candidate;
    std::ranges::push_heap(best_, {}, &Candidate::rank);
  } else {
    best_.push_back(candidate);
    if (best_.size() < request_.limit) return;
    std::ranges::make_heap(best_, {}, &Candidate::rank);
  }
  narrow_to(after(best_.front().rank));
}

// A descent that had no limit could spend all its time in a far subtree whose box happens to hold the point.
// False if it missed something, or gave up.
bool Nearest::descend(const Stack& stack, const Store& store, Evaluator& evaluator) {
  constexpr double kSpacing = 50, kGrowth = 6, kWidest = 60'000;
  give_up_at_ = effort.total + kSlicesForADescent * evaluator.env().slice();
  const double start = metres_up_to(from_.key);
  for (double beyond = kSpacing * std::sqrt(request_.limit);; beyond *= kGrowth) {
    start_over();
    radius_ = start + beyond;
    const bool limited = beyond < kWidest && radius_ < metres_;
    if (limited) narrow_to({steps_in(radius_)});
    bool enough = false;
    if (!evaluator.attempt(store, [&] { enough = sift_by_boxes(stack, evaluator); }) && in_time())
      return false;
    if (enough && !evaluator.missed()) {
      bound_ = before_;
      bounded_ = true;
    }
    if (enough || !limited || !in_time()) break;
  }
  // Nearest box first, it has to measure few more rows than are wanted.
  std::erase_if(sifted_, [&](const auto& row) { return row.first > before_.key; });
  boost::sort::pdqsort_branchless(sifted_.begin(), sifted_.end(),
                                  [](const auto& a, const auto& b) { return a.first < b.first; });
  for (const auto& [at_least, index] : sifted_) {
    if (at_least > before_.key || !in_time()) break;
    measure(evaluator.env(), rows_[index].feature, at_least, index);
  }
  return stage_ == Stage::descent;
}

bool Nearest::in_time() {
  if (effort.total >= give_up_at_) stage_ = Stage::circles;
  return stage_ == Stage::descent;
}

// Returns whether enough rows lie wholly within reach.
bool Nearest::sift_by_boxes(const Stack& stack, Evaluator& evaluator) {
  // Many boxes hold the point itself, if only because of some long river. The smallest have its neighbours.
  const auto rank = [&](const GridBox& box) {
    const Key steps = in_time() ? rank_of(box) : kEndKey;
    if (steps == kEndKey) return kEndKey;
    return steps << kSizeBits | std::bit_width(Key{box.max_x - box.min_x} + (box.max_y - box.min_y));
  };
  const Ranking ranking(rank);
  GridBox area = read_.area();
  double area_metres = INFINITY;
  const auto narrow_area = [&] {
    if (metres_ > 0.95 * area_metres) return;
    area_metres = metres_;
    const std::optional<Box> cover = ruler_.cover_if_cheap(metres_);
    if (cover && size_of(to_grid(*cover)) < size_of(area)) area = to_grid(*cover);
  };
  std::vector<Key> at_most;  // A heap of the lowest.
  const auto visit = [&](const Version& row, size_t level) {
    const std::optional<Key> at_least = in_time() ? sift(stack, evaluator, row, level) : std::nullopt;
    if (!at_least) return;
    sifted_.emplace_back(*at_least, rows_.size());
    rows_.push_back(row);
    const Position beyond{steps_in(ruler_.at_most(row.feature.box())) + 1};
    if (Position{*at_least} < from_ || beyond >= before_) return;
    charge(kCandidate);
    at_most.push_back(beyond.key);
    std::ranges::push_heap(at_most);
    if (at_most.size() > request_.limit) {
      std::ranges::pop_heap(at_most);
      at_most.pop_back();
    }
    if (at_most.size() < request_.limit) return;
    narrow_to({at_most.front()});
    narrow_area();
  };
  rows_.clear();
  sifted_.clear();
  at_most.reserve(request_.limit + 1);
  narrow_area();
  stack.scan(area, steps_, visit, &ranking);
  return at_most.size() == request_.limit;
}

bool Nearest::walk_circles(const ShardState& state, const Stack& stack, Evaluator& evaluator,
                           const SearchReply& reply) {
  if (!walk_) {
    start_over();
    radius_ = std::min(radius_, metres_);
    const std::optional<GridBox> bounds = stack.bounds();
    if (!bounds || !bounds->touches(kWholeMap)) return true;
    circle_ = Predicate::area_of({.bbox = ruler_.cover(radius_)});
    last_circle_ = circle_.contains(bounds->clipped(kWholeMap)) || size_of(read_.area()) <= size_of(circle_);
    if (last_circle_) circle_ = read_.area();
    walk_.emplace(circle_);
  }
  std::optional<Stack> layers;
  if (!evaluator.attempt(state.store(), [&] { layers.emplace(state, request_, circle_, reply.at, sought_); }))
    return false;
  const Stack& circle = *layers;
  // By key, as a walk needs it. Far away, the circle's box has much more than the circle.
  const auto scan = [&](const KeyRange& keys, Walk::Offer offer) {
    const auto rank = [&](const GridBox& box) {
      const GridBox part = box.clipped(circle_);
      const bool wanted =
          first_key(part) < keys.end && last_key(part) >= keys.begin && rank_of(box) <= before_.key;
      return wanted ? first_key(part) : kEndKey;
    };
    const Ranking ranking(rank);
    circle.scan(circle_, keys, offer, &ranking);
  };
  const auto visit = [&](const Version& row, size_t level) {
    if (const auto at_least = sift(circle, evaluator, row, level))
      measure(evaluator.env(), row.feature, *at_least, 0);
    return true;
  };
  // Folding moves rows between the layers of a stack.
  const std::optional<Layer> layer = circle.flat() ? std::optional(circle.bottom()) : std::nullopt;
  if (!walk_->step(state.store(), evaluator, {scan, layer, read_.cost() + 300ns}, visit)) return false;
  if (last_circle_ || metres_ <= radius_) return true;
  if (best_.size() == request_.limit) {
    bound_ = before_;
    bounded_ = true;
  }
  radius_ *= 3;
  walk_.reset();
  return false;
}

void Nearest::end_search(SearchReply& reply) {
  stage_ = Stage::rows;
  boost::sort::pdqsort(best_.begin(), best_.end(),
                       [](const Candidate& a, const Candidate& b) { return a.rank < b.rank; });
  reply.unsure = std::move(straddlers_);
  reply.more = bounded_ || best_.size() == request_.limit;
  reply.last = before_;
  reply.distances.reserve(best_.size());
}

void Nearest::add(const Candidate& candidate, const Version& version, SearchReply& reply) {
  const Feature feature = version.dictionary != nullptr
                              ? expander_.expand(version.feature, *version.dictionary)
                              : version.feature;
  charge(kCandidate + per_kilobyte(100ns, feature.bytes().size()));
  if (reply.rows.empty())
    reply.rows.reserve(std::min<size_t>(3 * feature.bytes().size() * best_.size() / 2, request_.max_bytes));
  append_row(reply.rows, feature, version.begin);
  reply.distances.push_back(candidate.rank.key);
  ++reply.count;
}

bool Nearest::step(const ShardState& state, Evaluator& evaluator, SearchReply& reply) {
  const Store& store = state.store();
  keys_.begin = reply.begin = state.ledger().keys.begin;
  std::optional<Stack> stack;
  if (!evaluator.attempt(store, [&] { stack.emplace(state, request_, read_.area(), reply.at, sought_); }))
    return false;

  const bool at_hand = stage_ == Stage::descent;
  if (stage_ != Stage::rows) {
    if (!(at_hand ? descend(*stack, store, evaluator) : walk_circles(state, *stack, evaluator, reply)))
      return false;
    end_search(reply);
  }
  for (const size_t first = added_; added_ < best_.size(); ++added_) {
    const Candidate& candidate = best_[added_];
    if (reply.rows.size() >= request_.max_bytes) {
      reply.more = true;
      reply.last = candidate.rank;
      break;
    }
    if (candidate.unsure) {
      reply.unsure.push_back(candidate.rank);
      continue;
    }
    std::optional<Version> version = at_hand ? std::optional(rows_[candidate.index]) : std::nullopt;
    if (!at_hand && ((added_ > first && evaluator.meter().spent()) ||
                     !evaluator.attempt(store, [&] { version = stack->find(candidate.rank.id); })))
      return false;
    // It can only have gone where history is not kept, and the reply says so.
    if (version) add(candidate, *version, reply);
  }
  return true;
}

}  // namespace varde
