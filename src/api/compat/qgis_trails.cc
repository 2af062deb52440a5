#include "api/compat/qgis_trails.h"

#include <cmath>

namespace varde::api {
namespace {

Cell cell_of(const Vertex& sent) { return {sent.x, sent.y}; }

}  // namespace

void Trails::add(FeatureId id, const std::vector<KnownPath>& shape) {
  std::map<Bits, Known> vertices;
  for (const KnownPath& path : shape) {
    for (size_t at = 0; at < path.size(); ++at) {
      if (!path[at]) continue;
      vertices.emplace(bits_of(path[at]->vertex), *path[at]);
      offer(cells_[path[at]->cell], path[at]->vertex);
      if (at == 0 || !path[at - 1]) continue;
      link(*path[at - 1], *path[at]);
      link(*path[at], *path[at - 1]);
    }
  }
  Versions& versions = features_[id];
  if (++versions.count == 1) {
    for (const auto& [bits, known] : vertices) present_.insert(bits);
    versions.present = std::move(vertices);
  } else if (versions.count == 2) {
    for (const auto& [bits, known] : versions.present) {
      if (vertices.erase(bits) > 0) continue;
      fates_[bits] = Fate::made;
      made_.emplace(known.cell, known.vertex);
    }
    for (const auto& [bits, known] : vertices) fates_.emplace(bits, Fate::given_up);
  }
}

void Trails::offer(Choices& choices, const Vertex& vertex) {
  if (choices.size() < kMostChoices && std::ranges::count(choices, vertex) == 0) choices.push_back(vertex);
}

void Trails::link(const Known& from, const Known& to) {
  offer(steps_[{bits_of(from.vertex), to.cell}], to.vertex);
  if (from.cell != to.cell) offer(exits_[{from.cell, to.cell}], from.vertex);
}

Trails::Fate Trails::fate_of(const Vertex& vertex) const {
  const auto found = fates_.find(bits_of(vertex));
  return found == fates_.end() ? Fate::kept : found->second;
}

Vertex Trails::likeliest(const Choices& choices) const {
  return std::ranges::min(choices, {}, [&](const Vertex& vertex) { return fate_of(vertex); });
}

// An edge that leads back into what the split feature has kept is the one that was cut.
std::optional<Vertex> Trails::step(std::optional<Vertex> before, const Vertex& from, Cell to) const {
  const auto found = steps_.find({bits_of(from), to});
  if (found == steps_.end()) return std::nullopt;
  Choices onward;
  std::ranges::copy_if(found->second, std::back_inserter(onward),
                       [&](const Vertex& vertex) { return vertex != before; });
  if (onward.empty()) return std::nullopt;
  if (std::ranges::count(onward, from) > 0) return from;  // The shape has it twice.
  const Vertex next = likeliest(onward);
  const auto cut = made_.find(to);
  if (fate_of(next) != Fate::kept || cut == made_.end()) return next;
  return cut->second == from ? std::nullopt : std::optional(cut->second);
}

std::optional<Vertex> Trails::exit_of(Cell from, Cell to) const {
  const auto found = exits_.find({from, to});
  if (found == exits_.end()) return std::nullopt;
  const Vertex start = likeliest(found->second);
  return fate_of(start) == Fate::kept && made_.contains(from) ? made_.at(from) : start;
}

bool Trails::are_distinct(const Choices& choices, double unnoticed) const {
  Choices present;
  std::ranges::copy_if(choices, std::back_inserter(present),
                       [&](const Vertex& vertex) { return present_.contains(bits_of(vertex)); });
  return std::ranges::any_of(present, [&](const Vertex& vertex) {
    return std::hypot(vertex.x - present[0].x, vertex.y - present[0].y) > unnoticed;
  });
}

// Trails spread from the vertices that are certain, then from those that an edge tells, and then from
// those that are as good as alone.
Result<std::vector<std::optional<Vertex>>> Trails::follow(const Path& sent, bool is_ring,
                                                          double unnoticed) const {
  using Choice = std::optional<Vertex>;
  const size_t count = is_ring ? sent.size() - 1 : sent.size();
  std::vector<Choice> found(count + 1);  // The last stands for what is beyond a line's ends.
  const auto beside = [&](size_t at, bool forwards) {
    const size_t around = (forwards ? at + 1 : at + count - 1) % count;
    return is_ring || at != (forwards ? count - 1 : 0) ? around : count;
  };
  const auto spread = [&](size_t at, bool forwards) {
    for (size_t next = beside(at, forwards); found[at] && next < count && !found[next];
         at = std::exchange(next, beside(next, forwards)))
      found[next] = step(found[beside(at, !forwards)], *found[at], cell_of(sent[next]));
  };
  const auto settle = [&](const auto& choose) {
    for (size_t at = 0; at < count; ++at) {
      const auto known = cells_.find(cell_of(sent[at]));
      if (found[at] || known == cells_.end()) continue;
      found[at] = choose(at, known->first, known->second);
      for (const bool forwards : {true, false}) spread(at, forwards);
    }
  };
  settle([](size_t, Cell, const Choices& known) { return known.size() == 1 ? Choice(known[0]) : Choice(); });
  for (const bool forwards : {true, false}) {
    settle([&](size_t at, Cell cell, const Choices&) {
      const size_t next = beside(at, forwards);
      return next < count ? exit_of(cell, cell_of(sent[next])) : Choice();
    });
  }
  settle([&](size_t, Cell cell, const Choices& known) {
    if (are_distinct(known, unnoticed)) return Choice();
    return Choice(made_.contains(cell) ? made_.at(cell) : likeliest(known));
  });
  for (size_t at = 0; at < count; ++at) {
    if (found[at] || !cells_.contains(cell_of(sent[at]))) continue;
    return fail(
        Errc::conflict,
        "QGIS has rounded a vertex to {} {}, and several lie there. Move it aside, save, and move it back",
        sent[at].x, sent[at].y);
  }
  if (is_ring) found.back() = found.front();
  found.resize(sent.size());
  return found;
}

}  // namespace varde::api
