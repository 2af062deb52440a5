// QGIS and GDAL send no session and no ETag, but they follow links. So the links that they are given carry a
// token, as in /opened/TOKEN/collections, which ties each later request to one opening of a layer.
// The token holds all that is known of the opening. Forging one gains no more than a blind write.
#pragma once

#include <deque>
#include <optional>

#include "api/http.h"
#include "base/result.h"
#include "base/task.h"
#include "geo/grid.h"

namespace varde::api {

struct Call;
struct Route;

inline constexpr std::string_view kOpened = "/opened/";

struct Opening {
  std::string token;
  Timestamp at{};    // Every read through it shows the commits up to here. kNever after a restore.
  Timestamp base{};  // Of its workspace at that time.

  [[nodiscard]] bool is_of_gdal() const { return token.ends_with('0'); }
  [[nodiscard]] Key home() const;  // Of the notes about it.
};

// Sets Call::opening from the path, and returns the rest of that.
Result<std::string_view> enter_opening(Call& call, std::string_view path);

// Whether the reply's links should carry a new one.
bool begins_to_open(const Call& call, const Route& route);
Task<Status> begin_opening(Call& call, const Route& route);

// When GDAL is refused a layer's schema or sample, it goes on without those fields and reports success. So
// the rest of its read is refused too. It keeps to one connection, and so to the host that remembers this.
class SpoiltLayers {
 public:
  void screen(const Call& call, Result<HttpResponse>& response);

 private:
  std::deque<std::pair<std::string, Error>> layers_;  // By their URLs. The newest comes last.
};

}  // namespace varde::api
