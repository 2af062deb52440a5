// The map on which splits and joins are checked: each track is a row of cells, and each line or polygon
// covers a stretch of one. So any version of the map can be compared with another spot by spot, whatever the
// ids.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/random.h"

namespace varde::check {

inline constexpr int kTracks = 4, kCells = 12;  // The odd tracks are of polygons.
inline constexpr int kWindingTrack = 2;  // Its lines have a vertex between all cells, and those can move.

using Values = std::array<uint64_t, 2>;

struct Course {
  int track = 0, from = 0, to = 0;
  uint32_t aside = 0;  // A bit for each place along the track at which its vertex has been moved off it.
  auto operator<=>(const Course&) const = default;

  [[nodiscard]] bool is_aside(int place) const { return (aside >> place & 1U) != 0; }
  [[nodiscard]] bool covers(int cell) const { return from <= cell && cell < to; }
};

struct Stretch {
  Course course;
  Values values{};
  auto operator<=>(const Stretch&) const = default;
};
using Stretches = std::map<std::string, Stretch>;

std::optional<Stretch> find_in(const Stretches& map, const std::string& id);
void set_in(Stretches& map, const std::string& id, const std::optional<Stretch>& stretch);
std::string describe(const Stretches& map, int track);

// One thing that an editor does with a drawing tool.
struct Stroke {
  enum class Kind : uint8_t {
    fix,
    split,
    join,
    border,  // A piece is cut from one, and joined to the other.
    move,    // Of a junction of the winding track.
    replacement
  };
  struct Fix {
    int cell = 0;
    size_t field = 0;
    uint64_t value = 0;
  };
  Kind kind{};
  int track = 0;
  int place = 0;             // Of the cut or the junction. A replacement is of what covers this cell.
  int to = 0;                // The border's new place.
  bool keeps_east = false;   // Which part keeps its id.
  bool renames = false;      // Neither part of a split does.
  bool is_adjusted = false;  // The vertex of a split or a join is also moved.
  bool is_stated = false;
  std::optional<Fix> fix;  // Of one of the features that it writes.

  // It only changes fields and cuts features, and leaves all ground where it was.
  [[nodiscard]] bool is_plain() const { return kind == Kind::fix || (kind == Kind::split && !is_adjusted); }
};
std::string describe(const Stroke& stroke);

struct Change {
  std::string id;
  std::optional<Stretch> before, after;
  std::string source;  // That it takes ground from.
  bool is_stated = false;
};
// The stroke must fit the map. Features that it adds get the two ids.
std::vector<Change> changes_of(const Stroke& stroke, const Stretches& map,
                               const std::array<std::string, 2>& new_ids);

struct Repertoire {
  bool deletes = true;  // An import cannot.
  bool adjusts = true;
  bool replaces = true;  // A change that also cuts what it replaces cannot be told from a split with a fix.
};
Stroke draw_stroke(Random& random, const Stretches& map, int track, Repertoire repertoire);
// Whether two features end there, and meet. Rival moves can part them.
bool is_junction(const Stretches& map, int track, int place);

}  // namespace varde::check
