// Drives stores and a plain list of versions through the same random life, and compares all their answers.
#include <set>

#include "base/hash.h"
#include "map/geo/geometry.h"
#include "store/cells/hot_cells.h"
#include "store/coded_rows.h"
#include "store/tests/test_host.h"

namespace varde {
namespace {

struct Entry {
  Layer layer;
  FeatureId id;
  Timestamp begin, end;
  Bytes bytes;
  auto operator<=>(const Entry&) const = default;
};

Entry entry_of(Layer layer, const Version& version) {
  return {layer, version.feature.id(), version.begin, version.end, Bytes(version.feature.bytes())};
}

bool keeps(const Retention& retention, const Entry& entry) {
  if (entry.layer.kind == Layer::Kind::retries && entry.begin < retention.retries_horizon) return false;
  return entry.end > retention.horizon || std::ranges::any_of(retention.pins, [&](const Retention::Pin& pin) {
           return entry.begin <= pin.at && pin.at < entry.end &&
                  (pin.area.touches(Feature(entry.bytes).box()) || pin.area.touches(box_of(entry.id.home)));
         });
}

constexpr std::array<Layer, 6> kLayers{{{.collection = 1},
                                        {.collection = 2},
                                        {.kind = Layer::Kind::retries},
                                        {.space = 7, .collection = 1},
                                        {.space = 7, .kind = Layer::Kind::dependencies},
                                        {.space = 8, .collection = 1}}};

constexpr Duration kStep = 1ms;  // Between writes.

// A search of cells that have been shared, and what it found then.
struct Glimpse {
  std::shared_ptr<const storage::QuadTree> tree;
  GridBox area;
  Timestamp at;
  std::set<Entry> found;
};

struct Shard {
  KeyRange keys;
  std::unique_ptr<Store> store;
  std::optional<Future<Result<Checkpoint>>> checkpoint;
  std::set<Entry> at_checkpoint;
};

class Trial {
 public:
  explicit Trial(uint64_t seed) : host_(seed, seed % 2 == 0 ? 16 << 10 : 16 << 20), random_(seed) {
    shards_.push_back({{}, std::make_unique<Store>(host_.context())});
    for (uint64_t tag = 0; tag < (seed % 3 == 0 ? 40 : 1500); ++tag) {
      const Key home = random_.chance(0.2) ? off_map_key(random_.next()) : first_key(any_area());
      ids_.push_back({tag % 10 == 9 ? ids_.back().home : home, tag});
    }
  }

  void step() {
    const size_t place = random_.below(shards_.size());
    Shard& shard = shards_[place];
    const uint64_t roll = random_.below(100);
    if (roll < 30) {
      for (uint64_t left = 1 + random_.below(random_.chance(0.1)   ? 1500
                                             : random_.chance(0.5) ? 30
                                                                   : 6);
           left > 0; --left)
        write();
    } else if (roll < 42) {
      checkpoint(shard);
    } else if (roll < 56) {
      shard.store->maintain([&] { return retention_; });
    } else if (roll < 70) {
      host_.world.run_for(random_.chance(0.5) ? random_.between(0ms, 8ms) : 5s);
    } else if (roll < 74) {
      advance_retention();
    } else if (roll < 77) {
      split(place);
    } else if (roll < 79) {
      absorb(place);
    } else if (roll < 80) {
      forget_layers();
    } else if (roll < 83) {
      restart(shard);
    } else {
      check(shard);
    }
    for (int i = 0; i < 3; ++i) check_cells(*shards_[random_.below(shards_.size())].store);
  }

  void check_all() {
    for (Shard& shard : shards_) check(shard);
    for (const auto& [tree, area, at, found] : glimpses_)
      ASSERT_TRUE(scan({*tree, area, at, kEndKey}, area, 1000) == found) << "shared cells have changed";
    if (host_.cache->budget_bytes() > 1 << 20) EXPECT_GT(searches_of_cells_, 100);
    glimpses_.clear();
    shards_.clear();
    EXPECT_EQ(*host_.cache->cell_bytes(), 0);
  }

