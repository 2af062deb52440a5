#include "api/collection/fixed_conversions.h"

#include <spdlog/spdlog.h>

#include "api/collection/dataset.h"

namespace varde::api {
namespace {

uint32_t epsg_of(const Collection& collection) { return Description::of(collection).storage.epsg; }

bool lacks_conversion(const Collection& collection) {
  return !collection.conversion && FixedConversion::is_needed_for(epsg_of(collection));
}

}  // namespace

Task<Status> fix_conversions(Env& env, std::span<Collection> collections) {
  std::set<uint32_t> with_recipes;
  for (Collection& collection : collections) {
    if (!lacks_conversion(collection)) continue;
    const uint32_t epsg = epsg_of(collection);
    collection.conversion = FixedConversion{epsg};
    if (with_recipes.insert(epsg).second)
      collection.conversion =
          CO_TRY(co_await offload(env, Work::costly, [epsg] { return FixedConversion::chosen_here(epsg); }));
  }
  co_return Done{};
}

Task<> fix_older_conversions(Env& env, Catalog& catalog) {
  while (true) {
    co_await sleep(env, 1s);
    if (!catalog.leading() || catalog.view().restoring()) continue;
    std::vector<Collection> older;
    std::ranges::copy_if(catalog.view().collections | std::views::values, std::back_inserter(older),
                         lacks_conversion);
    for (const Collection& was : older) {
      Collection wanted = was;
      if (co_await fix_conversions(env, {&wanted, 1}))
        std::ignore = co_await catalog.redefine_collection(was, wanted, env.now() + kRequestTime);
    }
  }
}

Task<> log_conversion_trouble(Env& env) {
  for (std::string logged;;) {
    if (std::exchange(logged, trouble_with_recipes()) != logged && !logged.empty())
      spdlog::error("this node refuses some requests, since {}", logged);
    co_await sleep(env, 5s);
  }
}

}  // namespace varde::api
