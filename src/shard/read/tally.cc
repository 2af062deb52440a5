#include "shard/read/tally.h"

namespace varde {
namespace {

constexpr Duration kLongestRequest = 100ms, kSweptRow = 200ns;
constexpr Duration kLatestReply = 1s;   // For a reply, however little of the work was done on this thread.
constexpr Duration kLongestSweep = 1s;  // Of its tests. A change of leader loses them.
constexpr Duration kFetchedKilobyte = 200ns, kLongestUsingUp = 10ms;
constexpr size_t kMostUnsure = 1024, kHeaviestRow = 64 << 10;

}  // namespace

void Tally::consider(Evaluator& evaluator, const Version& row, SearchReply& reply) {
  const Feature feature = row.feature;
  const bool expand = row.dictionary != nullptr && read_.filter() != nullptr;
  const Predicate* test = interior_.test_for(feature);
  if (test == nullptr || evaluator.missed()) return;
  const bool matches =
      evaluator.matches(*test, expand ? expander_.expand(feature, *row.dictionary) : feature);
  has_tests_aside_ |= evaluator.missed();
  if (!matches || evaluator.missed()) return;
  if (marks_ != nullptr) {
    if (feature.is_stub() && !read_.box_decides(feature)) {
      marks_->unsure.emplace_back(feature.id(), row.begin);
    } else {
      marks_->sure.push_back(mark_of(feature, row.begin));
    }
    return;
  }
  if (feature.is_stub() && !test->box_decides(feature)) return reply.unsure.push_back({0, feature.id()});
  if (++reply.count <= kRosterFeatures) reply.roster.push_back(read_.seen(feature));
  reply.digest += read_.fingerprint(feature);
}

bool Tally::has_done_enough(const SearchReply& reply) const {
  return is_late_ || spent_ > kLongestRequest || reply.unsure.size() >= kMostUnsure;
}

bool Tally::stride(const Store& store, const Stack& stack, Evaluator& evaluator, SearchReply& reply) {
  do {
    from_ = next_key_in(read_.area(), from_).value_or(kEndKey);
    if (from_ >= reply.end) return true;
    // What it has waited for is cheaper to use up than to leave to the next request.
    const bool uses_up =
        waited_ > 0ns && spent_ - waited_ < kLongestUsingUp && reply.unsure.size() < kMostUnsure;
    if (from_ > request_.key && has_done_enough(reply) && !uses_up) {
      reply.end = from_;
      return true;
    }

    KeyRange keys = stride_.next(from_, reply.end);
    const auto scan = [&](const KeyRange& stretch, Stride::Offer offer) {
      const GridBox area = bounds_of(stretch).clipped(read_.area());
      if (waited_ == 0ns) return stack.scan(area, stretch, offer, nullptr);
      // A stretch ends only when all of it is cached, so one that comes from the disk must be short in bytes.
      const auto weigh = [&](const Version& row, size_t level) {
        charge(per_kilobyte(kFetchedKilobyte, std::min(row.feature.bytes().size(), kHeaviestRow)));
        offer(row, level);
      };
      stack.scan(area, stretch, weigh, nullptr);
    };
    SearchReply part;
    const auto take = [&](const Version& row, size_t /*level*/) { consider(evaluator, row, part); };
    bool in_time = false;
    const uint64_t met = stride_.met;
    const size_t sure = marks_ != nullptr ? marks_->sure.size() : 0;
    const size_t unsure = marks_ != nullptr ? marks_->unsure.size() : 0;
    const bool is_whole =
        evaluator.attempt(store, [&] { in_time = stride_.pass(evaluator.env(), read_, keys, scan, take); });
    if (marks_ != nullptr && !(is_whole && in_time)) {
      marks_->sure.resize(sure);
      marks_->unsure.resize(unsure);
    }
    if (!is_whole) {
      if (!has_passed_rows_ || !has_done_enough(reply)) return false;
      reply.end = from_;
      return true;
    }
    if (!in_time) return false;
    has_passed_rows_ |= stride_.met > met;
    reply.count += part.count;
    reply.digest += part.digest;
    if (reply.count <= kRosterFeatures) std::ranges::move(part.roster, std::back_inserter(reply.roster));
    std::ranges::move(part.unsure, std::back_inserter(reply.unsure));
    stride_.succeed(evaluator.env());
    from_ = keys.end;
  } while (!evaluator.meter().spent());
  return false;
}

bool Tally::walk(const Store& store, Stack& stack, Evaluator& evaluator, SearchReply& reply) {
  if (!walk_) walk_.emplace(read_.area(), std::max(Position{from_}, visited_), reply.end);
  bool knows_hidden = false;
  const auto scan = [&](const KeyRange& keys, Walk::Offer offer) {
    stack.scan(keys, [&](const Version& row, size_t level) {
      ++stride_.passed_over;
      offer(row, level);
    });
  };
  const auto visit = [&](const Version& row, size_t level) {
    const std::optional<Key> key = row.feature.first_key_in(read_.area());
    if (!key) return true;
    if (*key > from_ && has_done_enough(reply)) {
      reply.end = *key;
      return false;
    }
    const Position position = walk_->position();
    if (request_.ordered && position > visited_ && is_late_) {
      reply.more = true;
      reply.last = position;
      return false;
    }
    from_ = *key;
    visited_ = position;
    stride_.passed_over -= stride_.passed_over > 0 ? 1 : 0;
    if (level != Walk::kShows && !std::exchange(knows_hidden, true)) stack.find_hidden(walk_->keys_at_hand());
    if (!stack.hides(row.feature.id(), level)) consider(evaluator, row, reply);
    return true;
  };
  const auto find = [&](FeatureId id) { return stack.find(id); };
  return walk_->step(store, evaluator, {.scan = scan, .cost_each = read_.cost(), .find_shown = find}, visit);
}

bool Tally::sweep(const Store& store, Evaluator& evaluator, SearchReply& reply) {
  const bool pauses = is_late_ && request_.ordered;
  for (std::vector<Bytes>& features = sweep_->features(); !features.empty();) {
    const Version row{Feature(features.back()), kNever, kForever};
    const std::optional<Key> key = row.feature.first_key_in(read_.area());
    charge(kSweptRow);
    if (key && KeyRange{request_.key, reply.end}.contains(*key) &&
        !evaluator.attempt(store, [&] { consider(evaluator, row, reply); }))
      return false;
    features.pop_back();
    if (evaluator.meter().spent() || pauses) break;
  }
  if (sweep_->ended()) return true;
  if (pauses) paused_->pause(request_, reply, *std::exchange(sweep_, std::nullopt));
  return pauses;
}

Task<> Tally::prepare(Env& env) {
  if (sweep_) co_await sweep_->refill(env);
}

bool Tally::step(const ShardState& state, Evaluator& evaluator, SearchReply& reply) {
  const Store& store = state.store();
  if (!began_) began_ = evaluator.env().now();
  is_late_ = evaluator.env().now() - *began_ > kLatestReply;
  if (sweep_) return sweep(store, evaluator, reply);
  std::optional<Stack> stack;
  const auto prepare = [&] {
    store.open_files();  // For a sweep.
    stack.emplace(state, request_, read_.area(), reply.at, sought_);
  };
  if (!evaluator.attempt(store, prepare)) return false;
  // A sweep does not tell versions, so it is of no use for marks.
  if (const auto layer = store.layers().find(stack->bottom());
      stack->flat() && marks_ == nullptr && layer != store.layers().end() &&
      stride_.passed_over > layer->second.rows + layer->second.old_versions && !starts_within_a_key() &&
      read_.cost() * layer->second.rows < kLongestSweep) {
    sweep_.emplace(store, layer->first, request_.overlay ? request_.overlay->base : reply.at, read_.area());
    reply.count = reply.digest = 0;  // It begins again.
    reply.roster.clear();
    reply.unsure.clear();
    return false;
  }
  if (missed_at_) {
    const Duration wait = evaluator.env().now() - *missed_at_;
    spent_ += wait;
    waited_ += wait;
  }
  const Duration before = effort.total;
  const uint64_t passed_over = stride_.passed_over;
  // A stretch counts only whole, and may wait for the other thread at each of its rows.
  const bool is_stuck = stride_.is_stuck() || (is_late_ && has_tests_aside_);
  const bool walks = walk_ || !stack->flat() || starts_within_a_key() || is_stuck;
  const bool ended = walks ? walk(store, *stack, evaluator, reply) : stride(store, *stack, evaluator, reply);
  spent_ += effort.total - before;
  // A filter that sends every row to another thread always waits, and loses much by starting again.
  const bool waits = evaluator.missed() && !is_too_long(evaluator.env(), read_.cost());
  missed_at_ = waits ? std::optional(evaluator.env().now()) : std::nullopt;
  if (missed_at_)
    stride_.passed_over = passed_over;  // They will be met again, which says nothing about their width.
  return ended;
}

}  // namespace varde
