#include "check/tablet.h"

#include "check/draw.h"

namespace varde::check {

Task<> browse(User& user) {
  constexpr Duration kRush = 1s, kPeriod = 3s, kLongestPause = 30ms;
  Recorder& recorder = user.recorder();
  const Duration now = recorder.gateway.now();
  if (now % kPeriod >= kRush) co_return co_await recorder.gateway.sleep(kPeriod - now % kPeriod);
  Random& random = user.random();
  Random of_the_rush(recorder.options.seed + now / kPeriod);
  const Area town = draw_area(of_the_rush, whole_map(recorder.options), INT32_MAX);
  const SearchPlan plan{
      .query = {.layer = kLayers[random.below(kLayers.size())], .area = draw_area(random, town, INT32_MAX)},
      .limit = random.chance(0.1) ? user.small_limit() : 10'000,
      .most_pages = 1,
      .by_a_tablet = true};
  if (const std::optional<Evidence> found = co_await user.search(plan))
    recorder.history.reads.push_back(found->read);
  co_await recorder.gateway.sleep(random.between(0ns, kLongestPause));
}

}  // namespace varde::check
