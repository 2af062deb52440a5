#include "check/rehearsal.h"

#include <fmt/format.h>

#include <ranges>

#include "check/open_steps.h"

namespace varde::check {
namespace {

Task<bool> land_all(User& user, TrackLayer& layer, std::vector<Rehearsal::Drawing> drawings) {
  for (const Rehearsal::Drawing& draw : drawings) {
    const std::optional<TrackMap> seen = co_await layer.read(user);
    if (!seen || !co_await transact(user, layer, *seen, draw(seen->stretches))) co_return false;
  }
  co_return true;
}

Task<bool> set_the_scene(User& user, TrackLayer& layer, const Rehearsal& rehearsal) {
  const std::optional<TrackMap> old = co_await layer.read(user);
  if (!old) co_return false;
  co_await layer.reset(user, old->stretches);
  co_return co_await land_all(user, layer, rehearsal.before);
}

Task<std::optional<Finale>> finale_of(User& user, TrackLayer& layer, Outcome outcome) {
  const std::optional<TrackMap> map = co_await layer.read(user);
  if (!map) co_return std::nullopt;
  co_return Finale{outcome, map->stretches};
}

class Rehearsals final : public SideShow {
 public:
  using SideShow::SideShow;

 private:
  Task<> open() override {
    User& user = add_user();
    co_await layer_.create(user);
    keep_busy(user, 6, [this](User& user) { return compare_ways(user); });
  }

  Task<> look(User& /*user*/) override { co_return; }
  [[nodiscard]] std::vector<Violation> find_violations() const override { return layer_.find_violations(); }

  Task<> compare_ways(User& user) {
    Random& random = user.random();
    const Way way = random.chance(0.5) ? Way::sync : Way::import;
    const int track = static_cast<int>(random.below(kTracks));
    if (track == kWindingTrack && !recorder_.plays(OpenStep::adjustments)) co_return;
    Rehearsal rehearsal = draw_rehearsal(random, recorder_, way, track);
    if (!recorder_.plays(OpenStep::mine_by_two_ways)) rehearsal.choice = Choice::theirs;
    const std::optional<Finale> first = co_await rehearse(user, layer_, rehearsal, Way::workspace);
    if (recorder_.stopping) co_return;
    const std::optional<Finale> second = co_await rehearse(user, layer_, rehearsal, way);
    if (!first || !second || agree(*first, *second)) co_return;
    user.complain("pieces",
                  fmt::format("invariant 6: a workspace gave{}, and {} gave{}{}", describe(first->map, track),
                              name_of(way), describe(second->map, track), layer_.story_of(track, kForever)));
  }

  TrackLayer layer_{"rehearsals", recorder_.options};
};

}  // namespace

Rehearsal draw_rehearsal(Random& random, const Recorder& recorder, Way way, int track) {
  const auto drawings = [&](uint64_t count, Repertoire repertoire) {
    std::vector<Rehearsal::Drawing> some;
    while (some.size() < count) {
      some.emplace_back([=, seed = random.next()](const Stretches& map) {
        Random own(seed);
        Stroke stroke = draw_stroke(own, map, track, repertoire);
        stroke.is_stated &= repertoire.deletes;
        return stroke;
      });
    }
    return some;
  };
  const Repertoire all{true, recorder.plays(OpenStep::adjustments)}, own{way != Way::import, all.adjusts};
  return {drawings(random.below(4), all), drawings(1, own)[0], drawings(1 + random.below(3), all),
          random.chance(0.7) ? Choice::mine : Choice::theirs};
}

Task<std::optional<Finale>> rehearse(User& user, TrackLayer& layer, Rehearsal rehearsal, Way way) {
  bool is_whole = co_await set_the_scene(user, layer, rehearsal);
  if (!is_whole) co_return std::nullopt;
  const auto let_them_land = [&]() -> Task<> {
    is_whole &= co_await land_all(user, layer, std::exchange(rehearsal.theirs, {}));
    std::exchange(rehearsal.interlude, [] {})();
  };
  const Conduct conduct{rehearsal.mine, let_them_land, [&] { return rehearsal.choice; }};
  const Outcome outcome = co_await edit_by(way, user, layer, conduct);
  if (!is_whole) co_return std::nullopt;
  co_return co_await finale_of(user, layer, outcome);
}

Task<std::optional<Finale>> rehearse_revert(User& user, TrackLayer& layer, Rehearsal rehearsal) {
  rehearsal.before.push_back(rehearsal.mine);
  if (!co_await set_the_scene(user, layer, rehearsal)) co_return std::nullopt;
  const Timestamp commit = layer.landings().rbegin()->first;
  if (!co_await land_all(user, layer, rehearsal.theirs)) co_return std::nullopt;
  const Conduct conduct{.wait = [&] { return user.think(); }, .choose = [] { return std::nullopt; }};
  co_return co_await finale_of(user, layer, co_await revert(user, layer, commit, conduct));
}

bool agree(const Finale& one, const Finale& other) {
  if (!one.outcome.is_done || !other.outcome.is_done || one.outcome.was_asked != other.outcome.was_asked)
    return true;
  return std::ranges::is_permutation(std::views::values(one.map), std::views::values(other.map));
}

std::unique_ptr<SideShow> make_rehearsals(Gateway& gateway, WorkloadOptions options) {
  options.seed = Random(options.seed ^ 0x726568).next();  // Or it would have another side show's retry keys.
  return std::make_unique<Rehearsals>(gateway, options);
}

}  // namespace varde::check
