#include "store/cache/patient_read.h"

#include "base/finally.h"
#include "store/cache/fetch.h"
#include "store/store_impl.h"

namespace varde {

using storage::Fetch;

namespace {

constexpr size_t kMostMisses = 4096;
constexpr uint64_t kFirstHeldBytes = 1 << 20;
constexpr Duration kDiskPatience = 3s;
// The first in line may be waiting for something else, even for one of those behind it. It is looked at in
// several turns of the loop, since it takes two of them to go on after a fetch.
constexpr int kIdleLooksInATurn = 3;
constexpr Duration kLookEvery = 1ms, kLookEveryWhileAlone = 200ms;  // Upkeep goes on only at its next tick.
constexpr Duration kLongestWaitInLine = 1s;  // Then its owner sees whether it is still wanted.

}  // namespace

struct PatientRead::Held {
  explicit Held(Env& env) : turn_ends(env) {}

  std::vector<std::shared_ptr<Fetch>> fetches;  // The oldest first.
  size_t of_earlier_steps = 0;                  // How many of those.
  uint64_t most_bytes = kFirstHeldBytes;        // Besides the last round's.
  // The first place of each fetch of this step that it has let go itself, and that the cache has taken back.
  std::set<Fetch::Place> let_go, taken;
  bool is_in_line = false;
  int idle_looks = 0;
  std::optional<Future<Status>> turn;
  Timer turn_ends;
};

PatientRead::PatientRead(Env& env, size_t rows, size_t bytes)
    : env_(env), rows_wanted_(rows), bytes_wanted_(bytes) {}

PatientRead::~PatientRead() { release(); }

bool PatientRead::attempt(const Store& store, FunctionRef<void()> read) {
  const std::shared_ptr<BlockCache>& cache = store.impl_->context.cache;
  PatientRead* const outer = std::exchange(cache->patient, this);
  const Finally leave([&] { cache->patient = outer; });
  if (outer != this && missed_) forget_misses();
  read();
  if (missed_) cache_ = cache;
  return !missed_;
}

bool PatientRead::has_at_hand(const Store& store, FunctionRef<void()> read) {
  if (PatientRead* outer = store.impl_->context.cache->patient) return outer->attempt(store, read);
  if (attempt(store, read)) return true;
  begin_fetch();
  return false;
}

bool Store::has_at_hand(FunctionRef<void()> read) const {
  return PatientRead(impl_->context.env).has_at_hand(*this, read);
}

bool Store::awaits_upkeep() const { return impl_->upkeep.is_fetching(); }

void PatientRead::note_miss(storage::Miss miss, size_t rows) {
  missed_ = true;
  rows_missed_ += rows;
  bytes_missed_ += miss.recipe.extent.size;
  misses_.push_back(std::move(miss));
}

void PatientRead::forget_misses() {
  missed_ = false;
  misses_.clear();
  rows_missed_ = bytes_missed_ = 0;
}

bool PatientRead::has_enough() const {
  return rows_missed_ > rows_wanted_ || bytes_missed_ > bytes_wanted_ || misses_.size() >= kMostMisses;
}

void PatientRead::begin_fetch() {
  if (!held_) held_ = std::make_unique<Held>(env_);
  Held& held = *held_;
  for (const std::shared_ptr<Fetch>& fetch : std::span(held.fetches).subspan(held.of_earlier_steps)) {
    if (fetch->was_let_go()) held.taken.insert(fetch->first_place());
  }
  const auto misses_any = [&](const std::set<Fetch::Place>& places) {
    const auto is_one = [&](const storage::Miss& miss) { return places.contains(Fetch::place_of(miss)); };
    return !places.empty() && std::ranges::any_of(misses_, is_one);
  };
  if (misses_any(held.let_go)) {  // The cache has no room for what it needs.
    held.most_bytes *= 2;
    held.let_go.clear();
  }
  held.idle_looks = 0;
  if (!held.is_in_line && misses_any(held.taken)) {
    held.is_in_line = true;
    cache_->holds().join(*this);
  }
  // Long scans keep to one thread, and leave the others to searches.
  if (!awaits_turn())
    hold(Fetch::bring(env_, cache_, std::move(misses_), /*in_a_hurry=*/bytes_wanted_ > kUsualBytes));
  forget_misses();
}

Task<Status> PatientRead::fetched() {
  const Future<Status> fetched(env_);
  if (awaits_turn()) return within(env_, kLongestWaitInLine, held_->turn.emplace(fetched), Done{});
  const auto left = std::make_shared<size_t>(0);
  for (size_t i = 0; held_ && i < held_->fetches.size(); ++i) {
    if (held_->fetches[i]->has_ended()) continue;
    ++*left;
    held_->fetches[i]->at_end([fetched, left] {
      if (--*left == 0) fetched.set(Done{});
    });
  }
  if (*left == 0) fetched.set(Done{});
  return within(env_, kDiskPatience, fetched,
                Error{Errc::outcome_unknown, "its leader's disk does not answer"});
}

void PatientRead::hold(std::vector<std::shared_ptr<Fetch>> fetches) {
  Held& held = *held_;
  uint64_t bytes = 0;
  for (const std::shared_ptr<Fetch>& fetch : held.fetches) bytes += fetch->bytes();
  auto kept = held.fetches.begin();
  for (; bytes > held.most_bytes && (*kept)->has_ended(); bytes -= (*kept++)->bytes()) {
    if ((*kept)->is_spared()) (*kept)->let_go();
    if (held.of_earlier_steps > 0) {
      --held.of_earlier_steps;
    } else {
      held.let_go.insert((*kept)->first_place());
    }
  }
  held.fetches.erase(held.fetches.begin(), kept);
  for (std::shared_ptr<Fetch>& fetch : fetches) {
    if (!holds(*fetch)) held.fetches.push_back(std::move(fetch));
  }
}

bool PatientRead::holds(const Fetch& fetch) const {
  return std::ranges::count(held_->fetches, &fetch, &std::shared_ptr<Fetch>::get) > 0;
}

bool PatientRead::is_fetching() const {
  return held_ && (awaits_turn() || !std::ranges::all_of(held_->fetches, &Fetch::has_ended));
}

bool PatientRead::awaits_turn() const {
  return held_ && held_->is_in_line && !cache_->holds().is_first(*this);
}

void PatientRead::begin_turn() {
  if (held_->turn) std::exchange(held_->turn, std::nullopt)->set(Done{});
  held_->idle_looks = 0;
  watch_turn();
}

void PatientRead::watch_turn() {
  held_->turn_ends.start(cache_->holds().keeps_any_waiting() ? kLookEvery : kLookEveryWhileAlone, [this] {
    held_->idle_looks = is_fetching() ? 0 : held_->idle_looks + 1;
    held_->idle_looks < kIdleLooksInATurn ? watch_turn() : leave_line();
  });
}

void PatientRead::leave_line() {
  if (!std::exchange(held_->is_in_line, false)) return;
  if (held_->turn) std::exchange(held_->turn, std::nullopt)->set(Done{});
  held_->turn_ends.cancel();
  for (const std::shared_ptr<Fetch>& fetch : held_->fetches) {
    if (fetch->is_spared()) fetch->let_go();
  }
  cache_->holds().leave(*this);
}

void PatientRead::forget_needs() {
  leave_line();
  held_->of_earlier_steps = held_->fetches.size();
  held_->let_go.clear();
  held_->taken.clear();
}

void PatientRead::release() {
  if (!held_) return;
  leave_line();
  held_.reset();
}

}  // namespace varde
