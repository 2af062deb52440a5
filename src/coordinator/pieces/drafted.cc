#include "coordinator/pieces/drafted.h"

#include <ranges>

#include "base/env/sort.h"
#include "coordinator/rules/completion.h"
#include "coordinator/rules/rule_book.h"
#include "coordinator/search/cells.h"
#include "coordinator/workspace/merging.h"
#include "map/feature/geometry_traits.h"
#include "map/feature/patch.h"

namespace varde {
namespace {

constexpr size_t kAreasAtOnce = 512, kLargestFormer = 1 << 20, kMostDoubted = 256;

bool moves(const std::optional<Bytes>& before, const std::optional<Bytes>& after) {
  return moves_ground(std::optional<Feature>(before), std::optional<Feature>(after));
}

// For one collection.
class Tier {
 public:
  Tier(Reader& reader, Draft& draft, const Cuts& cuts, CollectionId collection)
      : reader_(reader),
        draft_(draft),
        cuts_(cuts),
        collection_(collection),
        moved_(cuts.moved().at(collection)),
        had_ties_(draft.record.has_ties),
        meter_(reader.env()) {}

  Task<Status> run(Transfers recent, uint8_t earlier_kinds) {
    recent_ = std::move(recent);
    for (const auto& [id, one] : moved_) {
      if (meter_.spent()) co_await meter_.refill();
      charge(200ns);
      known_[id] = {one.client_id(), one.in_base().has_value(), one.since};
    }
    if (earlier_kinds != 0) CO_TRY(co_await add_neighbours(earlier_kinds));
    CO_TRY(co_await fetch_ties());
    if (earlier_kinds != 0) {
      CO_TRY(co_await add_the_doubted());
      from_base_ = co_await recognise(reader_.env(), co_await net_changes());
      co_await drop_needless_doubts();
      for (const auto& [link, tie] : co_await recognise_on_former_shapes())
        recent_[link] = std::max(recent_[link], tie);
      for (auto& [link, tie] : recent_) {
        if (meter_.spent()) co_await meter_.refill();
        charge(100ns);
        if (from_base_.contains(link)) tie = std::max(tie, from_base_.at(link));
      }
    }
    co_await link();
    co_await settle_doubts();
    co_await note_steps();
    co_await note_own_changes();
    CO_TRY(co_await mirror());
    for (auto& [id, one] : known_) {
      if (meter_.spent()) co_await meter_.refill();
      charge(200ns);
      if (one.is_in_base && (*one.is_in_base || one.before.sources.empty()))
        one.ties.is_new = !*one.is_in_base;
      if (one.ties.sources.empty()) draft_.record.stale_pieces.erase({collection_, id});
      Ties written = one.ties;
      written.fit_to(format());
      draft_.tie({collection_, id}, std::move(one.row), written);
    }
    co_return Done{};
  }

  // After run().
  Task<> add_legacies(Legacies& legacies) {
    for (const Transfers* links : {&recent_, &from_base_}) {
      for (const auto& [link, tie] : *links) {
        if (meter_.spent()) co_await meter_.refill();
        charge(300ns);
        // A feature that the workspace has made has no ties.
        if (links == &recent_ || (tie == Tie::whole && known_.at(link.source).ties.heirs.contains(link.heir)))
          legacies[{collection_, link.source}].add(link.heir, tie);
      }
    }
    for (const auto& [id, one] : moved_) {
      if (meter_.spent()) co_await meter_.refill();
      const Ties& ties = known_.at(id).ties;
      charge(Duration(100ns) * (1 + ties.heirs.size()));
      for (const FeatureId heir : std::views::keys(ties.heirs))
        legacies[{collection_, id}].add(heir, ties.is_sure(heir) ? Tie::sure : Tie::doubtful);
    }
  }

 private:
  struct Known {
    Bytes client_id;
    std::optional<bool> is_in_base;
    Timestamp since{};  // As in its earlier Edit.
    bool is_fetched = false;
    std::optional<Row> row;
    Ties ties, before;  // The latter has only its sources.
  };

