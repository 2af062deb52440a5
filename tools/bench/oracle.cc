#include "bench/oracle.h"

#include <fmt/core.h>

namespace varde::bench {
namespace {

constexpr double kTolerance = 1e-9;

// Liang and Barsky's clipping.
bool segment_meets(const Vertex& from, const Vertex& to, const Box& box) {
  double enter = 0, leave = 1;
  const auto clip = [&](double start, double end, double low, double high) {
    if (start == end) return low <= start && start <= high;
    const double at_low = (low - start) / (end - start), at_high = (high - start) / (end - start);
    enter = std::max(enter, std::min(at_low, at_high));
    leave = std::min(leave, std::max(at_low, at_high));
    return enter <= leave;
  };
  return clip(from.x, to.x, box.min_x, box.max_x) && clip(from.y, to.y, box.min_y, box.max_y);
}

bool meets(const Geometry& geometry, const Box& box) {
  const Path& path = geometry.paths.front();
  bool around_corner = false;
  for (size_t index = 1; index < path.size(); ++index) {
    const Vertex &a = path[index - 1], &b = path[index];
    if (segment_meets(a, b, box)) return true;
    if ((a.y > box.min_y) != (b.y > box.min_y) &&
        a.x + (box.min_y - a.y) / (b.y - a.y) * (b.x - a.x) > box.min_x) {
      around_corner = !around_corner;
    }
  }
  return geometry.type == GeometryType::polygon && around_corner;
}

Box grown(const Box& box, double by) {
  return {box.min_x - by, box.min_y - by, box.max_x + by, box.max_y + by};
}

bool in_doubt(std::span<const Change> history) {
  return !history.empty() && history.back().commit == kForever;
}

void apply(const Change& change, std::optional<Revision>& state) {
  if (change.what == Change::What::insert) state = Revision{.shape = change.stamp};
  if (change.what == Change::What::erase) state.reset();
  if (state && change.what == Change::What::reshape) state->shape = change.stamp;
  if (state && change.what == Change::What::resurvey) state->survey = change.stamp;
}

std::string describe(std::optional<Revision> revision) {
  return revision ? fmt::format("shape {} survey {}", revision->shape, revision->survey) : "absent";
}

// Takes the changes of the first feature off the front.
std::span<const Change> take_history(std::span<const Change>& changes) {
  size_t length = 1;
  while (length < changes.size() && changes[length].number == changes.front().number) ++length;
  return std::exchange(changes, changes.subspan(length)).first(length);
}

}  // namespace

Touch touches(const Geometry& geometry, const Box& box) {
  if (!meets(geometry, grown(box, kTolerance))) return Touch::no;
  return meets(geometry, grown(box, -kTolerance)) ? Touch::yes : Touch::maybe;
}

Oracle::Oracle(const Map& map, std::vector<Change> changes) : map_(map), changes_(std::move(changes)) {
  std::ranges::sort(changes_, {}, [&](const Change& change) {
    return std::tuple(map.block_of(change.number), change.number, change.commit, change.what);
  });
}

std::optional<std::string> Oracle::check(const Sample& sample) const {
  const auto located = [&](std::string_view when, Timestamp at, const std::string& fault) {
    return fmt::format("bbox={},{},{},{} {} {:016x}: {}", sample.box.min_x, sample.box.min_y,
                       sample.box.max_x, sample.box.max_y, when, raw(at), fault);
  };
  if (const auto fault = check_at(sample, sample.snapshot))
    return located("at snapshot", sample.snapshot, *fault);
  if (!sample.commit) return std::nullopt;
  if (const auto fault = check_at(sample, *sample.commit - 1ns))
    return located("under commit", *sample.commit, *fault);
  return std::nullopt;
}

std::optional<std::string> Oracle::check_at(const Sample& sample, Timestamp at) const {
  std::map<uint64_t, const Found*> unexplained;
  for (const Found& found : sample.features) {
    if (!unexplained.emplace(found.number, &found).second)
      return fmt::format("feature {} came twice", found.number);
  }
  std::optional<std::string> fault;
  for_each_near(sample.box, [&](uint64_t number, History history) {
    const auto listed = unexplained.extract(number);
    const std::optional<Revision> state = state_at(number, history, at);
    if (fault || in_doubt(history) || (!state && !listed)) return;
    if (listed && listed.mapped()->revision != state) {
      fault = fmt::format("feature {} is {} but came as {}", number, describe(state),
                          describe(listed.mapped()->revision));
      return;
    }
    const Geometry geometry = map_.geometry(number, state->shape);
    if (touches(geometry, sample.box) == (listed ? Touch::no : Touch::yes)) {
      fault = fmt::format("feature {} ({}) is {}", number, describe(state),
                          listed ? "outside the box" : "missing");
    } else if (listed && listed.mapped()->digest &&
               listed.mapped()->digest != digest_of(geometry, map_.properties(number, *state))) {
      fault = fmt::format("feature {} ({}) has the wrong content", number, describe(state));
    }
  });
  if (!fault && !unexplained.empty())
    return fmt::format("feature {} does not belong here", unexplained.begin()->first);
  return fault;
}

std::optional<std::string> Oracle::check_each_feature(const Sample& page) const {
  const auto place_of = [&](uint64_t number) { return std::pair(map_.block_of(number), number); };
  for (const auto& [number, revision, digest] : page.features) {
    const History history = std::ranges::equal_range(
        changes_, place_of(number), {}, [&](const Change& change) { return place_of(change.number); });
    if (std::ranges::count(page.features, number, &Found::number) > 1 ||
        (!in_doubt(history) && state_at(number, history, page.snapshot) != revision) ||
        digest != digest_of(map_.geometry(number, revision.shape), map_.properties(number, revision)))
      return fmt::format("a first page at {:016x} had feature {} wrong, or twice", raw(page.snapshot),
                         number);
  }
  return std::nullopt;
}

std::vector<std::string> Oracle::check_writes() const {
  std::vector<std::string> faults;
  for (History rest = changes_; !rest.empty();) {
    const History history = take_history(rest);
    if (in_doubt(history)) continue;
    std::optional<Revision> state = state_at(history.front().number, {}, kNever);
    Timestamp previous = kNever;
    for (const Change& change : history) {
      if (change.commit == previous || state.has_value() == (change.what == Change::What::insert) ||
          (change.seen && change.seen != state)) {
        faults.push_back(fmt::format(
            "commit {:016x} read feature {} as {}, but commit {:016x} had left it {}", raw(change.commit),
            change.number, describe(change.seen), raw(previous), describe(state)));
        break;
      }
      apply(change, state);
      previous = change.commit;
    }
  }
  return faults;
}

Touch Oracle::clashed(const EditOutcome& edit, const EditOutcome::Attempt& attempt) const {
  Touch clash = Touch::no;
  for_each_near(edit.area, [&](uint64_t number, History history) {
    if (history.empty() || map_.kind(number) != Kind::road) return;
    if (in_doubt(history)) {
      clash = std::max(clash, Touch::maybe);
      return;
    }
    // Roads are never erased.
    const Revision before = state_at(number, history, attempt.base).value_or(Revision{});
    const Revision after =
        state_at(number, history, attempt.refused ? attempt.until : attempt.until - 1ns).value_or(Revision{});
    if (edit.read_surveys ? before == after : before.shape == after.shape) return;
    clash = std::max({clash, touches(map_.geometry(number, before.shape), edit.area),
                      touches(map_.geometry(number, after.shape), edit.area)});
  });
  return clash;
}

std::optional<Revision> Oracle::state_at(uint64_t number, History history, Timestamp at) const {
  std::optional<Revision> state;
  if (number < map_.spec().features) state.emplace();
  for (const Change& change : history) {
    if (change.commit <= at) apply(change, state);
  }
  return state;
}

void Oracle::for_each_near(const Box& box, FunctionRef<void(uint64_t, History)> visit) const {
  map_.for_each_block_near(box, [&](uint64_t block, bool only_river) {
    History rest = std::ranges::equal_range(changes_, block, {},
                                            [&](const Change& c) { return map_.block_of(c.number); });
    for (uint64_t slot = 0; slot < (only_river ? 1 : kFeaturesPerBlock); ++slot) {
      const uint64_t number = map_.number(block, slot);
      visit(number, !rest.empty() && rest.front().number == number ? take_history(rest) : History());
    }
    while (!only_river && !rest.empty()) {
      const History inserted = take_history(rest);
      visit(inserted.front().number, inserted);
    }
  });
}

}  // namespace varde::bench
