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

}  // namespace

PatientRead::PatientRead(Env& env, size_t rows, size_t bytes)
    : env_(env), rows_wanted_(rows), bytes_wanted_(bytes), most_held_bytes_(kFirstHeldBytes) {}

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

bool Store::has_at_hand(FunctionRef<void()> read) const {
  constexpr Duration kLongestHeld = 3s;  // Some callers try again only at their next tick.
  Impl& store = *impl_;
  if (PatientRead* outer = store.context.cache->patient) return outer->attempt(*this, read);
  if (store.errands.attempt(*this, read)) return true;
  store.errands.begin_fetch();
  store.end_of_errands.start(kLongestHeld, [&store] { store.errands.release(); });
  return false;
}

bool Store::is_fetching() const { return impl_->errands.is_fetching(); }

Task<Status> Store::fetched() const {
  if (is_fetching()) return impl_->errands.fetched();
  return [](Env& env) -> Task<Status> {
    co_await give_way(env);
    co_return Done{};
  }(impl_->context.env);
}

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
  const auto was_held = [&](const storage::Miss& miss) { return let_go_.contains(Fetch::place_of(miss)); };
  if (!let_go_.empty() &&
      std::ranges::any_of(misses_, was_held)) {  // The cache has no room for what it needs.
    most_held_bytes_ *= 2;
    let_go_.clear();
  }
  // Long scans keep to one thread, and leave the others to searches.
  hold(Fetch::bring(env_, cache_, std::move(misses_), /*in_a_hurry=*/bytes_wanted_ > kUsualBytes));
  forget_misses();
}

Task<Status> PatientRead::fetched() {
  const Future<Status> fetched(env_);
  const auto left = std::make_shared<size_t>(0);
  for (const std::shared_ptr<Fetch>& fetch : held_) {
    if (fetch->has_ended()) continue;
    ++*left;
    fetch->at_end([fetched, left] {
      if (--*left == 0) fetched.set(Done{});
    });
  }
  if (*left == 0) fetched.set(Done{});
  return within(env_, kDiskPatience, fetched,
                Error{Errc::outcome_unknown, "its leader's disk does not answer"});
}

void PatientRead::hold(std::vector<std::shared_ptr<Fetch>> fetches) {
  uint64_t bytes = 0;
  for (const std::shared_ptr<Fetch>& fetch : held_) bytes += fetch->bytes();
  auto kept = held_.begin();
  for (; bytes > most_held_bytes_ && (*kept)->has_ended(); bytes -= (*kept++)->bytes())
    let_go_.insert((*kept)->first_place());
  held_.erase(held_.begin(), kept);
  for (std::shared_ptr<Fetch>& fetch : fetches) {
    if (std::ranges::count(held_, fetch) == 0) held_.push_back(std::move(fetch));
  }
}

bool PatientRead::is_fetching() const { return !std::ranges::all_of(held_, &Fetch::has_ended); }

void PatientRead::release() {
  if (held_.empty()) return;
  std::erase_if(held_, std::mem_fn(&Fetch::has_ended));
  let_go_.clear();
  most_held_bytes_ = kFirstHeldBytes;
  cache_->trim_if_over_budget();
}

}  // namespace varde
