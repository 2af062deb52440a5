#pragma once

#include <array>
#include <atomic>
#include <span>

#include "api/request_kind.h"
#include "base/types.h"

namespace varde {

// One thread writes it, without a locked instruction, and any thread may read it.
class Counter {
 public:
  void set(int64_t value) { value_.store(value, std::memory_order_relaxed); }
  void add(int64_t amount) { set(get() + amount); }
  [[nodiscard]] int64_t get() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<int64_t> value_ = 0;
};

// Adds to a counter for as long as it lives.
class Charge {
 public:
  Charge(Counter& counter, size_t amount) : counter_(counter) { set(amount); }
  Charge(const Charge&) = delete;
  Charge& operator=(const Charge&) = delete;
  ~Charge() { set(0); }

  void set(size_t amount) {
    counter_.add(static_cast<int64_t>(amount) - amount_);
    amount_ = static_cast<int64_t>(amount);
  }

 private:
  Counter& counter_;
  int64_t amount_ = 0;
};

struct Histogram {
  static constexpr std::array<Duration, 12> kBounds{100us, 250us, 500us, 1ms,   2500us, 5ms,
                                                    10ms,  25ms,  100ms, 500ms, 2s,     10s};
  std::array<Counter, kBounds.size() + 1> buckets;
  Counter nanoseconds;

  void record(Duration took) {
    size_t bucket = 0;
    while (bucket < kBounds.size() && took > kBounds[bucket]) ++bucket;
    buckets[bucket].add(1);
    nanoseconds.add(took.count());
  }
};

// The most processor time that one turn has lately taken, to within a millisecond. Unlike a turn's duration,
// it leaves out the time that other programs had the processor.
class LongestTurn {
 public:
  void note_turn(Instant now);  // On the loop's thread.
  [[nodiscard]] Duration get() const { return Duration(std::max(period_.get(), period_before_.get())); }

 private:
  Instant sampled_, period_began_;
  Duration used_{};
  Counter period_, period_before_;
};

// What one lane counts.
struct Metrics {
  std::array<Counter, 600> replies;  // By HTTP status.
  Histogram reads, writes, turns, log_jobs;
  std::array<Histogram, kRequestKinds.size()> by_kind;
  Counter slow_requests, conflicts;
  LongestTurn longest_turn;
  Counter connections, moved_connections, requests, buffered_bytes, reply_bytes;
  Counter links, sent_bytes, received_bytes, dropped_messages;
};

// A number that the code on a lane keeps for itself. The name of a counter ends in _total.
struct Figure {
  std::string_view name;
  uint64_t value = 0;
  std::string_view help;
};

// The lanes' sums and the process's own figures, in Prometheus's text format.
std::string format_metrics(std::span<const Metrics* const> lanes, std::span<const Figure> figures);

}  // namespace varde
