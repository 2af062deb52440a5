#include "shard/protocol/evaluator.h"

#include <atomic>

#include "base/hash.h"

namespace varde {
namespace {

// The images that other threads are to test, copied since the store's do not last.
class Copies {
 public:
  static bool have_room() { return in_process < kMostBytes; }

  Copies(std::optional<Feature> before, std::optional<Feature> after)
      : before_(before ? before->bytes() : ""), after_(after ? after->bytes() : "") {
    in_process += before_.size() + after_.size();
  }
  Copies(const Copies&) = delete;
  ~Copies() { in_process -= before_.size() + after_.size(); }

  [[nodiscard]] std::optional<Feature> before() const { return view(before_); }
  [[nodiscard]] std::optional<Feature> after() const { return view(after_); }

 private:
  static std::optional<Feature> view(const Bytes& bytes) {
    return bytes.empty() ? std::nullopt : std::optional(Feature(bytes));
  }

  static constexpr size_t kMostBytes = 32 << 20;
  static inline std::atomic<size_t> in_process = 0;
  Bytes before_, after_;
};

template <class CostOf>
Duration cost_of_both(std::optional<Feature> before, std::optional<Feature> after, const CostOf& cost_of) {
  return (before ? cost_of(*before) : 0ns) + (after ? cost_of(*after) : 0ns);
}

// A change that is too intricate to judge counts as one that alters the answer. No search could have shown
// it.
template <class Test>
bool may_affect(const Test& test) {
  return spending_at_most(2 * kMostForGeometry, test).value_or(true);
}

QuerySet::Members first_affected(const QuerySet& reads, std::span<const uint32_t> candidates,
                                 std::optional<Feature> before, std::optional<Feature> after, size_t most) {
  QuerySet::Members found;
  for (size_t next = 0; next < candidates.size() && found.size() < most; ++next) {
    if (may_affect([&] { return reads.affected_by(candidates[next], before, after); }))
      found.push_back(candidates[next]);
  }
  return found;
}

}  // namespace

bool Evaluator::attempt(const Store& store, FunctionRef<void()> step) {
  awaited_ = nullptr;
  patient_.attempt(store, step);
  return !missed();
}

Task<Status> Evaluator::wait() {
  if (failure_) co_return *failure_;
  const std::function<Task<>()> awaited = std::exchange(awaited_, nullptr);
  if (patient_.missed()) {
    CO_TRY(co_await patient_.fetch());
  } else if (awaited) {
    co_await awaited();
  } else {
    co_await meter_.refill();
  }
  meter_.restart();
  co_return Done{};
}

std::optional<bool> Evaluator::try_here(std::optional<Feature> before, std::optional<Feature> after,
                                        FunctionRef<bool()> test) {
  const FeatureId id = after ? after->id() : before ? before->id() : FeatureId();
  if (intricate_.contains(id)) return std::nullopt;
  const Duration earlier = spent_so_far();
  const std::optional<bool> answer = spending_at_most(allowance_on_the_loop(env_), test);
  charge(std::min(spent_so_far() - earlier, allowance_on_the_loop(env_)));
  if (!answer) intricate_.insert(id);
  return answer;
}

bool Evaluator::matches_within_limit(const Predicate& read, Feature feature) {
  if (!is_too_long(env_, read.cost(feature))) {
    if (const auto answer = try_here(std::nullopt, feature, [&] { return read.matches(feature); }))
      return *answer;
  }
  if (missed()) return false;  // Naming the question takes as long as its text is.
  static constexpr uint32_t kPastLimit = 1;
  const auto question = [&]() -> Question {
    return [read](auto /*was*/, auto is) {
      const std::optional<bool> answer =
          spending_at_most(kMostForGeometry, [&] { return read.matches(*is); });
      return answer ? QuerySet::Members(*answer ? 1 : 0) : QuerySet::Members{kPastLimit};
    };
  };
  const QuerySet::Members answer =
      ask_aside({nullptr, hash64(encode(read.query()), kPastLimit)}, std::nullopt, feature, question);
  if (!answer.empty() && answer.front() == kPastLimit) {
    failure_ = fail(Errc::unprocessable,
                    "the search's area and a feature are too intricate to compare: that takes more than the "
                    "limit of {} million steps; simplify the area",
                    kMostGeometrySteps / 1'000'000);
  }
  return !answer.empty();
}

bool Evaluator::affects(const Predicate& read, std::optional<Feature> before, std::optional<Feature> after) {
  if (!is_too_long(env_, cost_of_both(before, after, [&](Feature image) { return read.cost(image); }))) {
    if (const auto answer = try_here(before, after, [&] { return read.affected_by(before, after); }))
      return *answer;
  }
  const auto question = [&]() -> Question {
    return [read](auto was, auto is) {
      return QuerySet::Members(may_affect([&] { return read.affected_by(was, is); }) ? 1 : 0);
    };
  };
  return !ask_aside({nullptr, hash64(encode(read.query()))}, before, after, question).empty();
}

QuerySet::Members Evaluator::affected(const std::shared_ptr<const QuerySet>& reads,
                                      const QuerySet::Members& candidates, std::optional<Feature> before,
                                      std::optional<Feature> after, size_t most) {
  for (const uint32_t member : candidates) {
    if (const Error* failure = reads->failure_of(member)) failure_ = *failure;
  }
  if (failure_) return {};
  Duration cost{};
  auto rest = std::ranges::find_if(candidates, [&](uint32_t member) {
    cost += cost_of_both(before, after, [&](Feature image) { return reads->cost(member, image); });
    return is_too_long(env_, cost);
  });
  QuerySet::Members found;
  const auto test_the_first = [&] {
    found = first_affected(*reads, {candidates.begin(), rest}, before, after, most);
    return true;
  };
  if (!try_here(before, after, test_the_first)) rest = candidates.begin();
  if (rest == candidates.end() || found.size() == most) return found;

  const QuerySet::Members left(rest, candidates.end());
  const auto question = [&]() -> Question {
    return [reads, left, most](auto was, auto is) { return first_affected(*reads, left, was, is, most); };
  };
  std::ranges::copy(ask_aside({reads, hash64(encode(left), most)}, before, after, question),
                    std::back_inserter(found));
  found.resize(std::min(found.size(), most));
  return found;
}

QuerySet::Members Evaluator::ask_aside(Asked asked, std::optional<Feature> before,
                                       std::optional<Feature> after, FunctionRef<Question()> question) {
  if (missed()) return {};
  for (const std::optional<Feature>& image : {before, after}) {
    const BytesView bytes = image ? image->bytes() : "";
    charge(10us + per_kilobyte(100ns, bytes.size()));
    std::get<uint64_t>(asked) = hash64(bytes, std::get<uint64_t>(asked));
  }
  auto answer = answers_.find(asked);
  if (answer == answers_.end()) {
    if (!Copies::have_room()) {
      awaited_ = [&env = env_] { return sleep(env, 50ms); };
      return {};
    }
    const auto job = [copies = std::make_shared<const Copies>(before, after), ask = question()] {
      return ask(copies->before(), copies->after());
    };
    answer = answers_.try_emplace(std::move(asked), env_, Duration::max(), job).first;
  }
  const auto members = need(answer->second);
  return members ? *members : QuerySet::Members();
}

}  // namespace varde
