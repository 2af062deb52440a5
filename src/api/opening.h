// GIS clients send no session and no ETag, but they follow links. So the links that a profile gives them
// carry a token, as in /PROFILE/opened/TOKEN/collections, which ties each later request to one opening of a
// layer. The token holds all that is known of the opening. Forging one gains no more than a blind write.
#pragma once

#include <deque>
#include <optional>

#include "api/http/http.h"
#include "base/result.h"
#include "base/task.h"
#include "map/geo/grid.h"

namespace varde::api {

struct Call;

inline constexpr std::string_view kOpened = "/opened/";

struct Opening {
  std::string token;
  Timestamp at{};    // Every read through it shows the commits up to here. kNever after a restore.
  Timestamp base{};  // Of its workspace at that time.

  [[nodiscard]] bool only_reads() const { return token.ends_with('0'); }
  [[nodiscard]] Key home() const;  // Of the notes about it.
};

// Sets Call::opening from the path, and returns the rest of that.
Result<std::string_view> enter_opening(Call& call, std::string_view path);

// Has the reply's links carry a new one, below the profile's root.
enum class Purpose : uint8_t { reading, editing };
Task<Status> begin_opening(Call& call, std::string_view profile_root, Purpose purpose);

// How the last few thousand steps of openings have ended at one host, by their names.
class RecentSteps {
 public:
  void record(std::string step, Status end);
  [[nodiscard]] std::optional<Status> find(std::string_view step) const;

 private:
  std::deque<std::pair<std::string, Status>> steps_;  // The newest comes first.
};

}  // namespace varde::api
