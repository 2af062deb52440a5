#include "cli/lost_changes.h"

#include <fmt/ranges.h>

#include <ranges>

#include "map/feature/geojson.h"
#include "map/feature/json.h"
#include "map/pieces/ground.h"

namespace varde {
namespace {

using enum CopiedChange::Fate;

constexpr size_t kRequestBytes = 32 << 20;  // Half of what a sync takes.

// The splits and joins that the map may lack, as those of a feature.
class LostTies {
 public:
  explicit LostTies(const CopiedChanges& copied) : changes_(copied.changes) {
    std::multimap<Timestamp, std::pair<FeatureId, const Ties*>> in_order;
    for (const auto& [id, pedigree] : copied.pedigrees) {
      for (const Pedigree::Event& event : pedigree.events)
        in_order.emplace(event.at, std::pair(id, &event.ties));
    }
    for (const auto& [at, event] : in_order) add(at, event.first, *event.second);
  }

  // The same for all the features that they tie together.
  FeatureId head_of(FeatureId id) {
    while (heads_.try_emplace(id, id).first->second != id) id = heads_[id] = heads_[heads_[id]];
    return id;
  }
  // The map lacks the split that made it, and so has never had it.
  [[nodiscard]] bool is_lost_piece(FeatureId id) const { return lost_pieces_.contains(id); }

  // As a list of ids. Empty unless all are sure, and this sync can name them.
  [[nodiscard]] Bytes stated_sources(FeatureId id) const {
    std::set<Bytes> names;
    const auto [first, end] = ties_.equal_range(id);
    for (const Ties* ties : std::ranges::subrange(first, end) | std::views::values) {
      for (const auto& [source, client_id] : ties->sources) {
        if (!ties->is_sure(source) || !gives_ground(source)) return {};
        names.insert(client_id.empty() ? json::quote(format_id(source)) : client_id);
      }
    }
    return names.empty() ? Bytes() : fmt::format("[{}]", fmt::join(names, ","));
  }

 private:
  void add(Timestamp at, FeatureId id, const Ties& ties) {
    const auto is_on_map = [&](FeatureId one) {
      const CopiedChange* change = lost_change_of(one);
      return change != nullptr && change->held && change->held->version >= at;
    };
    if (is_on_map(id)) return;
    ties_.emplace(id, &ties);
    for (const Relations* side : {&ties.sources, &ties.heirs}) {
      for (const FeatureId other : std::views::keys(*side)) {
        if (is_on_map(other)) continue;
        const FeatureId head = head_of(id);
        heads_[head_of(other)] = head;
        if (ties.is_new && side == &ties.sources &&
            (lost_change_of(other) != nullptr || is_lost_piece(other)))
          lost_pieces_.insert(id);
      }
    }
  }

  [[nodiscard]] const CopiedChange* lost_change_of(FeatureId id) const {
    const auto found = changes_.find(id);
    return found != changes_.end() && found->second.fate == lost ? &found->second : nullptr;
  }

  [[nodiscard]] bool gives_ground(FeatureId id) const {
    const CopiedChange* change = lost_change_of(id);
    return change != nullptr && change->held &&
           moves_ground(Feature(change->held->feature),
                        change->removes ? std::nullopt : std::optional(Feature(change->feature)));
  }

  const std::map<FeatureId, CopiedChange>& changes_;
  std::map<FeatureId, FeatureId> heads_;
  std::multimap<FeatureId, const Ties*> ties_;
  std::set<FeatureId> lost_pieces_;
};

Bytes etag_json(Timestamp version) { return fmt::format(R"("\"{:016x}\"")", raw(version)); }

Bytes edit_of(std::string_view collection, const CopiedChange& change, BytesView sources) {
  const Feature mine(change.feature);
  json::ObjectWriter edit;
  edit.add({R"("collection")", json::quote(collection)});
  edit.add(
      {R"("id")", mine.client_id().empty() ? json::quote(format_id(mine.id())) : Bytes(mine.client_id())});
  if (change.held) {
    edit.add({R"("etag")", etag_json(change.held->version)});
    const Bytes was = with_id(Feature(change.held->feature), mine.id(), mine.client_id());
    edit.add({R"("was")", to_geojson(Feature(was))});
  }
  // So a deletion does not cascade to what has come to refer to the feature since.
  edit.add({R"("seen")", etag_json(change.at)});
  if (change.removes) return edit.finish();
  edit.add({R"("mine")", to_geojson(mine)});
  if (!sources.empty()) edit.add({R"("joinedFrom")", sources});
  return edit.finish();
}

}  // namespace

void LostEdits::add(std::string_view collection, CopiedChanges& copied) {
  LostTies ties(copied);
  std::map<FeatureId, std::vector<FeatureId>> units;
  for (auto& [id, change] : copied.changes) {
    if (change.fate == absent && ties.is_lost_piece(id)) change.fate = lost;
    if (change.fate != on_map) units[ties.head_of(id)].push_back(id);
  }
  for (const std::vector<FeatureId>& unit : std::views::values(units)) {
    const bool is_lost =
        std::ranges::all_of(unit, [&](FeatureId id) { return copied.changes.at(id).fate == lost; });
    Timestamp earliest = kForever;
    std::vector<Bytes> edits;
    for (const FeatureId id : unit) {
      CopiedChange& change = copied.changes.at(id);
      earliest = std::min(earliest, change.at);
      if (is_lost) edits.push_back(edit_of(collection, change, ties.stated_sources(id)));
      if (!is_lost && change.fate == lost) change.fate = doubtful;
    }
    if (is_lost) units_.emplace(earliest, std::move(edits));
  }
}

std::vector<LostEdits::Request> LostEdits::requests() const {
  std::vector<Request> requests;
  for (const std::vector<Bytes>& unit : std::views::values(units_)) {
    if (requests.empty() || requests.back().body.size() > kRequestBytes)
      requests.push_back({R"({"edits":[)"});
    Request& request = requests.back();
    for (const Bytes& edit : unit) request.body.append(request.edits++ == 0 ? "\n" : ",\n").append(edit);
  }
  for (Request& request : requests) request.body += "\n]}\n";
  return requests;
}

}  // namespace varde
