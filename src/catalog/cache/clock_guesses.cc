#include "catalog/cache/clock_guesses.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "base/numbers.h"

namespace varde::catalog {
namespace {

// Of an empty file, whose name has a guess's three numbers and the boot's, in hexadecimal.
constexpr std::string_view kSuffix = ".guess";
constexpr size_t kNumbers = 4;
constexpr Duration kTolerance = 1s;

// The last bytes of the note tell this boot from others. Zero if there is none yet.
uint64_t boot_of(Env& env) {
  return env.note().empty() ? 0 : load_fixed<uint64_t>(env.note().last(sizeof(uint64_t)).data());
}

uint64_t name_the_boot(Env& env) {
  if (!env.note().empty() && boot_of(env) == 0) {
    const uint64_t boot = env.random().next() | 1;
    std::memcpy(env.note().last(sizeof boot).data(), &boot, sizeof boot);
  }
  return boot_of(env);
}

}  // namespace

ClockGuesses::ClockGuesses(Env& env, ClusterClock& clock, Report report)
    : env_(env), clock_(clock), report_(std::move(report)) {
  clock_.keep_guesses_by([this](ClusterClock::Guess guess) { scope_.spawn(keep(guess)); });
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
  return Done{};
}

Task<> ClockGuesses::keep(ClusterClock::Guess guess) {
  const std::string name =
      fmt::format("{:016x}{:016x}{:016x}{:016x}{}", raw(guess.earliest), raw(guess.date),
                  static_cast<uint64_t>(guess.at.time_since_epoch().count()), name_the_boot(env_), kSuffix);
  auto write = [&disk = env_.disk(), name]() -> Status {
    TRY(disk.create(name));
    return disk.sync();
  };
  // A host with a full disk must still serve.
  if (const Status written = co_await offload(env_, Work::read, std::move(write)); !written)
    spdlog::warn("cannot record that the date is a guess: {}", written.error().detail);
  unchecked_[name] = {.guess = guess, .of_this_boot = true};
  clock_.guess_is_kept();
}

void ClockGuesses::check() {
  const std::optional<Duration> lead = unchecked_.empty() ? std::nullopt : clock_.lead();
  if (!lead) return;
  const Timestamp today = clock_.now() - *lead;
  for (const auto& [name, kept] : std::exchange(unchecked_, {})) scope_.spawn(settle(name, kept, today));
}

Task<> ClockGuesses::settle(std::string name, Kept kept, Timestamp today) {
  const auto [earliest, guessed, at] = kept.guess;
  const Timestamp then =
      kept.of_this_boot ? today - std::min<Duration>(env_.now() - at, Duration(raw(today))) : earliest;
  if (!kept.of_this_boot || guessed > then + kTolerance || then > guessed + kTolerance)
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
