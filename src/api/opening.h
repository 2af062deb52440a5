// GIS clients send no session and no ETag, but they follow links. So the links that a profile gives them
// carry a token, as in /PROFILE/opened/TOKEN/collections, which ties each later request to one opening of a
// layer. The token holds all that is known of the opening. Forging one gains no more than a blind write.
#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "api/http/http.h"
#include "base/result.h"
#include "base/task.h"
#include "map/feature/traits.h"
#include "map/geo/grid.h"

namespace varde::api {

struct Call;

inline constexpr std::string_view kOpened = "/opened/";

enum class Purpose : uint8_t { reading, editing, reading_in_an_outage };

struct Opening {
  std::string token;
  Timestamp at{};    // Every read through it shows the commits up to here. kNever after a restore.
  Timestamp base{};  // Of its workspace at that time.

  [[nodiscard]] bool is_for(Purpose purpose) const { return token.back() - '0' == static_cast<int>(purpose); }
  [[nodiscard]] bool only_reads() const {
    return is_for(Purpose::reading) || is_for(Purpose::reading_in_an_outage);
  }
  [[nodiscard]] Key home() const;  // Of the notes about it.
};

// Sets Call::opening from the path, and returns the rest of that.
Result<std::string_view> enter_opening(Call& call, std::string_view path);

// Has the reply's links carry a new one, below the profile's root.
Task<Status> begin_opening(Call& call, std::string_view profile_root, Purpose purpose);

// Whether a read may leave a note of so many bytes about its opening. A host's guests share one quota.
bool may_store_note(Call& call, size_t bytes = 0);

// How the last few thousand steps of openings have ended at one host, by their names.
class RecentSteps {
 public:
  void record(std::string step, Status end);
  [[nodiscard]] std::optional<Status> find(std::string_view step) const;

  // See collection/outage.h. Null unless the opening is among the last such that began at this host.
  using Given = std::map<CollectionId, Traits>;
  [[nodiscard]] std::shared_ptr<Given> given_to(const Opening& opening) const;
  void begin_giving(const Opening& opening);

  bool take_from_guests_quota(Instant now, size_t bytes);

 private:
  Instant guests_paid_until_{};
  std::deque<std::pair<std::string, std::shared_ptr<Given>>> given_;
  std::deque<std::pair<std::string, Status>> steps_;  // The newest comes first.
};

}  // namespace varde::api
