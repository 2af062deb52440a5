#include "catalog/cache/clock_guesses.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "base/env/note.h"
#include "base/numbers.h"

namespace varde::catalog {
namespace {

// Of an empty file, whose name has a guess's three numbers and the boot's, in hexadecimal.
constexpr std::string_view kSuffix = ".guess";
constexpr size_t kNumbers = 4;
constexpr Timestamp kHearsay = kForever;  // In place of the earliest time, if the peer told of no guess.
constexpr Duration kTolerance = 1s, kPoll = 250ms;

bool differ(Timestamp a, Timestamp b) { return a > b + kTolerance || b > a + kTolerance; }

// A word in the note tells this boot from others. Zero if there is none yet.
uint64_t boot_of(Env& env) {
  return env.note().empty() ? 0 : load_fixed<uint64_t>(env.note().data() + note::kBoot);
}

uint64_t name_the_boot(Env& env) {
  if (!env.note().empty() && boot_of(env) == 0) {
    const uint64_t boot = env.random().next() | 1;
    std::memcpy(env.note().data() + note::kBoot, &boot, sizeof boot);
  }
  return boot_of(env);
}

}  // namespace

ClockGuesses::ClockGuesses(Env& env, ClusterClock& clock, std::function<Era()> last_era, Report report)
    : env_(env), clock_(clock), last_era_(std::move(last_era)), report_(std::move(report)) {
  clock_.keep_guesses_by([this](ClusterClock::Guess guess) { scope_.spawn(keep_own(guess)); });
}

ClockGuesses::~ClockGuesses() { clock_.keep_guesses_by(nullptr); }

Status ClockGuesses::load() {
  for (const std::string& name : TRY(env_.disk().list())) {
    if (!name.ends_with(kSuffix) || name.size() != kNumbers * kHexDigits + kSuffix.size()) continue;
    std::vector<uint64_t> numbers;
    for (size_t index = 0; index < kNumbers; ++index) {
      if (const auto number = parse_hex(std::string_view(name).substr(index * kHexDigits, kHexDigits)))
        numbers.push_back(*number);
    }
    if (numbers.size() != kNumbers) continue;
    unchecked_[name] = {.guess = {.earliest = kNever + Duration(numbers[0]),
                                  .date = kNever + Duration(numbers[1]),
                                  .at = Instant(Duration(numbers[2]))},
                        .of_this_boot = numbers[3] != 0 && numbers[3] == boot_of(env_)};
  }
  scope_.spawn(keep_hearsay());
  return Done{};
}

Timestamp ClockGuesses::date_at(Instant then, Timestamp today) const {
  return today - std::min<Duration>(env_.now() - then, Duration(raw(today)));
}

Task<> ClockGuesses::write(ClusterClock::Guess guess) {
  const auto [earliest, date, at] = guess;
  const std::string name =
      fmt::format("{:016x}{:016x}{:016x}{:016x}{}", raw(earliest), raw(date),
                  static_cast<uint64_t>(at.time_since_epoch().count()), name_the_boot(env_), kSuffix);
  auto create = [&disk = env_.disk(), name]() -> Status {
    TRY(disk.create(name));
    return disk.sync();
  };
  // A host with a full disk must still serve.
  if (const Status written = co_await offload(env_, Work::read, std::move(create)); !written)
    spdlog::warn("cannot record that the date is a guess: {}", written.error().detail);
  unchecked_[name] = {.guess = guess, .of_this_boot = true};
}

Task<> ClockGuesses::keep_own(ClusterClock::Guess guess) {
  has_guessed_ = true;
  co_await write(guess);
  clock_.guess_is_kept();
}

// The peer may have guessed, and may never come back to say so. Most starts meet a majority sooner than this.
Task<> ClockGuesses::keep_hearsay() {
  Instant unset_at = env_.now();
  for (; !clock_.lead(); co_await sleep(env_, kPoll)) unset_at = env_.now();
  co_await sleep(env_, kPoll);
  const std::optional<Duration> lead = clock_.lead();
  if (has_guessed_ || has_met_a_majority_ || clock_.hears_a_majority() || !lead) co_return;
  // The peer's word may have been long on its way, or the cached era may be old. The wall clock tells which.
  const Timestamp now = clock_.now(), by_era = now - std::min(last_era_().lead, Duration(raw(now)));
  const Timestamp date = date_at(unset_at, differ(by_era, env_.wall_clock()) ? now - *lead : by_era);
  co_await write({clock_.guess_since().value_or(kHearsay), date, unset_at});
}

void ClockGuesses::check() {
  const std::optional<Duration> lead = clock_.lead();
  if (!lead) return;
  has_met_a_majority_ = true;
  const Timestamp today = clock_.now() - *lead;
  for (const auto& [name, kept] : std::exchange(unchecked_, {})) scope_.spawn(settle(name, kept, today));
}

Task<> ClockGuesses::settle(std::string name, Kept kept, Timestamp today) {
  const auto [earliest, guessed, at] = kept.guess;
  const Timestamp then = kept.of_this_boot ? date_at(at, today) : earliest;
  // A peer that told of no guess had its time from a majority.
  if (kept.of_this_boot ? differ(guessed, then) : earliest != kHearsay)
    co_await report_(std::min({guessed, then, today}), today + kTolerance);
  auto remove = [&disk = env_.disk(), name]() -> Status {
    TRY(disk.remove(name));
    return disk.sync();
  };
  // A file that stays has more dates refused, and none wrong.
  if (const Status removed = co_await offload(env_, Work::read, std::move(remove)); !removed)
    spdlog::warn("cannot remove {}: {}", name, removed.error().detail);
}

}  // namespace varde::catalog
