#include "shard/read/tally.h"

namespace varde {
namespace {

constexpr Duration kLongestRequest = 100ms, kSweptRow = 200ns;
constexpr size_t kMostUnsure = 1024, kSampled = 16;
constexpr int kMostFailures = 4;

}  // namespace

void Tally::consider(Judge& judge, const Version& row, SearchReply& reply) {
  const Feature feature = row.feature;
  const bool expand = row.dictionary != nullptr && read_.filter() != nullptr;
  const Predicate* test = interior_.test_for(feature);
  if (test == nullptr) return;
  if (!judge.matches(*test, expand ? expander_.expand(feature, *row.dictionary) : feature) || judge.missed())
    return;
  if (feature.is_stub() && !test->box_decides(feature)) return reply.unsure.push_back({0, feature.id()});
  if (++reply.count <= kRosterFeatures) reply.roster.push_back(read_.seen(feature));
  reply.digest += read_.fingerprint(feature);
}

bool Tally::has_done_enough(const SearchReply& reply) const {
  return spent_ > kLongestRequest || reply.unsure.size() >= kMostUnsure;
}

bool Tally::stride(const Store& store, const Stack& stack, Judge& judge, SearchReply& reply) {
  const Duration slice = judge.env().slice();
  do {
    from_ = next_key_in(read_.area(), from_).value_or(kEndKey);
    if (from_ >= reply.end) return true;
    if (from_ > request_.key && has_done_enough(reply)) {
      reply.end = from_;
      return true;
    }

    // Round keys make squares, and a scan skips what is outside those without looking at the rows.
    const Key end =
        stride_ >= reply.end - from_ ? reply.end : roundest_key(from_ + stride_ / 2, from_ + stride_);
    KeyRange keys{from_, end};
    const Duration began = effort.total;
    const GridBox area = bounds_of(keys).clipped(read_.area());
    SearchReply part;
    std::vector<Key> sample;
    size_t rows = 0;
    const auto visit = [&](const Version& row, size_t /*level*/) {
      if (effort.total - began > 2 * slice) keys.end = 0;
      const std::optional<Key> key = row.feature.first_key_in(read_.area());
      if (!key || !keys.contains(*key)) {
        ++passed_over_;
        return;
      }
      if (rows++ % kSampled == 0) sample.push_back(*key);
      consider(judge, row, part);
    };
    const bool whole = judge.attempt(store, [&] { stack.scan(area, keys, visit, nullptr); });
    if (keys.end != end) {
      // A scan favours low keys, so about half of what it had time for lies below their median.
      std::ranges::sort(sample);
      stride_ =
          std::clamp<Key>(sample.empty() ? 0 : sample[sample.size() / 2] - from_, 1, (end - from_ + 1) / 2);
      ++failures_;
      return false;
    }
    if (!whole) return false;
    reply.count += part.count;
    reply.digest += part.digest;
    if (reply.count <= kRosterFeatures) std::ranges::move(part.roster, std::back_inserter(reply.roster));
    std::ranges::move(part.unsure, std::back_inserter(reply.unsure));
    if (const Duration took = effort.total - began; took > slice) {
      stride_ = (end - from_ + 1) / 2;
    } else if (took < slice / 4 && stride_ < kEndKey / 2) {
      stride_ *= 2;
    }
    from_ = end;
    failures_ = 0;
  } while (!judge.meter().spent());
  return false;
}

bool Tally::walk(const Store& store, Stack& stack, Judge& judge, SearchReply& reply) {
  if (!walk_) walk_.emplace(read_.area(), Position{from_}, reply.end);
  bool knows_hidden = false;
  const auto scan = [&](const KeyRange& keys, Walk::Offer offer) {
    stack.scan(keys, [&](const Version& row, size_t level) {
      ++passed_over_;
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
    from_ = *key;
    passed_over_ -= passed_over_ > 0 ? 1 : 0;
    if (!std::exchange(knows_hidden, true)) stack.find_hidden(walk_->keys_at_hand());
    if (!stack.hides(row.feature.id(), level)) consider(judge, row, reply);
    return true;
  };
  const std::optional<Layer> layer = stack.flat() ? std::optional(stack.bottom()) : std::nullopt;
  return walk_->step(store, judge, {scan, layer, read_.cost()}, visit);
}

bool Tally::sweep(const Store& store, Judge& judge, SearchReply& reply) {
  for (std::vector<Bytes>& features = sweep_->features(); !features.empty();) {
    const Version row{Feature(features.back()), kNever, kForever};
    const std::optional<Key> key = row.feature.first_key_in(read_.area());
    charge(kSweptRow);
    if (key && KeyRange{request_.key, reply.end}.contains(*key) &&
        !judge.attempt(store, [&] { consider(judge, row, reply); }))
      return false;
    features.pop_back();
    if (judge.meter().spent()) break;
  }
  return sweep_->ended();
}

Task<> Tally::prepare(Env& env) {
  if (sweep_) co_await sweep_->refill(env);
}

bool Tally::step(const ShardState& state, Judge& judge, SearchReply& reply) {
  const Store& store = state.store();
  if (sweep_) return sweep(store, judge, reply);
  std::optional<Stack> stack;
  if (!judge.attempt(store, [&] { stack.emplace(state, request_, read_.area(), reply.at); })) return false;
  if (const auto layer = store.layers().find(stack->bottom());
      stack->flat() && layer != store.layers().end() &&
      passed_over_ > layer->second.rows + layer->second.old_versions) {
    sweep_.emplace(store, layer->first, request_.overlay ? request_.overlay->base : reply.at, read_.area());
    reply.count = reply.digest = 0;  // It begins again.
    reply.roster.clear();
    reply.unsure.clear();
    return false;
  }
  if (missed_at_) spent_ += judge.env().now() - *missed_at_;
  const Duration before = effort.total;
  const uint64_t passed_over = passed_over_;
  const bool walks = walk_ || !stack->flat() || failures_ >= kMostFailures;
  const bool ended = walks ? walk(store, *stack, judge, reply) : stride(store, *stack, judge, reply);
  spent_ += effort.total - before;
  // A filter that sends every row to another thread always waits, and loses much by starting again.
  const bool waits = judge.missed() && !is_too_long(judge.env(), read_.cost());
  missed_at_ = waits ? std::optional(judge.env().now()) : std::nullopt;
  if (missed_at_)
    passed_over_ = passed_over;  // They will be met again, which says nothing about their width.
  return ended;
}

}  // namespace varde
