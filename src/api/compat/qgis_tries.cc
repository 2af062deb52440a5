#include "api/compat/qgis_tries.h"

#include "api/compat/choice.h"
#include "base/hash.h"
#include "coordinator/workspace/keys.h"
#include "map/feature/geojson.h"

namespace varde::api {
namespace {

// What is noted of a try, beside the features that arrived in it and the digests of the one whose refusal
// began it.
constexpr std::string_view kBegun = "begun", kWarned = "warned", kPastRepeats = "past its repeats";
// The facts of this number are about all tries: whether a feature has arrived, and the digests of each.
constexpr uint64_t kAnyTry = UINT64_MAX;
constexpr std::string_view kArrival = "arrival";
constexpr std::string_view kWord = "word of repeat";  // These have numbers of their own.
// So have the pauses that followed a stored feature, and the seconds of cluster time in which one was stored.
constexpr std::string_view kPause = "pause", kBusy = "busy second", kAnswered = "answered";

std::string since_pause(std::string_view what) { return fmt::format("since the pause: {}", what); }

}  // namespace

Status noted_before_writing(const Status& noted) {
  if (noted || noted.is(Errc::exists)) return Done{};
  return noted.is(Errc::outcome_unknown) ? Error{Errc::unavailable, noted.error().detail} : noted.error();
}

// The step doubles until it passes the last, and then halves.
Task<Result<uint64_t>> count_notes(std::function<Task<Result<bool>>(uint64_t)> is_noted) {
  uint64_t count = 0, step = 1;
  for (; CO_TRY(co_await is_noted(count + step)); step *= 2) count += step;
  while ((step /= 2) > 0) {
    if (CO_TRY(co_await is_noted(count + step))) count += step;
  }
  co_return count;
}

Task<Status> InsertTries::admit(Feature sent, std::optional<FeatureId> stored, bool is_deleted) {
  charge(per_kilobyte(1us, sent.bytes().size()));
  const Bytes bare = with_id(Feature(with_properties(sent, "null")), {}, "");
  shape_ = sent.has_geometry() ? fmt::format("shape {:x}", hash64(bare)) : "";
  values_ = fmt::format("values {:x}", hash64(sent.properties()));
  const Instant deadline = call_.deadline();
  CO_TRY(co_await find_present(deadline));
  CO_TRY(co_await note_any_pause(deadline));
  doubted_ = CO_TRY(co_await (stored ? may_be_a_second(*stored, deadline) : may_be_changed(deadline)));
  if (!doubted_) co_return Done{};
  if (!stored) {
    co_return Error{Errc::conflict,
                    "the save that failed may have stored some of its new features. Save again. Then "
                    "reload, and delete the first form of any that you have changed or discarded since"};
  }
  call_.profile_root = kQgisRoot;  // A browser has another name.
  if (is_deleted) {
    co_return fail(
        Errc::conflict,
        "this layer stored a feature exactly like this one, and somebody has deleted that. To bring it back, "
        "change this one, or add the layer again and paste it there. If you are repeating a save that failed "
        "midway, open {}/repeat in a browser and save again, and it stays deleted",
        call_.collection_url(call_.collection));
  }
  co_return fail(Errc::conflict,
                 "this layer has already stored a feature exactly like this one. To have two, change this "
                 "one. If you are "
                 "repeating a save that failed midway, open {}/repeat in a browser and save again, and each "
                 "is stored once",
                 call_.collection_url(call_.collection));
}

// QGIS sends a save's requests without a break, so a pause after a success is most likely the end of a save.
// A wrong clock or a stall costs only a refusal.
Task<Status> InsertTries::note_any_pause(Instant deadline) {
  const uint64_t now = arrival_;
  pauses_ = CO_TRY(co_await count(kPause, deadline));
  if (!CO_TRY(co_await knows(*present_, kAnswered, deadline))) co_return Done{};
  for (const uint64_t lately : {now, now - 1, now - 2, now + 1}) {
    if (CO_TRY(co_await knows(lately, kBusy, deadline))) co_return Done{};
  }
  co_return co_await must_note(++pauses_, kPause, deadline);
}

uint64_t InsertTries::present_second() const {
  Session present = call_.session;
  call_.database.catch_up(present);
  return static_cast<uint64_t>(Duration(raw(*present.token)) / 1s);
}

// A repeat comes once in a try that a refusal began, before anything new. Or else its first has had no reply.
Task<Result<bool>> InsertTries::may_be_a_second(FeatureId id, Instant deadline) {
  const uint64_t words = CO_TRY(co_await count(kWord, deadline));
  second_ = fmt::format("{} refused after word {}", format_id(id), words);
  if (CO_TRY(co_await knows(kAnyTry, second_, deadline))) co_return true;
  if (CO_TRY(co_await knows(*present_, format_id(id), deadline))) co_return true;
  if (pauses_ > 0 && !CO_TRY(co_await knows(pauses_, since_pause(format_id(id)), deadline))) {
    if (!CO_TRY(co_await knows(pauses_, since_pause(kWord), deadline))) co_return true;
  }
  if (!CO_TRY(co_await knows(*present_, kPastRepeats, deadline))) co_return false;
  co_return co_await has_arrived(id, deadline);
}

Task<Result<uint64_t>> InsertTries::count(std::string_view what, Instant deadline) {
  return count_notes([this, what, deadline](uint64_t number) { return knows(number, what, deadline); });
}

Task<Status> InsertTries::note_word_of_repeat() {
  const Instant deadline = call_.deadline();
  const uint64_t pauses = CO_TRY(co_await count(kPause, deadline));
  CO_TRY(co_await must_note(pauses, since_pause(kWord), deadline));
  const uint64_t words = CO_TRY(co_await count(kWord, deadline));
  co_return co_await must_note(words + 1, kWord, deadline);
}

Reply take_word_of_repeat(Call& call) {
  if (!call.opening) co_return Error{Errc::not_found, "use the whole link that QGIS has shown"};
  CO_TRY(co_await InsertTries(call).note_word_of_repeat());
  co_return respond(
      200, "text/plain; charset=utf-8",
      "Now save again in QGIS. New features that are stored already will not be stored again.\n"
      "Then reload, and delete the first form of any that you have changed since the save failed.\n");
}

Task<Result<bool>> InsertTries::has_arrived(FeatureId id, Instant deadline) {
  for (uint64_t number = *present_ + 1; number > 0; --number) {
    if (CO_TRY(co_await knows(number - 1, format_id(id), deadline))) co_return true;
  }
  co_return false;
}

// The first new feature after a refusal should be the refused one, mended. It shows that by a shape or by
// values that no stored one has had.
Task<Result<bool>> InsertTries::may_be_changed(Instant deadline) {
  if (*present_ == 0 || !CO_TRY(co_await knows(kAnyTry, kArrival, deadline))) co_return false;
  for (const std::string_view settled : {kPastRepeats, kWarned}) {
    if (CO_TRY(co_await knows(*present_, settled, deadline))) co_return false;
  }
  for (const std::string_view digest : {std::string_view(shape_), std::string_view(values_)}) {
    if (digest.empty() || !CO_TRY(co_await knows(*present_, digest, deadline))) continue;
    if (!CO_TRY(co_await knows(kAnyTry, digest, deadline))) co_return false;
  }
  co_return true;
}

Task<> InsertTries::note_insert() {
  const Instant deadline = call_.env.now() + kRefreshPatience;
  if (*present_ > 0) co_await note(*present_, kPastRepeats, deadline);
  co_await note(kAnyTry, values_, deadline);
  if (!shape_.empty()) co_await note(kAnyTry, shape_, deadline);
}

Task<> InsertTries::note_reply(FeatureId id) {
  const Instant deadline = call_.env.now() + kRefreshPatience;
  const std::string name = format_id(id), recent = since_pause(name);
  std::vector<Task<Status>> notes;
  notes.push_back(must_note(*present_, name, deadline));
  notes.push_back(must_note(*present_, kAnswered, deadline));
  notes.push_back(must_note(pauses_, recent, deadline));
  notes.push_back(must_note(present_second(), kBusy, deadline));
  std::ignore = co_await all(call_.env, std::move(notes));
}

Task<> InsertTries::note_refusal(Instant deadline) {
  if (call_.env.now() >= deadline || !co_await find_present(deadline)) co_return;
  // It was refused before admit(). Without the pause, the next try would take a copy for a repeat.
  if (values_.empty() && !co_await note_any_pause(deadline)) co_return;
  if (doubted_ && !second_.empty()) {
    // Without this note, no other try may begin: it would take the feature for a repeat.
    if (!co_await must_note(kAnyTry, second_, deadline)) co_return;
  }
  for (const std::string_view what : {doubted_ ? kWarned : std::string_view(), std::string_view(shape_),
                                      std::string_view(values_), kBegun}) {
    if (!what.empty()) co_await note(*present_ + 1, what, deadline);
  }
}

Task<> InsertTries::note_arrival(FeatureId id) {
  const Instant deadline = call_.env.now() + kCatalogPatience;
  if (!co_await find_present(deadline)) co_return;
  co_await note(*present_, format_id(id), deadline);
  co_await note(kAnyTry, kArrival, deadline);
}

Task<Status> InsertTries::find_present(Instant deadline) {
  const auto has_begun = [&](uint64_t number) { return knows(number, kBegun, deadline); };
  if (!present_) present_ = CO_TRY(co_await count_notes(has_begun));
  co_return Done{};
}

Bytes InsertTries::fact(uint64_t number, std::string_view what) const {
  return fmt::format("{} {} {} try {} {}", call_.opening->token, call_.workspace, call_.collection, number,
                     what);
}

Task<Result<bool>> InsertTries::knows(uint64_t number, std::string_view what, Instant deadline) {
  return call_.database.keys().is_noted(fact(number, what), call_.opening->home(), deadline);
}

Task<> InsertTries::note(uint64_t number, std::string_view what, Instant deadline) {
  std::ignore = co_await must_note(number, what, deadline);
}

Task<Status> InsertTries::must_note(uint64_t number, std::string_view what, Instant deadline) {
  co_return noted_before_writing(
      co_await call_.database.keys().note(fact(number, what), call_.opening->home(), deadline));
}

}  // namespace varde::api
