#include "catalog/clock_file.h"

#include "base/codec.h"
#include "catalog/piece_file.h"

namespace varde::catalog {
namespace {

constexpr const char* kName = "catalog.clock";
constexpr const char* kDraftName = "catalog.clock.draft";
constexpr Duration kPoll = 1s, kRetry = 10s, kHarmlessDrift = 100ms;
// A wall clock that is put forward during a stop makes it seem longer, and cluster time leap. This bounds
// that.
constexpr Duration kLongestStop = 30 * 24h, kOldestNote = 10min;

Duration between(Timestamp from, Timestamp to) { return Duration(raw(to) - raw(from)); }

Status write_note(Disk& disk, const Bytes& note) {
  TRY(write_pieces(*TRY(disk.create(kDraftName)), Pieces{BytesView(note)}));
  TRY(disk.rename(kDraftName, kName));
  return disk.sync();
}

}  // namespace

ClockFile::ClockFile(Env& env, ClusterClock& clock) : env_(env), clock_(clock), changed_(env) {
  clock_.on_leap([this] { changed_.notify(); });
  Result<Note> note = read();
  if (!note) return;
  Duration since = between(note->wall, wall_);
  set_back_ = note->set_back - std::min<Duration>(since, 0s);
  // It may have been put right meanwhile.
  if (0s < set_back_ && set_back_ <= since) since -= std::exchange(set_back_, 0s);
  // Or it may be fast now, by all that seems to have passed. A step back of so much would only put it right.
  if (set_back_ <= 0s) set_back_ = std::min(set_back_, -since);
  since = std::clamp<Duration>(since, 0s, kLongestStop + kOldestNote);
  std::vector<ClusterClock::Leap> leaps;
  for (const auto& [from, to, age] : note->leaps) leaps.push_back({from, to, env_.now() - since - age});
  clock_.resume(note->now + since, std::move(leaps));
  in_step_since_ = Instant::min();
  saved_ = *std::move(note);
}

Result<ClockFile::Note> ClockFile::read() const {
  Pieces pieces;
  TRY(read_pieces(*TRY(env_.disk().open(kName)), pieces));
  if (pieces.size() != 1) return Error{Errc::invalid};
  return decode<Note>(pieces.front().view());
}

void ClockFile::note_in_step() {
  if (in_step_since_) return;
  in_step_since_ = env_.now();
  changed_.notify();
}

std::span<const ClusterClock::Leap> ClockFile::witnessed() const {
  const std::vector<ClusterClock::Leap>& leaps = clock_.leaps();
  return {
      std::ranges::upper_bound(leaps, in_step_since_.value_or(Instant::max()), {}, &ClusterClock::Leap::at),
      leaps.end()};
}

ClockFile::Note ClockFile::take_note() {
  Note note{clock_.now(), env_.wall_clock()};
  const Instant now = env_.now();
  const Duration step =
      between(std::exchange(wall_, note.wall), note.wall) - (now - std::exchange(looked_at_, now));
  note.set_back = set_back_ -= step;
  for (const auto& [from, to, at] : witnessed()) {
    if (from != to) note.leaps.push_back({from, to, now - at});
  }
  return note;
}

bool ClockFile::is_news(const Note& note) const {
  if (!saved_) return true;
  const Duration passed = between(saved_->wall, note.wall);
  return passed > kOldestNote || std::chrono::abs(between(saved_->now, note.now) - passed) > kHarmlessDrift ||
         (!note.leaps.empty() && note.leaps.back().to > saved_->now);
}

Task<> ClockFile::keep() {
  for (;;) {
    Note note = take_note();
    if (!in_step_since_ || !is_news(note)) {
      co_await changed_.wait_until(env_.now() + kPoll);
      continue;
    }
    // In the log's queue, a leap is durable before the commits that follow it.
    if (co_await offload(env_, Work::log,
                         [&disk = env_.disk(), bytes = encode(note)] { return write_note(disk, bytes); })) {
      saved_ = std::move(note);
    } else {
      co_await sleep(env_, kRetry);
    }
  }
}

}  // namespace varde::catalog
