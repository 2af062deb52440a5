// When one insert of a save fails, QGIS keeps all its new features and sends them again with the next save.
// No request says where a save begins, so an insert that equals an earlier one may be a repeat or a second
// feature, and one that does not may be a changed form of a stored one. What the layer's past leaves in doubt
// is refused, with the reason. A feature that may be a second stays refused until the user says that it is
// none. journal/qgis-saves.md has the argument.
#pragma once

#include "api/http/call.h"
#include "map/feature/feature.h"

namespace varde::api {

// What the result of a note means while nothing that the user has asked for has been written.
Status noted_before_writing(const Status& noted);

// Of a series that is numbered from 1, without gaps.
Task<Result<uint64_t>> count_notes(std::function<Task<Result<bool>>(uint64_t)> is_noted);

// One request's part in its layer's tries to insert. Each refusal begins another try. The past is kept in
// notes, and the loss of one that tells of a refusal costs only another refusal.
class InsertTries {
 public:
  explicit InsertTries(Call& call) : call_(call) {}

  // `stored` is the feature that an equal request of the layer has made. Errc::conflict if there is doubt.
  Task<Status> admit(Feature sent, std::optional<FeatureId> stored, bool is_deleted);
  Task<> note_insert();
  Task<> note_reply(FeatureId id);     // Before an insert or its repeat is reported as done.
  Task<Status> note_word_of_repeat();  // The user says that what has been refused as a second is a repeat.
  Task<> note_refusal(Instant deadline);
  // QGIS reads a feature by id when it has got the reply to its insert, and at no other time.
  Task<> note_arrival(FeatureId id);

 private:
  [[nodiscard]] Bytes fact(uint64_t number, std::string_view what) const;
  Task<Result<bool>> knows(uint64_t number, std::string_view what, Instant deadline);
  Task<> note(uint64_t number, std::string_view what, Instant deadline);
  Task<Status> must_note(uint64_t number, std::string_view what, Instant deadline);
  Task<Status> find_present(Instant deadline);
  Task<Result<bool>> may_be_a_second(FeatureId id, Instant deadline);
  Task<Result<bool>> has_arrived(FeatureId id, Instant deadline);  // In any try.
  Task<Result<uint64_t>> count(std::string_view what, Instant deadline);
  Task<Status> note_any_pause(Instant deadline);
  [[nodiscard]] uint64_t present_second() const;
  Task<Result<bool>> may_be_changed(Instant deadline);

  Call& call_;
  uint64_t arrival_ = present_second();
  std::optional<uint64_t> present_;  // The number of refusals so far.
  std::string shape_, values_;       // Digests of what was sent. The first is empty without a geometry.
  uint64_t pauses_ = 0;
  bool doubted_ = false;
  std::string second_;  // If it is refused as a second: the fact that says so.
};

// The page by which the user gives that word.
inline constexpr std::string_view kRepeatPath = "/collections/{collectionId}/repeat";
Reply take_word_of_repeat(Call& call);

}  // namespace varde::api