  [[nodiscard]] Format format() const { return reader_.context().catalog.format(); }

  // The earlier edits that a write may have exchanged ground with.
  Task<Status> add_neighbours(uint8_t earlier_kinds) {
    std::vector<std::pair<Key, const Reshaping*>> places;
    for (const auto& [id, one] : moved_) {
      if (meter_.spent()) co_await meter_.refill();
      charge(100ns);
      const uint8_t kind = Reshaping::kind_of(std::optional<Feature>(one.in_base()),
                                              std::optional<Feature>(one.change->after));
      const bool may_have_former = had_ties_ && one.change->kind() == Reshaping::added;
      if ((Reshaping::partners_of(earlier_kinds) & kind) != 0 || may_have_former)
        places.emplace_back(first_key(one.change->box()), one.change.get());
    }
    std::vector<std::pair<Key, size_t>> order;
    order.reserve(places.size());
    for (const auto& [place, change] : places) order.emplace_back(place, order.size());
    co_await sort_in_slices(meter_, order);
    std::set<FeatureId> ids;
    for (size_t first = 0; first < order.size(); first += kAreasAtOnce) {
      EditsRequest request{.space = draft_.id(), .at = draft_.at(), .only = std::set{collection_}};
      std::vector<GridBox> extent;
      for (size_t i = first; i < std::min(first + kAreasAtOnce, order.size()); ++i) {
        if (meter_.spent()) co_await meter_.refill();
        const GridBox box = places[order[i].second].second->box();
        request.near.push_back(box);
        for (const GridBox& own : draft_.record.extent) {
          if (own.touches(box)) extend(extent, own.clipped(box));
        }
      }
      const auto replies = CO_TRY(co_await sweep(reader_.context(), extent, request, reader_.deadline()));
      for (const EditsRequest::Reply& reply : replies) {
        for (const EditMark& mark : reply.marks) {
          if (meter_.spent()) co_await meter_.refill();
          charge(200ns);
          if (!moved_.contains(mark.position.id)) ids.insert(mark.position.id);
        }
      }
    }
    co_return co_await add_edits(ids);
  }

  // A split that comes in several requests is exact only with its last piece, which need not touch the
  // others.
  Task<Status> add_the_doubted() {
    std::set<FeatureId> ids;
    for (const Known& one : std::views::values(known_)) {
      if (meter_.spent()) co_await meter_.refill();
      for (const Relations* relations : {&one.ties.sources, &one.ties.heirs}) {
        charge(Duration(50ns) * (1 + relations->size()));
        for (const FeatureId id : std::views::keys(*relations)) {
          if (!one.ties.is_sure(id) && !known_.contains(id) && ids.size() < kMostDoubted) ids.insert(id);
        }
      }
    }
    CO_TRY(co_await add_edits(ids));
    co_return co_await fetch_ties();
  }

  Task<Status> add_edits(const std::set<FeatureId>& ids) {
    std::vector<FeatureKey> keys;
    keys.reserve(ids.size());
    for (const FeatureId id : ids) keys.push_back({collection_, id});
    const Context& context = reader_.context();
    const SharedFiller filler = context.rule_book.filler(context.catalog.view(), collection_);
    const auto bare = [&](const std::optional<Row>& row) {
      if (!row || filler->fillings().empty()) return bytes_of(row);
      charge(1us + per_kilobyte(5us, row->bytes.size()));
      return std::optional(filler->without_filled(row->feature()));
    };
    const auto take = [&](size_t first, size_t count) -> Task<Result<bool>> {
      const Reader::Lookups lookups =
          CO_TRY(co_await reader_.look_up(std::span(keys).subspan(first, count), draft_.view()));
      for (const Lookup& found : lookups.found) {
        charge(300ns);
        const FeatureId id = keys[first++].id;
        const auto one = std::make_shared<const Reshaping>(id, bare(found.base), bare(found.visible()));
        if (!moves(one->before, one->after)) continue;
        known_[id] = {Cuts::Moved{one}.client_id(), found.base.has_value(), since_of(found)};
        neighbours_.push_back(one);
      }
      co_return true;
    };
    co_return co_await reader_.in_batches(keys.size(), take);
  }

