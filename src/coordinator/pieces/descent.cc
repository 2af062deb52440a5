#include "coordinator/pieces/descent.h"

#include <ranges>

#include "coordinator/pieces/fetch_each.h"
#include "map/rules/filler.h"
#include "shard/protocol/overlay.h"

namespace varde {
namespace {

// That are handed down. A line that is joined from many and split again would have them by the square.
constexpr size_t kMostSources = 100'000;
// From an edit. Their doubts that reach further are dropped anyway, and may lead through a whole town. My own
// are all followed, since an answer must cover them.
constexpr size_t kMostStepsInDoubt = 40;

class Tracer {
 public:
  Tracer(Reader& reader, Tracing tracing)
      : reader_(reader), tracing_(std::move(tracing)), meter_(reader.env()) {}

  Task<Result<Descents>> run() {
    for (std::map<FeatureKey, Sight> next = std::move(tracing_.seeds); !next.empty(); ++steps_) {
      CO_TRY(co_await fetch(next));
      for (const auto& [key, sight] : std::exchange(next, {})) {
        if (meter_.spent()) co_await meter_.refill();
        charge(100ns);
        if (const auto found = read_.find(key); found != read_.end()) follow(key, sight, found->second, next);
      }
    }
    co_await flatten();
    co_return std::move(descents_);
  }

 private:
  struct Read {
    Pedigree pedigree;
    std::optional<Row> own_ties;
    std::optional<Edit::Older> older;  // Without its feature.
    Timestamp followed = kForever;     // From when.
    bool is_followed = false;
  };

  Task<Status> fetch(const std::map<FeatureKey, Sight>& features) {
    std::vector<FeatureKey> keys;
    for (const FeatureKey& key : std::views::keys(features)) {
      if (meter_.spent()) co_await meter_.refill();
      charge(50ns);
      if (!read_.contains(key)) keys.push_back(key);
    }
    auto pedigrees = CO_TRY(co_await read_pedigrees(reader_, keys, tracing_.until));
    const Tracing::Overlay& overlay = tracing_.overlay;
    for (auto& [key, pedigree] : pedigrees) {
      std::erase_if(pedigree.events, [&](const Pedigree::Event& event) {
        return event.at > tracing_.until ||
               (overlay.undone && event.batch != 0 && event.batch == overlay.undone->second &&
                event.at <= tracing_.base);
      });
      read_[key].pedigree = std::move(pedigree);
    }
    const auto add_ties = [&](size_t place, Row row) {
      Read& read = read_[keys[place]];
      if (overlay.is_mine) {
        read.own_ties = std::move(row);
      } else if (overlay.by_steps) {
        Ties ties = decode_trusted<Ties>(row.feature().payload());
        read.pedigree.forgotten = std::max(read.pedigree.forgotten, ties.forgotten);
        for (auto& [at, sources, heirs, is_new, doubts] : ties.steps) {
          read.pedigree.events.push_back({at, 0, {std::move(sources), std::move(heirs), is_new}});
          read.pedigree.events.back().ties.doubts = std::move(doubts);
        }
      } else {
        read.pedigree.events.push_back({row.version, 0, decode_trusted<Ties>(row.feature().payload())});
      }
    };
    const ReadTime time = ReadTime::exactly(overlay.at);
    if (overlay.has_ties)
      CO_TRY(co_await fetch_each(reader_, keys, ties_layer(overlay.space, 0), time, add_ties));
    if (!overlay.undone) co_return Done{};
    std::erase_if(keys, [&](const FeatureKey& key) { return !read_.contains(key); });
    const auto add_edit = [&](size_t place, const Row& row) {
      if (const auto older = decode_trusted<Edit>(row.feature().payload()).older)
        read_[keys[place]].older = {.at = std::max(older->at, overlay.undone->first),
                                    .tangle = older->tangle};
    };
    co_return co_await fetch_each(reader_, keys, edit_layer(overlay.space, 0), time, add_edit);
  }

