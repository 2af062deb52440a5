// A change without a retry key is under way when its node is paused or cut off, and its client goes on.
#include <gmock/gmock.h>

#include "sim/stage.h"

namespace varde::sim {
namespace {

enum class Fault : uint8_t { pause, cut };

// Of a house, or of its collection.
class LateChange : public testing::TestWithParam<bool> {
 protected:
  // What the title is in the end. The first client waits for `patience`.
  static std::string play(Fault fault, Duration delay, Duration patience, bool hangs_up) {
    Stage stage({.nodes = 6});
    const std::string house = stage.commit(1, {house_in(town(0))}).document.ids.at(0);
    const std::string path =
        "/collections/" + check::collection_name("roads") + (GetParam() ? "/items/" + house : "");
    const auto entitle = [&](std::string_view title) {
      const std::string body = fmt::format(R"({{"title":"{}"}})", title);
      return HttpRequest{"PATCH", path, {}, GetParam() ? fmt::format(R"({{"properties":{}}})", body) : body};
    };
    const auto original = entitle("kept");
    EXPECT_LT(stage.cluster.call(6, original)->status, 300);

    bool gone = false;
    HttpRequest first = entitle("abandoned");
    first.gone = [&] { return gone; };
    Scope scope;
    start(stage.cluster.clients(), scope, stage.cluster.send(5, std::move(first), 1min));
    stage.world.run_for(delay);
    fault == Fault::pause ? stage.cluster.node(6).pause(true) : stage.world.isolate(6);
    stage.world.run_for(patience);
    gone = hangs_up;
    EXPECT_LT(stage.cluster.call(1, original)->status, 300);
    stage.cluster.node(6).pause(false);
    stage.world.heal();
    stage.world.run_for(12s);
    return stage.cluster.call(1, check::get(path))->body;
  }
};

TEST_P(LateChange, HasNoEffectOnceItsClientHasHungUp) {
  for (const Fault fault : {Fault::pause, Fault::cut}) {
    for (Duration delay = 0ms; delay < 2ms; delay += 200us) {
      SCOPED_TRACE(fmt::format("fault {} after {} microseconds", static_cast<int>(fault), delay / 1us));
      EXPECT_THAT(play(fault, delay, 1s, /*hangs_up=*/true), testing::HasSubstr("kept"));
    }
  }
}

TEST_P(LateChange, HasNoEffectAfterItsDeadline) {
  for (Duration delay = 100us; delay < 2ms; delay += 200us) {
    SCOPED_TRACE(fmt::format("paused after {} microseconds", delay / 1us));
    EXPECT_THAT(play(Fault::pause, delay, 11s, /*hangs_up=*/false), testing::HasSubstr("kept"));
  }
}

INSTANTIATE_TEST_SUITE_P(OfAFeatureOrACollection, LateChange, testing::Bool());

}  // namespace
}  // namespace varde::sim
