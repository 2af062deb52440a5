#include "api/qgis_tries.h"

#include "base/hash.h"
#include "db/keys.h"
#include "feature/geojson.h"

namespace varde::api {
namespace {

// What is noted of a try, beside the features that arrived in it and the digests of the one whose refusal
// began it.
constexpr std::string_view kBegun = "begun", kWarned = "warned", kPastRepeats = "past its repeats";
// The facts of this number are about all tries: whether a feature has arrived, and the values of each.
constexpr uint64_t kAnyTry = UINT64_MAX;
constexpr std::string_view kArrival = "arrival";

}  // namespace

// The step doubles until it passes the last, and then halves.
Task<Result<uint64_t>> count_notes(std::function<Task<Result<bool>>(uint64_t)> is_noted) {
  uint64_t count = 0, step = 1;
  for (; CO_TRY(co_await is_noted(count + step)); step *= 2) count += step;
  while ((step /= 2) > 0) {
    if (CO_TRY(co_await is_noted(count + step))) count += step;
  }
  co_return count;
}

Task<Status> InsertTries::admit(Feature sent, std::optional<FeatureId> stored) {
  charge(per_kilobyte(1us, sent.bytes().size()));
  const Bytes bare = with_id(Feature(with_properties(sent, "null")), {}, "");
  shape_ = sent.has_geometry() ? fmt::format("shape {:x}", hash64(bare)) : "";
  values_ = fmt::format("values {:x}", hash64(sent.properties()));
  const Instant deadline = call_.deadline();
  CO_TRY(co_await find_present(deadline));
  doubted_ = CO_TRY(co_await (stored ? may_be_a_second(*stored, deadline) : may_be_changed(deadline)));
  if (!doubted_) co_return Done{};
  co_return Error{
      Errc::conflict,
      stored ? "this layer has already stored a feature exactly like this one. To have two, change "
               "one of them first. If a save has failed midway, save again, and each is stored once. "
               "Then reload, and delete the first form of any that you have changed since"
             : "the save that failed may have stored some of its new features. Save again. Then "
               "reload, and delete the first form of any that you have changed or discarded since"};
}

// A repeat follows a lost reply, or comes once in a try that a refusal began, before anything new.
Task<Result<bool>> InsertTries::may_be_a_second(FeatureId id, Instant deadline) {
  if (CO_TRY(co_await knows(*present_, format_id(id), deadline))) co_return true;
  if (!CO_TRY(co_await knows(*present_, kPastRepeats, deadline))) co_return false;
  co_return co_await has_arrived(id, deadline);
}

Task<Result<bool>> InsertTries::has_arrived(FeatureId id, Instant deadline) {
  for (uint64_t number = *present_ + 1; number > 0; --number) {
    if (CO_TRY(co_await knows(number - 1, format_id(id), deadline))) co_return true;
  }
  co_return false;
}

// The first new feature after a refusal should be the refused one, mended.
Task<Result<bool>> InsertTries::may_be_changed(Instant deadline) {
  if (*present_ == 0 || !CO_TRY(co_await knows(kAnyTry, kArrival, deadline))) co_return false;
  for (const std::string_view settled : {kPastRepeats, kWarned, std::string_view(shape_)}) {
    if (!settled.empty() && CO_TRY(co_await knows(*present_, settled, deadline))) co_return false;
  }
  if (!CO_TRY(co_await knows(*present_, values_, deadline))) co_return true;
  co_return co_await knows(kAnyTry, values_, deadline);
}

Task<> InsertTries::note_insert() {
  const Instant deadline = call_.env.now() + kRefreshPatience;
  if (*present_ > 0) co_await note(*present_, kPastRepeats, deadline);
  co_await note(kAnyTry, values_, deadline);
}

Task<> InsertTries::note_refusal(Instant deadline) {
  if (call_.env.now() >= deadline || !co_await find_present(deadline)) co_return;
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
  std::ignore = co_await call_.database.keys().note(fact(number, what), call_.opening->home(), deadline);
}

}  // namespace varde::api
