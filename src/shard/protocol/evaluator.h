// One request's work on rows, so that no step of it holds up the loop. It has the request's meter, leaves a
// test that is too long for a slice to another thread, and may wait for the disk likewise.
//
// Its callers never suspend while they hold rows. They attempt a step, and if that missed something they drop
// its findings, wait(), and attempt it again. Answers that came meanwhile are remembered.
#pragma once

#include <set>

#include "base/env/deferred.h"
#include "map/feature/query_set.h"
#include "store/cache/patient_read.h"

namespace varde {

class Evaluator {
 public:
  // See PatientRead for the other two.
  explicit Evaluator(Env& env, size_t rows_wanted = SIZE_MAX, size_t bytes_wanted = PatientRead::kUsualBytes)
      : env_(env), meter_(env), patient_(env, rows_wanted, bytes_wanted) {}

  [[nodiscard]] Env& env() const { return env_; }
  Meter& meter() { return meter_; }

  bool attempt(const Store& store, FunctionRef<void()> step);  // False if it missed something.
  [[nodiscard]] bool missed() const { return awaited_ || failure_ || patient_.missed(); }
  void advance() { patient_.advance(); }
  // For what was missed, or else for the next slice.
  Task<Status> wait();

  // The answers of these are void if missed() afterwards. An absent image is a missing feature.
  // If a search's geometry is past the limit in allowance.h, or this node cannot convert it, wait() fails.
  bool matches(const Predicate& read, Feature feature) {
    return read.is_plain() ? read.matches(feature) : matches_within_limit(read, feature);
  }
  bool affects(const Predicate& read, std::optional<Feature> before, std::optional<Feature> after);
  // The first `most` of the candidates whose answers the change alters.
  QuerySet::Members affected(const std::shared_ptr<const QuerySet>& reads,
                             const QuerySet::Members& candidates, std::optional<Feature> before,
                             std::optional<Feature> after, size_t most = 1);
  template <class T>
  std::shared_ptr<const T> need(const Deferred<T>& value) {
    if (!value.get() && !awaited_) awaited_ = [value] { return value.wait(); };
    return value.get();
  }

 private:
  using Question = std::function<QuerySet::Members(std::optional<Feature>, std::optional<Feature>)>;
  using Asked = std::tuple<std::shared_ptr<const QuerySet>, uint64_t>;

  bool matches_within_limit(const Predicate& read, Feature feature);
  // Nothing if the test turns out to be too long for the loop.
  std::optional<bool> try_here(std::optional<Feature> before, std::optional<Feature> after,
                               FunctionRef<bool()> test);
  QuerySet::Members ask_aside(Asked asked, std::optional<Feature> before, std::optional<Feature> after,
                              FunctionRef<Question()> question);

  Env& env_;
  Meter meter_;
  PatientRead patient_;
  std::function<Task<>()> awaited_;
  std::set<FeatureId> intricate_;  // Those that try_here() has given up on.
  std::optional<Error> failure_;
  std::map<Asked, Deferred<QuerySet::Members>> answers_;
};

}  // namespace varde