  Task<Status> fetch_ties() {
    std::vector<FetchRequest::Wanted> wanted;
    for (auto& [id, one] : known_) {
      if (meter_.spent()) co_await meter_.refill();
      charge(50ns);
      if (!std::exchange(one.is_fetched, true) && had_ties_)
        wanted.push_back({{ties_layer(draft_.id(), collection_), id}});
    }
    const auto take = [&](size_t first, size_t count) -> Task<Result<bool>> {
      const auto batch = std::span(wanted).subspan(first, count);
      FetchRequest::Reply reply =
          CO_TRY(co_await reader_.fetch({batch.begin(), batch.end()}, draft_.view().time));
      for (size_t i = 0; i < count; ++i) {
        charge(200ns);
        Known& one = known_.at(batch[i].row.id);
        one.row = std::move(reply.found[i].row);
        if (one.row) one.ties = decode_trusted<Ties>(one.row->feature().payload());
        one.before = {.sources = one.ties.sources, .doubts = one.ties.doubts};
      }
      co_return true;
    };
    co_return co_await reader_.in_batches(wanted.size(), take);
  }

  Task<std::vector<SharedReshaping>> net_changes() {
    std::vector<SharedReshaping> changes = neighbours_;
    for (const auto& [id, one] : moved_) {
      if (meter_.spent()) co_await meter_.refill();
      charge(200ns);
      if (one.is_from_base) {
        changes.push_back(one.change);
      } else if (moves(one.base, one.change->after)) {
        // Its pieces have copied the values that it had last.
        std::optional<Bytes> base = one.base;
        if (base && one.change->before)
          base = with_properties(Feature(*base), Feature(*one.change->before).properties());
        changes.push_back(std::make_shared<const Reshaping>(id, std::move(base), one.change->after));
      }
    }
    co_return changes;
  }

  // The base shows only a part of the earlier edits, and pieces that have been moved since they were cut.
  Task<> drop_needless_doubts() {
    const auto has_sure = [](const Ties& ties, const Relations& relations) {
      charge(Duration(50ns) * relations.size());
      return std::ranges::any_of(relations, [&](const auto& one) { return ties.is_sure(one.first); });
    };
    std::set<FeatureId> explained;
    for (const auto& [link, tie] : recent_) {
      if (tie != Tie::doubtful) explained.insert(link.heir);
    }
    for (auto next = from_base_.begin(); next != from_base_.end();) {
      if (meter_.spent()) co_await meter_.refill();
      charge(200ns);
      const auto [source, heir] = next->first;
      const Ties &giver = known_.at(source).ties, &taker = known_.at(heir).ties;
      const auto is_written = [&](const auto& one) { return moved_.contains(one.first); };
      const bool is_affected =
          moved_.contains(heir) || (taker.sources.empty() && std::ranges::any_of(giver.heirs, is_written));
      const bool is_needless = next->second == Tie::doubtful && !moved_.contains(source) &&
                               (!is_affected || explained.contains(heir) ||
                                (has_sure(giver, giver.heirs) && has_sure(taker, taker.sources)));
      next = is_needless ? from_base_.erase(next) : std::next(next);
    }
  }

  // A GIS sends the shortened feature first, and its pieces later. It may have left its base's course before.
  Task<Transfers> recognise_on_former_shapes() {
    std::vector<SharedReshaping> changes;
    for (const SharedReshaping& one : neighbours_) {
      if (meter_.spent()) co_await meter_.refill();
      charge(200ns);
      if (const std::optional<Bytes>& former = known_.at(one->id).ties.former; former && one->after)
        changes.push_back(std::make_shared<const Reshaping>(one->id, former, one->after));
    }
    if (changes.empty()) co_return Transfers();
    for (const auto& [id, one] : moved_) {
      if (!one.change->before && !cuts_.is_stated({collection_, id})) changes.push_back(one.change);
    }
    co_return co_await recognise(reader_.env(), std::move(changes));
  }