  void follow(const FeatureKey& key, Sight sight, Read& read, std::map<FeatureKey, Sight>& next) {
    Timestamp since = sight.since;
    for (const Pedigree::Event& event : read.pedigree.events) {
      if (sight.shape != 0 && event.shape == sight.shape) since = std::max(since, event.at);
    }
    if (read.older) since = std::min(since, read.older->at);
    if (read.older && read.older->tangle != Edit::Older::Tangle::none) {
      descents_[key].is_in_doubt = true;
      descents_[key].is_forgotten = read.older->tangle == Edit::Older::Tangle::forgotten;
    }
    if (std::exchange(read.is_followed, true) && read.followed <= since) return;
    read.followed = since;
    const auto reach = [&](const Ties& ties, Timestamp from, bool are_mine) {
      charge(Duration(300ns) * (1 + ties.sources.size() + ties.heirs.size()));
      for (const Relations* relations : {&ties.sources, &ties.heirs}) {
        for (const auto& [id, client_id] : *relations) {
          descents_[{key.collection, id}].client_id = client_id;
          if (!are_mine && steps_ >= kMostStepsInDoubt && !ties.is_sure(id)) {
            descents_[key].is_in_doubt = true;
            continue;
          }
          Timestamp& known = next.try_emplace({key.collection, id}, Sight{from}).first->second.since;
          known = std::min(known, from);
          descents_[key].own_ties = read.own_ties;
        }
      }
    };
    for (const Pedigree::Event& event : read.pedigree.events) {
      if (event.at > since) reach(event.ties, tracing_.base ? since : event.at - 1ns, false);
    }
    if (read.own_ties) reach(decode_trusted<Ties>(read.own_ties->feature().payload()), since, true);
  }

  // Plays the events in order. All those of one commit read what was there before it.
  Task<> flatten() {
    std::map<Timestamp, std::vector<std::pair<FeatureKey, const Ties*>>> commits;
    for (auto& [key, descent] : descents_) {
      if (meter_.spent()) co_await meter_.refill();
      charge(200ns);
      descent.sources = {{key.id, true}};
      const auto read = read_.find(key);
      if (read == read_.end()) continue;
      descent.since = read->second.followed;
      descent.own_ties = read->second.own_ties;
      descent.is_in_doubt |= read->second.pedigree.forgotten > descent.since;
      for (const Pedigree::Event& event : read->second.pedigree.events) {
        if (event.at <= descent.since) continue;
        charge(100ns);
        if (descent.first == kNever)
          std::tie(descent.first, descent.is_new) = std::pair(event.at, event.ties.is_new);
        commits[event.at].emplace_back(key, &event.ties);
      }
    }
    size_t handed_down = 0;
    for (const auto& events : std::views::values(commits)) {
      std::vector<Sources> after;
      std::set<FeatureId> have_an_heir;
      for (const auto& [key, ties] : events) {
        Sources& sources = after.emplace_back(ties->is_new ? Sources() : descents_.at(key).sources);
        for (const FeatureId source : std::views::keys(ties->sources)) {
          const Sources& theirs = descents_.at({key.collection, source}).sources;
          // Past the budget, one heir has them all and the others have one. That still makes them one clash.
          const bool is_affordable = have_an_heir.insert(source).second || theirs.size() < 2 ||
                                     (handed_down += theirs.size()) <= kMostSources;
          for (const auto& [id, is_sure] : theirs | std::views::take(is_affordable ? theirs.size() : 1)) {
            if (meter_.spent()) co_await meter_.refill();
            charge(200ns);
            sources.try_emplace(id, true).first->second &= is_sure && ties->is_sure(source) && is_affordable;
          }
          if (!is_affordable) descents_.at(key).is_in_doubt = true;
        }
        if (meter_.spent()) co_await meter_.refill();
        charge(Duration(50ns) * (1 + sources.size()));
      }
      for (size_t i = 0; i < events.size(); ++i) descents_.at(events[i].first).sources = std::move(after[i]);
    }
  }

