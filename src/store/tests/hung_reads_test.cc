#include <gtest/gtest-spi.h>

#include "store/cache/patient_read.h"
#include "store/files/segment_format.h"
#include "store/run.h"
#include "store/tests/test_host.h"

namespace varde {
namespace {

TEST(HungRead, OfASearchIsNoticedUntilItReturns) {
  constexpr Layer kRoads{.collection = 1};
  constexpr uint32_t kRows = 10'000;
  TestHost host;
  Store store(host.context());
  for (uint32_t row = 0; row < kRows; ++row) {
    const FeatureId id{key_of({row % 100, row / 100}), row};
    store.put(kRoads, Feature(make_note(id, box_of(id.home), Bytes(100, 'x'))), Timestamp{1});
  }
  const std::unique_ptr<Store> cold = host.restore(*host.checkpoint(store));
  const auto search = [&](const GridBox& area) {
    cold->scan(kRoads, area, Lifetimes::visible_at(Timestamp{1}), {}, [](const Version&) { return true; });
  };
  search(box_of(key_of({0, 0})));
  host.env.disk().faults.cache_miss = 1;
  PatientRead patient(host.env, kRows);
  ASSERT_FALSE(patient.attempt(*cold, [&] { search(kEverywhere); }));

  bool has_hung = false;
  host.env.disk().within_data_read = [&] { has_hung = host.files.hangs_after(1min).read; };
  Scope scope;
  ASSERT_TRUE(host.world.run(start(host.env, scope, patient.fetch())).value());
  EXPECT_TRUE(has_hung);
  EXPECT_FALSE(host.files.hangs_after(1min).read);
}

TEST(OpenHungRead, OfAMergeIsNoticed) {
  TestHost host;
  Store store(host.context());
  std::optional<FilePool::Hangs> noticed;
  for (uint32_t file = 0; file < 16 && !noticed; ++file) {
    for (uint32_t row = 0; row < 1000; ++row) {
      const FeatureId id{key_of({row, file}), row};
      store.put({.collection = 1}, Feature(make_note(id, box_of(id.home), Bytes(100, 'x'))),
                Timestamp{file + 1});
    }
    ASSERT_TRUE(host.checkpoint(store));
    host.env.disk().within_data_read = [&] { noticed = host.files.hangs_after(1h); };
    host.settle(store);
    host.env.disk().within_data_read = nullptr;
  }
  ASSERT_TRUE(noticed) << "nothing has read a file";
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(noticed->read || noticed->write), "");
}

}  // namespace
}  // namespace varde