  // The source of a `recent` link had its own sources' ground too.
  Task<> link() {
    for (const Transfers* links : {&recent_, &from_base_}) {
      for (const auto& [link, tie] : *links) {
        if (meter_.spent()) co_await meter_.refill();
        const auto [source, heir] = link;
        const Known& from = known_.at(source);
        Known& to = known_.at(heir);
        charge(Duration(300ns) * (1 + from.before.sources.size()));
        if (links == &from_base_ && (cuts_.is_stated({collection_, heir}) || to.ties.is_stated)) continue;
        const bool is_sure = tie != Tie::doubtful;
        // More ground of the same source does not settle a doubt. Only the whole change can.
        const auto stays_in_doubt = [&](FeatureId id) {
          return links == &recent_ && to.before.sources.contains(id) && !to.before.is_sure(id);
        };
        // An older node would give it its source's fixes, but asks about one that is stale.
        const bool may_be_misread =
            format() < kDoubtsFormat && !is_sure && !*to.is_in_base && to.ties.sources.empty();
        if (*from.is_in_base)
          to.ties.relate(&Ties::sources, source, from.client_id, is_sure && !stays_in_doubt(source));
        for (const auto& [earlier, client_id] : from.before.sources) {
          if (links == &recent_ && earlier != heir)
            to.ties.relate(&Ties::sources, earlier, client_id,
                           is_sure && from.before.is_sure(earlier) && !stays_in_doubt(earlier));
        }
        if (may_be_misread || is_stale(source, to)) draft_.record.stale_pieces.insert({collection_, heir});
      }
    }
  }

  // One whose ground has now been found exactly has none of the others that it was guessed to have.
  Task<> settle_doubts() {
    std::set<FeatureId> settled;
    for (const auto& [link, tie] : from_base_) {
      if (meter_.spent()) co_await meter_.refill();
      charge(100ns);
      if (tie == Tie::doubtful || !settled.insert(link.heir).second) continue;
      Ties& ties = known_.at(link.heir).ties;
      charge(Duration(200ns) * ties.sources.size());
      std::erase_if(ties.sources, [&](const auto& source) {
        return !ties.is_stated && !ties.is_sure(source.first) &&
               !from_base_.contains({source.first, link.heir});
      });
    }
  }

  // Whether it was drawn on an older version of a new source, which no rebase has merged with it.
  [[nodiscard]] bool is_stale(FeatureId source, const Known& heir) const {
    const auto moved = moved_.find(source);
    return moved != moved_.end() && heir.since != kNever && moved->second.base_version > heir.since &&
           !heir.before.sources.contains(source);
  }

  // A link that only the base shows is a step too if it is new, as when a GIS sends a split in two requests.
  Task<> note_steps() {
    std::map<FeatureId, Ties> steps;
    std::set<FeatureId> explained;
    for (const Transfers* links : {&recent_, &from_base_}) {
      for (const auto& [link, tie] : *links) {
        if (meter_.spent()) co_await meter_.refill();
        charge(500ns);
        const auto [source, heir] = link;
        const Known& taker = known_.at(heir);
        const auto moved = moved_.find(heir);
        const bool is_born = moved != moved_.end() && !moved->second.change->before;
        if (links == &recent_) {
          explained.insert(heir);
        } else if (explained.contains(heir) || taker.before.sources.contains(source) ||
                   !taker.ties.sources.contains(source)) {
          continue;
        }
        steps[heir].relate(&Ties::sources, source, known_.at(source).client_id, tie != Tie::doubtful);
        steps[heir].is_new = is_born || (moved == moved_.end() && !*taker.is_in_base);
        steps[source].relate(&Ties::heirs, heir, taker.client_id, tie != Tie::doubtful);
      }
    }
    for (auto& [id, step] : steps) {
      if (meter_.spent()) co_await meter_.refill();
      // A workspace's writes are serial, so this one is the next.
      known_.at(id).ties.add({draft_.at() + 1ns, std::move(step.sources), std::move(step.heirs), step.is_new,
                              std::move(step.doubts)});
    }
  }