  Reader& reader_;
  Tracing tracing_;
  Meter meter_;
  std::map<FeatureKey, Read> read_;  // Those that have a pedigree or ties.
  Descents descents_;
  size_t steps_ = 0;
};

std::set<std::string> unique_fields(const CatalogView& catalog, CollectionId id) {
  std::set<std::string> fields;
  const Collection* collection = catalog.collection_with(id);
  for (const Rules* rules :
       collection != nullptr ? collection->binding_rules() : std::vector<const Rules*>()) {
    for (const Index& index : rules->indexes) {
      if (index.unique) fields.insert(index.fields.begin(), index.fields.end());
    }
  }
  return fields;
}

// Each piece keeps its own UUID and measures. One that my changes reach gets my time and name.
FamilyMerge merge_around_generated(const Family& family, const std::set<std::string>& keys,
                                   const rules::Filler& filler) {
  Family bare = family;
  std::optional<Feature> edited;
  for (size_t i = 0; i < bare.size(); ++i) {
    for (std::optional<Bytes>* side : {&bare[i].base, &bare[i].mine, &bare[i].theirs}) {
      if (*side) *side = filler.without_generated(Feature(**side));
    }
    if (!edited && family[i].mine && bare[i].mine != bare[i].base) edited.emplace(*family[i].mine);
  }
  FamilyMerge merge = merge_family(bare, keys);
  for (size_t i = 0; i < bare.size(); ++i) {
    std::optional<Bytes>& merged = merge.members[i].feature;
    const std::optional<Feature> mine(family[i].mine), theirs(family[i].theirs);
    const std::optional<Feature> writer = mine && bare[i].mine != bare[i].base ? mine : edited;
    if (merged)
      merged = filler.restore(Feature(*merged), mine, theirs, writer ? writer : theirs ? theirs : mine);
  }
  return merge;
}

}  // namespace

Task<Result<std::map<FeatureKey, Pedigree>>> read_pedigrees(Reader& reader,
                                                            std::span<const FeatureKey> features,
                                                            Timestamp at) {
  std::map<FeatureKey, Pedigree> pedigrees;
  if (reader.context().catalog.format() < kPiecesFormat) co_return pedigrees;
  const auto add = [&](size_t place, const Row& row) {
    pedigrees[features[place]] = decode_trusted<Pedigree>(row.feature().payload());
  };
  CO_TRY(co_await fetch_each(reader, features, pedigree_layer(0), {ReadTime::Mode::current, at}, add));
  co_return pedigrees;
}

Task<Result<Descents>> trace_descents(Reader& reader, Tracing tracing) {
  co_return co_await Tracer(reader, std::move(tracing)).run();
}

Task<std::vector<Family>> families_without_stalling(Env& env, std::vector<Relative> relatives) {
  const Duration cost = Duration(1us) * relatives.size();
  auto group = [relatives = std::move(relatives)]() mutable { return families_among(std::move(relatives)); };
  co_return co_await run_whole(env, cost, std::move(group));
}

Task<FamilyMerge> merge_without_stalling(Env& env, const CatalogView& catalog, CollectionId collection,
                                         std::shared_ptr<const Family> family,
                                         std::shared_ptr<const rules::Filler> filler) {
  std::set<std::string> keys = unique_fields(catalog, collection);
  const Duration cost = cost_to_merge(*family);
  if (!is_too_long(env, cost)) charge(cost);
  auto merge = [family = std::move(family), keys = std::move(keys), filler = std::move(filler)] {
    return filler->generated().empty() ? merge_family(*family, keys)
                                       : merge_around_generated(*family, keys, *filler);
  };
  co_return co_await run_whole(env, cost, std::move(merge));
}

}  // namespace varde
