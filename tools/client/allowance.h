// How many requests a client has under way on one path. The rest wait in the client, where they cost the
// cluster nothing: a slow machine can be swamped by the packets alone of requests that it would refuse.
#pragma once

#include <algorithm>
#include <functional>

#include "api/http/triage.h"
#include "base/fair_line.h"
#include "client/routes.h"

namespace varde {

// Each has an allowance of its own, so that slow requests of one kind neither narrow nor fill another's.
enum class Pursuit : uint8_t { reading, writing, fixing };

struct Chore {
  Pursuit pursuit{};
  // A fix waits before its read, where that is harmless. Its commit takes a place, even if none is free.
  bool goes_first = false;

  static Chore of(const HttpRequest& request, Answerer answerer) {
    if (request.method == "GET") return {answerer == Answerer::leader ? Pursuit::fixing : Pursuit::reading};
    return finishes_a_fix(request) ? Chore{Pursuit::fixing, true} : Chore{Pursuit::writing};
  }
  // A commit takes several turns on several nodes, however short their queues are.
  [[nodiscard]] bool is_prompt(Duration took) const { return took < (goes_first ? 250ms : 80ms); }
};

class Allowance {
 public:
  Allowance(size_t least, size_t most)
      : least_(std::min(least, most)), most_(most), size_(std::min(4 * least, most)) {}

  [[nodiscard]] bool has_room() const { return taken_ < size_; }
  bool try_take(const Chore& chore) {
    const bool taken = chore.goes_first ? taken_ < 2 * most_ : has_room();
    taken_ += taken ? 1 : 0;
    return taken;
  }
  // It grows only while it is used, so a node that is suddenly wanted does not get a flood from each client.
  void adjust(bool prompt) {
    size_ = prompt ? std::min(size_ + (2 * taken_ >= size_ ? 1 : 0), most_) : std::max(size_ * 3 / 4, least_);
  }
  void give_back() {
    --taken_;
    wake_if_room();
  }

  // Shards take turns. Whoever is woken calls wake_if_room() after taking, here or elsewhere.
  void wait(Share shard, std::function<void()> wake) { line_.join(shard, std::move(wake)); }
  void wake_if_room() {
    if (has_room() && !line_.empty()) line_.take_next()();
  }
  void wake_all() {
    while (!line_.empty()) line_.take_next()();
  }

 private:
  FairLine<std::function<void()>> line_;
  size_t least_, most_, size_, taken_ = 0;
};

}  // namespace varde