  Task<> note_own_changes() {
    for (const auto& [id, one] : moved_) {
      if (meter_.spent()) co_await meter_.refill();
      charge(200ns);
      Ties& ties = known_.at(id).ties;
      const auto& [own_id, before, after] = *one.change;
      ties.former.reset();
      if (!after || !moves(one.in_base(), after)) {
        ties.sources.clear();
        ties.is_stated = false;
        continue;
      }
      ties.is_stated |= cuts_.is_stated({collection_, id});
      if (before && moves(one.in_base(), before) && (one.in_base() || !ties.sources.empty()) &&
          before->size() <= kLargestFormer)
        ties.former = before;
    }
  }

  // Brings the sources' heirs up to date.
  Task<Status> mirror() {
    std::vector<std::pair<Transfer, bool>> changed;
    for (const auto& [id, one] : known_) {
      if (meter_.spent()) co_await meter_.refill();
      charge(Duration(100ns) * (1 + one.ties.sources.size() + one.before.sources.size()));
      for (const FeatureId source : std::views::keys(one.ties.sources)) {
        if (!one.before.sources.contains(source) || one.before.is_sure(source) != one.ties.is_sure(source))
          changed.push_back({{source, id}, true});
      }
      for (const FeatureId source : std::views::keys(one.before.sources)) {
        if (!one.ties.sources.contains(source)) changed.push_back({{source, id}, false});
      }
    }
    for (const auto& [link, holds] : changed) known_.try_emplace(link.source);
    CO_TRY(co_await fetch_ties());
    for (const auto& [link, holds] : changed) {
      if (meter_.spent()) co_await meter_.refill();
      charge(300ns);
      Ties& ties = known_.at(link.source).ties;
      const Known& heir = known_.at(link.heir);
      ties.heirs.erase(link.heir);
      if (holds) ties.relate(&Ties::heirs, link.heir, heir.client_id, heir.ties.is_sure(link.source));
    }
    co_return Done{};
  }

  Reader& reader_;
  Draft& draft_;
  const Cuts& cuts_;
  CollectionId collection_;
  const Cuts::MovedById& moved_;
  bool had_ties_;
  Meter meter_;
  std::vector<SharedReshaping> neighbours_;  // From the base.
  std::map<FeatureId, Known> known_;
  Transfers recent_, from_base_;  // Of these writes, and of all that the workspace has changed near them.
};

}  // namespace

Task<Status> tie_writes(Reader& reader, Draft& draft, const Cuts& cuts,
                        const std::map<CollectionId, uint8_t>& earlier) {
  auto all = CO_TRY(co_await cuts.links(reader.env()));
  for (auto& [collection, links] : all) {
    const auto kinds = earlier.find(collection);
    Tier tier(reader, draft, cuts, collection);
    CO_TRY(co_await tier.run(std::move(links), kinds == earlier.end() ? 0 : kinds->second));
  }
  co_return Done{};
}

Task<Result<Legacies>> heirs_after(Reader& reader, Draft draft, const Cuts& cuts,
                                   const std::map<CollectionId, uint8_t>& earlier) {
  Legacies legacies;
  auto all = CO_TRY(co_await cuts.links(reader.env()));
  for (auto& [collection, links] : all) {
    const auto kinds = earlier.find(collection);
    Tier tier(reader, draft, cuts, collection);
    CO_TRY(co_await tier.run(std::move(links), kinds == earlier.end() ? 0 : kinds->second));
    co_await tier.add_legacies(legacies);
  }
  co_return legacies;
}

}  // namespace varde
