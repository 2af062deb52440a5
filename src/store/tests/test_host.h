// A simulated host for the store's tests.
#pragma once

#include <gmock/gmock.h>

#include "simenv/world.h"
#include "store/cache/block_cache.h"
#include "store/store.h"

namespace varde {

struct TestHost {
  explicit TestHost(uint64_t seed = 1, uint64_t cache_bytes = 64 << 10)
      : world(seed), env(world.host(host_id(1, 0))), files(env), cache(make_block_cache(env, cache_bytes)) {
    files.format = [] { return kFormat; };
  }
  ~TestHost() { files.keep_all(); }

  StoreContext context() { return {env, files, cache}; }
  Result<Checkpoint> checkpoint(Store& store) { return world.run(store.checkpoint()).value(); }
  std::unique_ptr<Store> restore(const Checkpoint& checkpoint) {
    return *Store::restore(context(), checkpoint);
  }

  // Calls maintain() for long enough that every merge and clean-up is over, and its files are gone.
  void settle(Store& store, const Retention& retention = {}) {
    for (int second = 0; second < 120; ++second) {
      store.maintain([&] { return retention; });
      world.run_for(1s);
    }
  }

  sim::World world;
  sim::SimEnv& env;
  FilePool files;
  std::shared_ptr<BlockCache> cache;
};

}  // namespace varde
