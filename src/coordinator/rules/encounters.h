// Pairs of features whose boxes meet, which GEOS then judges, on other threads if they are many.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>

#include "coordinator/rules/suspect.h"
#include "map/rules/shape.h"

namespace varde {

struct FeatureKeyHash {
  size_t operator()(const FeatureKey& key) const { return FeatureIdHash()(key.id) + key.collection; }
};

class Encounters {
 public:
  Encounters(const Context& context, Leeway leeway) : context_(context), leeway_(leeway) {}

  // By the rules of `written`. It adds nothing if none of them concerns the other's collection.
  void add(const SharedSuspect& written, const SharedSuspect& other);
  bool is_first_sight_of(const FeatureKey& neighbour) { return seen_.insert(neighbour).second; }
  // A pause keeps few pairs waiting, and lets other requests in. It fails when time is up.
  [[nodiscard]] bool needs_a_pause();
  Task<Status> pause();
  Task<Result<Violations>> finish();
  [[nodiscard]] bool has_enough() const { return violations_.size() == kMostViolations; }

 private:
  struct Pair {
    SharedSuspect written, other;
    rules::Shape::Kind intruder{};
    bool written_intrudes = false;
  };
  struct Clash {
    Pair pair;
    std::optional<Error> trouble;  // Why GEOS could not tell, if so.
  };
  using Clashes = std::vector<Clash>;

  static Clashes find_clashes(std::span<const Pair> pairs);
  [[nodiscard]] bool has_a_batch() const;
  void start_batch();
  Task<Status> await_all_but(size_t batches);
  void note(const Clash& clash);

  const Context& context_;
  Leeway leeway_;
  Meter meter_{context_.env};
  boost::unordered_flat_set<FeatureKey, FeatureKeyHash> seen_;
  std::vector<Pair> pairs_;
  Duration cost_{};  // Of those.
  Violations violations_;
  std::deque<Future<Result<Clashes>>> batches_;
  Scope scope_;
};

}  // namespace varde