 private:
  double coordinate() { return static_cast<double>(random_.below(100'000)) / 1e5; }
  GridBox any_area() {
    const double x = coordinate(), y = coordinate();
    return to_grid(Box{x, y, x + coordinate() / 3, y + coordinate() / 3});
  }
  Form any_form() { return random_.chance(0.5) ? Form::coded : Form::plain; }
  Timestamp any_time() { return kNever + kStep * (1 + random_.below(Duration(raw(now_)) / kStep + 1)); }

  Bytes any_feature(FeatureId id) {
    const std::string filler(random_.chance(0.002) ? 9000 : random_.below(200), 'a' + random_.below(26));
    if (random_.chance(0.1)) return make_note(id, random_.chance(0.5) ? box_of(id.home) : any_area(), filler);
    const double stride = random_.chance(0.05) ? 0.05 : 0.001;
    Path path{{coordinate(), coordinate()}};
    for (uint64_t left = 1 + random_.below(12); left > 0; --left) {
      path.push_back({path.back().x + coordinate() * stride, path.back().y + coordinate() * stride});
    }
    const Bytes feature = *make_feature(
        Geometry::line(path),
        fmt::format(R"({{"a":"{}","k{}":{}}})", filler, random_.below(20), random_.below(3)), "");
    return with_id(Feature(feature), id, "");
  }

  void write() {
    now_ = now_ + kStep;
    const Layer layer = kLayers[random_.chance(0.6) ? 0 : random_.below(kLayers.size())];
    const FeatureId id = ids_[random_.below(ids_.size())];
    const bool removes = random_.chance(0.15);
    const auto next = model_.lower_bound({layer, id, kForever});
    const auto last = next == model_.begin() ? model_.end() : std::prev(next);
    const bool existed =
        last != model_.end() && last->layer == layer && last->id == id && last->end == kForever;
    if (existed) {
      auto old = model_.extract(last);
      old.value().end = now_;
      model_.insert(std::move(old));
    }
    const Bytes bytes = any_feature(id);
    if (!removes) model_.insert({layer, id, now_, kForever, bytes});
    for (Shard& shard : shards_) {
      if (const auto live = shard.store->find(layer, id); live && random_.chance(0.5))
        shard.store->end(layer, *live, now_);
      if (removes || !Feature(bytes).resides_in(shard.keys)) {
        shard.store->erase(layer, id, now_);
      } else if (layer.kind == Layer::Kind::features && random_.chance(0.3)) {
        shard.store->erase(layer, id, now_);
        insert_coded(*shard.store, layer, Feature(bytes));
      } else if (existed) {
        shard.store->put(layer, Feature(bytes), now_);
      } else {
        shard.store->insert(layer, Feature(bytes), now_);
      }
    }
  }

  // With enough previews all its members get codes, which crowds the dictionary of the file.
  void insert_coded(Store& store, Layer layer, Feature feature) {
    CodedRowsWriter writer;
    for (uint64_t left = random_.below(6); left > 0; --left) writer.preview(feature);
    writer.add(feature);
    const CodedRows rows = std::move(writer).finish();
    CodedRowsReader reader(rows);
    store.insert_next(layer, reader, now_);
  }

  void forget_layers() {
    if (random_.chance(0.1)) {
      std::erase_if(model_, [](const Entry& entry) { return entry.layer == kLayers[0]; });
      for (Shard& shard : shards_) shard.store->forget(kLayers[0]);
    }
    std::erase_if(model_, [](const Entry& entry) { return entry.layer.space == 7; });
    for (Shard& shard : shards_) shard.store->forget(WorkspaceId{7});
  }

  // New pins are always above the horizon, as the catalogue's are.
  void advance_retention() {
    std::erase_if(retention_.pins, [&](const Retention::Pin&) { return random_.chance(0.2); });
    retention_.pins.push_back({now_, random_.chance(0.2) ? kEverywhere : any_area()});
    retention_.horizon = std::max(retention_.horizon, random_.chance(0.5) ? now_ : any_time());
    retention_.retries_horizon = std::max(retention_.retries_horizon, any_time());
    ++retention_.edition;
  }

  void split(size_t place) {
    const KeyRange keys = shards_[place].keys;
    const Key cut = random_.chance(0.1) ? kOffMap : ids_[random_.below(ids_.size())].home;
    if (shards_.size() > 4 || cut <= keys.begin || cut >= keys.end) return;
    auto right = shards_[place].store->split({keys.begin, cut}, {cut, keys.end});
    shards_[place].keys.end = cut;
    shards_.insert(shards_.begin() + static_cast<ptrdiff_t>(place) + 1, {{cut, keys.end}, std::move(right)});
  }

  void absorb(size_t place) {
    if (place + 1 == shards_.size()) return;
    shards_[place].store->absorb(shards_[place + 1].store->dump());
    shards_[place].keys.end = shards_[place + 1].keys.end;
    shards_.erase(shards_.begin() + static_cast<ptrdiff_t>(place) + 1);
  }

  // A checkpoint holds exactly what the store did at the call, whatever has happened since.
  void checkpoint(Shard& shard) {
    if (shard.checkpoint) {
      const Result<Checkpoint> saved = host_.world.run(*shard.checkpoint).value();
      ASSERT_TRUE(saved);
      ASSERT_TRUE(contents(*host_.restore(*saved)) == shard.at_checkpoint);
    }
    shard.at_checkpoint = contents(*shard.store);
    shard.checkpoint =
        shard.store->checkpoint(random_.chance(0.3) ? CheckpointPurpose::send : CheckpointPurpose::routine);
  }

  void restart(Shard& shard) {
    checkpoint(shard);
    shard.store.reset();
    shard.store = host_.restore(*host_.world.run(*std::exchange(shard.checkpoint, {})).value());
  }

  static std::set<Entry> scan(const Store& store, Layer layer, const GridBox& area,
                              const Lifetimes& lifetimes, Form form) {
    std::set<Entry> found;
    Expander expander;
    store.scan(
        layer, area, lifetimes, {},
        [&](Version version) {
          EXPECT_TRUE(form == Form::coded || version.dictionary == nullptr);
          if (version.dictionary != nullptr)
            version.feature = expander.expand(version.feature, *version.dictionary);
          if (version.dictionary != nullptr || version.hash != 0)
            EXPECT_EQ(version.hash, hash64(version.feature.bytes()));
          EXPECT_TRUE(found.insert(entry_of(layer, version)).second) << "visited twice";
          return true;
        },
        form);
    return found;
  }

  static void check_edge(const VersionBatch& batch, const GridBox& area) {
    std::vector<uint8_t> on_edge;
    for (size_t place = 0; place < batch.versions.size(); ++place) {
      const GridBox box = batch.versions[place].feature.box();
      if (box.min_x <= area.min_x || box.min_y <= area.min_y || box.max_x >= area.max_x ||
          box.max_y >= area.max_y)
        on_edge.push_back(place);
    }
    EXPECT_THAT(batch.on_edge, testing::ElementsAreArray(on_edge));
  }

  static std::set<Entry> scan(const storage::CellSearch& cells, const GridBox& area, size_t size,
                              const KeyRange& keys = {}) {
    std::set<Entry> found;
    Expander expander;
    cells.scan(keys, size, [&](const VersionBatch& batch) {
      check_edge(batch, area);
      for (Version version : batch.versions) {
        version.feature = expander.expand(version.feature, *version.dictionary);
        EXPECT_EQ(version.hash, hash64(version.feature.bytes()));
        EXPECT_TRUE(found.insert(entry_of(kLayers[0], version)).second) << "visited twice";
      }
      return true;
    });
    return found;
  }

  // Whenever cells answer, they answer as the runs do.
  void check_cells(const Store& store) {
    store.cells().builds_for_the_owner_alone = true;
    const GridBox area = any_area();
    const Timestamp recent = now_ - std::min<Duration>(kStep * random_.below(700), Duration(raw(now_)));
    const Timestamp at = std::max(random_.chance(0.5) ? now_ : recent, store.cleaned_horizon());
    const auto any_key = [&] { return first_key(any_area()); };
    const KeyRange keys{random_.chance(0.7) ? 0 : any_key(), random_.chance(0.7) ? kEndKey : any_key()};
    const auto search = [&] {
      return store.cells().search(store, kLayers[0].collection, area, at, keys.end);
    };
    for (uint64_t earlier = random_.below(40); earlier > 0; --earlier) std::ignore = search();
    const storage::CellSearch cells = search();
    if (!cells.is_whole()) return;
    ++searches_of_cells_;
    std::set<Entry> found = scan(cells, area, random_.chance(0.5) ? 1 : 1000, keys);
    const std::set<Entry> expected = scan(store, kLayers[0], area, Lifetimes::visible_at(at), Form::plain);
    ASSERT_TRUE(std::ranges::includes(expected, found));
    for (const Entry& entry : expected) {
      const GridBox part = Feature(entry.bytes).box().clipped(area);
      if (last_key(part) >= keys.begin && first_key(part) < keys.end) ASSERT_TRUE(found.contains(entry));
    }
    if (keys == KeyRange{} && random_.chance(0.1))
      glimpses_.push_back({store.cells().share().at(kLayers[0].collection), area, at, std::move(found)});
  }

  // How many versions the batches have.
  static size_t check_batches(const Store& store, const GridBox& area, const Lifetimes& lifetimes,
                              size_t size) {
    size_t count = 0;
    const auto check = [&](const VersionBatch& batch) {
      check_edge(batch, area);
      count += batch.versions.size();
      return true;
    };
    store.scan_in_batches(kLayers[0], area, lifetimes, {}, size, check, Form::coded);
    return count;
  }

  std::set<Entry> contents(const Store& store) {
    const Form form = any_form();
    std::set<Entry> all;
    for (const Layer& layer : kLayers) all.merge(scan(store, layer, kEverywhere, {}, form));
    return all;
  }

  void check(const Shard& shard) {
    const Store& store = *shard.store;
    const std::set<Entry> held = contents(store);
    size_t expected = 0;
    for (const Entry& entry : model_) {
      if (!Feature(entry.bytes).resides_in(shard.keys)) continue;
      if (held.contains(entry)) {
        ++expected;
        continue;
      }
      ASSERT_FALSE(keeps(retention_, entry)) << "a needed version is lost";
      if (entry.layer.kind != Layer::Kind::retries) ASSERT_GE(store.cleaned_horizon(), entry.end);
    }
    ASSERT_EQ(held.size(), expected) << "it holds a version that it should not";
    check_counts(store, held);
    for (int i = 0; i < 5; ++i) check_searches(store, held);
    for (int i = 0; i < 50; ++i) check_lookup(store, held);
  }

  static void check_counts(const Store& store, const std::set<Entry>& held) {
    std::map<Layer, std::pair<uint64_t, uint64_t>> expected, counted;
    uint64_t rows = 0;
    for (const Entry& entry : held) {
      ++(entry.end == kForever ? expected[entry.layer].first : expected[entry.layer].second);
      rows += entry.end == kForever ? 1 : 0;
      const Store::LayerInfo& info = store.layers().at(entry.layer);
      ASSERT_TRUE(info.bounds.contains(Feature(entry.bytes).box()));
      ASSERT_GE(info.newest, entry.end == kForever ? entry.begin : entry.end);
    }
    for (const auto& [layer, info] : store.layers()) counted[layer] = {info.rows, info.old_versions};
    ASSERT_TRUE(counted == expected);
    ASSERT_EQ(store.stats().rows, rows);
    uint64_t sampled = 0;
    store.sample(20, [&](Feature) { ++sampled; });
    ASSERT_EQ(sampled, std::min<uint64_t>(rows, 20));
  }

  void check_searches(const Store& store, const std::set<Entry>& held) {
    const GridBox area = any_area();
    const Lifetimes lifetimes =
        std::array{Lifetimes::visible_at(kLatest), Lifetimes::visible_at(any_time()),
                   Lifetimes{.begun_after = any_time(), .begun_by = any_time()},
                   Lifetimes{.ended_after = any_time(), .ended_by = now_}}[random_.below(4)];
    std::set<Entry> expected;
    for (const Entry& entry : held) {
      if (entry.layer == kLayers[0] && lifetimes.admits(entry.begin, entry.end) &&
          Feature(entry.bytes).box().touches(area)) {
        expected.insert(entry);
      }
    }
    for (const size_t size : {1, 1000})
      ASSERT_EQ(check_batches(store, area, lifetimes, size), expected.size());
    ASSERT_TRUE(scan(store, kLayers[0], area, lifetimes, any_form()) == expected);

    // A page of one: the lowest key from some point on, found by narrowing the range.
    KeyRange keys{key_of({area.min_x / 2 + area.max_x / 2, area.min_y}), kEndKey};
    Key lowest = kEndKey;
    const auto narrow = [&](Key& end, Feature feature) {
      const Key key = feature.first_key_in(area).value_or(kEndKey);
      if (key >= keys.begin) end = std::min(end, key);
      return true;
    };
    for (const Entry& entry : expected) narrow(lowest, Feature(entry.bytes));
    store.scan(kLayers[0], area, lifetimes, keys,
               [&](const Version& version) { return narrow(keys.end, version.feature); });
    ASSERT_EQ(keys.end, lowest);
  }

  void check_lookup(const Store& store, const std::set<Entry>& held) {
    const Layer layer = kLayers[random_.below(kLayers.size())];
    const FeatureId id = ids_[random_.below(ids_.size())];
    const Timestamp at = random_.chance(0.3) ? kLatest : any_time();
    std::optional<Entry> expected;
    for (auto entry = held.lower_bound({layer, id}); entry != held.lower_bound({layer, id, kForever});
         ++entry) {
      if (entry->begin <= at && at < entry->end) expected = *entry;
    }
    const std::optional<Version> found = store.find(layer, id, at);
    ASSERT_TRUE(expected == (found ? std::optional(entry_of(layer, *found)) : std::nullopt));
  }

  TestHost host_;
  Random random_;
  std::vector<FeatureId> ids_;
  Timestamp now_ = kNever + kStep;
  std::set<Entry> model_;  // Every version, whether clean-up may have taken it or not.
  Retention retention_;
  std::vector<Shard> shards_;
  std::vector<Glimpse> glimpses_;
  size_t searches_of_cells_ = 0;
};

class StoreModel : public testing::TestWithParam<int> {};

TEST_P(StoreModel, AgreesThroughEveryKindOfChange) {
  Trial trial(GetParam());
  for (int step = 0; step < 500; ++step) ASSERT_NO_FATAL_FAILURE(trial.step()) << "step " << step;
  trial.check_all();
}

INSTANTIATE_TEST_SUITE_P(Seeds, StoreModel, testing::Range(0, 12));

}  // namespace
}  // namespace varde
