// Counts a shard's part of a search's answer. journal/nearest.md has the reasons.
#pragma once

#include "map/feature/sketch.h"
#include "shard/read/interior.h"
#include "shard/read/paused_sweeps.h"
#include "shard/read/stack.h"
#include "shard/read/walk.h"

namespace varde {

// It needs no order, so it strides. Where that fails,
// as for thousands of rows on one key, and under overlays, it walks by position. Both meet wide features
// again and again, so once they have passed over as many rows as the layer has, it sweeps that instead.
class Tally {
 public:
  // What a sync wants of the matches, in place of their count and digest.
  struct Marks {
    std::vector<FeatureMark> sure;                        // The caller may take them between steps.
    std::vector<std::pair<FeatureId, Timestamp>> unsure;  // Stubs, and their versions.
  };

  // For a count, which goes on with its paused sweep if it has one.
  Tally(const SearchRequest& request, const Predicate& read, SearchReply& reply, const Sought& sought,
        PausedSweeps* paused)
      : Tally(request, read, reply, sought, static_cast<Marks*>(nullptr)) {
    paused_ = paused;
    sweep_ = paused->resume(request, reply);
  }
  Tally(const SearchRequest& request, const Predicate& read, const SearchReply& /*reply*/,
        const Sought& sought, Marks* marks)
      : request_(request),
        read_(read),
        sought_(sought),
        marks_(marks),
        from_(request.key),
        visited_{request.key, request.first_id} {}

  // Does a slice of the work, and returns true once the reply is filled. After much work or waiting it lowers
  // the reply's end instead of going on. If the request is `ordered`, it may also end within a key: the reply
  // then has `more`, and `last` is where to go on.
  bool step(const ShardState& state, Evaluator& evaluator, SearchReply& reply);
  Task<> prepare(Env& env);  // Before any further step.

 private:
  bool stride(const Store& store, const Stack& stack, Evaluator& evaluator, SearchReply& reply);
  bool walk(const Store& store, Stack& stack, Evaluator& evaluator, SearchReply& reply);
  bool sweep(const Store& store, Evaluator& evaluator, SearchReply& reply);
  [[nodiscard]] bool has_done_enough(const SearchReply& reply) const;
  [[nodiscard]] bool starts_within_a_key() const { return request_.first_id != FeatureId(); }
  void consider(Evaluator& evaluator, const Version& row, SearchReply& reply);

  const SearchRequest& request_;
  const Predicate& read_;
  const Sought& sought_;
  Marks* marks_;
  PausedSweeps* paused_ = nullptr;  // Unless it takes marks.
  Key from_;
  Position visited_;  // Last, by a walk.
  Stride stride_;
  std::optional<Walk> walk_;
  std::optional<Sweep> sweep_;
  Duration waited_{};  // The part of `spent_` that went to waiting, mostly for the disk.
  bool has_passed_rows_ = false;
  Interior interior_{read_};
  Expander expander_;
  Duration spent_{};
  std::optional<Instant> began_;
  bool is_late_ = false;          // It should answer soon, which earns its request more time.
  bool has_tests_aside_ = false;  // Another thread has had to test a row.
  std::optional<Instant>
      missed_at_;  // When the last step ended, if it has to wait for the disk or another thread.
};

}  // namespace varde
