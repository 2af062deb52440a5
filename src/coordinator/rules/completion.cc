#include "coordinator/rules/completion.h"

#include <ranges>

#include "base/rules.h"
#include "coordinator/rules/key_search.h"
#include "map/geo/measures.h"
#include "map/pieces/ground.h"
#include "shard/protocol/overlay.h"

namespace varde {

SharedFiller filler_of(const Collection& collection) {
  std::vector<Filling> fillings;
  for (const Rules* rules : collection.binding_rules()) {
    for (const Filling& filling : rules->fillings) {
      const auto known = std::ranges::find(fillings, filling.field, &Filling::field);
      if (known == fillings.end()) {
        fillings.push_back(filling);
      } else if (filling.kind != Filling::Kind::by_default) {
        *known = filling;
      }
    }
  }
  return std::make_shared<const rules::Filler>(std::move(fillings));
}

rules::Filler::Occasion occasion_of(const Context& context, const Session& session, uint64_t seed) {
  return {session.user, context.catalog.view().history.date_of(context.clock.now()), seed};
}

GeneratedFields generated_in(const rules::Filler* filler, const FieldSet& written) {
  if (filler == nullptr) return {};
  return {filler->marks(), written.all ? std::vector<std::string>() : filler->decided_by(written)};
}

bool is_filled(Feature edit, const rules::Filler& filler) {
  charge(300ns + per_kilobyte(1us, edit.bytes().size()));
  return std::ranges::includes(decode_trusted<Edit>(edit.payload()).generated.rules, filler.marks());
}

Task<Result<Bytes>> fill_without_stalling(Env& env, SharedFiller filler, const Lookup& was, Bytes after,
                                          rules::Filler::Occasion occasion) {
  const auto feature_in = [](const std::optional<Row>& row) {
    return row ? std::optional(row->feature()) : std::nullopt;
  };
  const auto fill = [feature_in](const rules::Filler& filler, const Lookup& was, const Bytes& after,
                                 const rules::Filler::Occasion& occasion) {
    return filler.fill(was.edit ? feature_in(was.base) : std::nullopt, feature_in(was.visible()),
                       Feature(after), occasion);
  };
  Bytes filled;
  if (const Duration cost = filler->cost(Feature(after)); is_too_long(env, cost)) {
    auto job = [=, after = std::move(after)] { return fill(*filler, was, after, occasion); };
    filled = co_await offload(env, Work::costly, std::move(job));
  } else {
    charge(cost);
    filled = fill(*filler, was, after, occasion);
  }
  if (filled.size() <= kMaxFeatureBytes) co_return filled;
  co_return fail(Errc::too_large,
                 "with the values that are filled in, a feature takes {} bytes; the limit is {}",
                 filled.size(), kMaxFeatureBytes);
}

Task<PieceSize> size_without_stalling(Env& env, Bytes feature) {
  const Duration cost = per_kilobyte(5us, feature.size());
  if (!is_too_long(env, cost)) charge(cost);
  auto measure = [feature = std::move(feature)] {
    const Geometry geometry = Feature(feature).geometry();
    return PieceSize(area_of(geometry, /*of_degrees=*/false), length_of(geometry, /*of_degrees=*/false));
  };
  co_return co_await run_whole(env, cost, std::move(measure));
}

void UuidClaims::claim(const FeatureKey& key, Feature sent, const rules::Filler& filler) {
  constexpr size_t kBytesPerClaim = 400;
  for (const Filling& one : filler.fillings()) {
    if (one.kind != Filling::Kind::uuid) continue;
    charge(400ns + per_kilobyte(500ns, sent.properties().size()));
    const BytesView uuid = rules::uuid_in(sent, one.field);
    if (uuid.empty()) continue;
    Claim& claim = claimants_[{key.collection, one.field}].emplace(uuid, Claim{key.id}).first->second;
    bytes_ += kBytesPerClaim;
    if (!has_ground(sent)) continue;
    charge(per_kilobyte(200ns, sent.bytes().size()));
    bytes_ += claim.pieces.emplace_back(key.id, with_properties(sent, "null")).second.size();
  }
}

Task<Status> UuidClaims::find_holders(Reader& reader, View view,
                                      FunctionRef<bool(const FeatureKey&)> is_deleted) {
  Meter meter(reader.env());
  for (auto& [place, claimants] : claimants_) {
    const auto& [collection, field] = place;
    std::set<Bytes> uuids;
    for (const Bytes& uuid : std::views::keys(claimants)) {
      if (meter.spent()) co_await meter.refill();
      charge(100ns);
      uuids.insert(uuids.end(), uuid);
    }
    std::set<Bytes> unheld = uuids;
    const auto found = [&](Feature holder) {
      charge(400ns);
      const auto claim = claimants.find(rules::uuid_in(holder, field));
      if (claim == claimants.end() || unheld.erase(claim->first) == 0) return true;
      claim->second.is_left = is_deleted({collection, holder.id()});
      if (!claim->second.is_left) claim->second.owner = holder.id();
      return true;
    };
    KeySearch search(reader, present_of(view), collection, {field});
    CO_TRY(co_await search.run(uuids, found));
    if (view.overlay) {
      uuids = unheld;
      KeySearch in_base(reader, view, collection, {field});
      const Status searched = co_await in_base.run(uuids, found);
      if (!searched.is(Errc::history_gone)) CO_TRY(searched);  // A bbox keeps its base only there.
    }
    for (Claim& claim : std::views::values(claimants)) {
      if (meter.spent()) co_await meter.refill();
      charge(50ns);
      auto pieces = std::exchange(claim.pieces, {});
      if (!claim.is_left || pieces.size() < 2) continue;
      PieceSize most{-1, -1};
      for (auto& [id, shape] : pieces) {
        if (meter.spent()) co_await meter.refill();
        const PieceSize size = co_await size_without_stalling(reader.env(), std::move(shape));
        if (size > most) std::tie(most, claim.owner) = std::pair(size, id);
      }
    }
  }
  co_return Done{};
}

std::set<std::string> UuidClaims::taken_in(const FeatureKey& key, Feature sent) const {
  std::set<std::string> fields;
  for (const auto& [place, claimants] : claimants_) {
    if (place.first != key.collection || !enforced("pieces-get-uuids")) continue;
    const auto claim = claimants.find(rules::uuid_in(sent, place.second));
    if (claim != claimants.end() && claim->second.owner != key.id) fields.insert(place.second);
  }
  return fields;
}

}  // namespace varde
