// Roads and strips of land are split, joined, replaced and fixed, by transactions, workspaces, co-editors,
// syncs, imports and reverts that race each other. merge_checker.h judges each step by its ground.
#include "check/open_steps.h"
#include "check/track_editor.h"

namespace varde::check {
namespace {

class Network final : public SideShow {
 public:
  using SideShow::SideShow;

 private:
  Task<> open() override {
    User& admin = add_user();
    co_await layer_.create(admin);
    co_await layer_.reset(admin, {});
    opened_ = true;
    const auto add = [&](std::function<Task<>(User&)> step) {
      keep_busy(add_user(admin.random().chance(0.5)), 2, std::move(step));
    };
    add([this](User& user) { return commit_at_once(user); });
    add([this](User& user) { return undo(user); });
    const Way second = recorder_.plays(OpenStep::co_editors) ? Way::team : Way::workspace;
    for (const Way way : {Way::workspace, second, Way::sync, Way::import})
      add([this, way](User& user) { return edit(user, way); });
  }

  Task<> look(User& user) override {
    if (opened_) co_await layer_.read(user);
  }

  [[nodiscard]] std::vector<Violation> find_violations() const override { return layer_.find_violations(); }

  static int draw_track(Random& random) {
    return random.chance(0.2) ? kWindingTrack : static_cast<int>(random.below(kTracks));
  }

  Stroke draw(Random& random, const Stretches& map, int track, Way way) const {
    return draw_stroke(random, map, track,
                       {way != Way::import, recorder_.plays(OpenStep::adjustments), way != Way::team});
  }

  Task<> commit_at_once(User& user) {
    std::optional<TrackMap> seen = co_await layer_.read(user);
    if (!seen) co_return;
    const Stroke stroke = draw(user.random(), seen->stretches, draw_track(user.random()), Way::sync);
    if (!co_await transact(user, layer_, *seen, stroke)) co_return;
    // A cell that has changed hands is moved at once.
    if (stroke.kind != Stroke::Kind::border || stroke.track != kWindingTrack) co_return;
    seen = co_await layer_.read(user);
    if (seen && is_junction(seen->stretches, kWindingTrack, stroke.to))
      co_await transact(user, layer_, *seen, {Stroke::Kind::move, kWindingTrack, stroke.to});
  }

  Task<> edit(User& user, Way way) {
    Random& random = user.random();
    const double pace = way == Way::sync || way == Way::import ? 3 : 1;
    const int track = draw_track(random);
    const Conduct conduct{.draw = [&](const Stretches& map) { return draw(random, map, track, way); },
                          .wait = [&] { return user.think(pace * (random.chance(0.15) ? 15 : 1)); },
                          .choose = [&]() -> std::optional<Choice> {
                            // A file sends its answer as a new edit, which is an adjusted one if they have
                            // moved a vertex.
                            const bool adjusts = track == kWindingTrack;
                            if (random.chance(0.2) || (adjusts && !recorder_.plays(OpenStep::adjustments)))
                              return std::nullopt;
                            return way == Way::import || random.chance(0.6) ? Choice::mine : Choice::theirs;
                          }};
    co_await edit_by(way, user, layer_, conduct);
  }

  Task<> undo(User& user) {
    co_await user.think(4);
    if (layer_.landings().empty()) co_return;
    const auto& [at, undone] = recent_of(user, layer_.landings(), 8);
    if (!undone.before || !undone.after || undone.before->stretches == undone.after->stretches ||
        layer_.landings().count(at) > 1)
      co_return;
    if (undone.errand.track == kWindingTrack && !recorder_.plays(OpenStep::adjustments)) co_return;
    const Conduct conduct{.wait = [&] { return user.think(user.random().chance(0.1) ? 20 : 1); },
                          .choose = [] { return std::nullopt; }};
    co_await revert(user, layer_, at, conduct);
  }

  TrackLayer layer_{"network", recorder_.options};
  bool opened_ = false;
};

}  // namespace

std::unique_ptr<SideShow> make_network(Gateway& gateway, WorkloadOptions options) {
  options.seed = Random(options.seed ^ 0x6e6574).next();  // Or it would have another side show's retry keys.
  return std::make_unique<Network>(gateway, options);
}

}  // namespace varde::check
