// Measures the feature encoding on a file of newline-delimited GeoJSON: feature_bench FILE
#include <fstream>

#include "base/random.h"
#include "map/feature/geojson.h"
#include "map/feature/predicate.h"

namespace varde {
namespace {

// The best of several rounds, since other work on the machine only ever adds time.
template <class Work>
void report(std::string_view name, size_t items, const Work& work) {
  Duration best = Duration::max();
  uint64_t sum = 0;
  for (int round = 0; round < 15; ++round) {
    const auto start = std::chrono::steady_clock::now();
    sum = 0;
    for (size_t i = 0; i < items; ++i) sum += work(i);
    best = std::min(best, std::chrono::steady_clock::now() - start);
  }
  fmt::print("{:<34} {:>10.0f} ns {:>12.3f}\n", name, 1.0 * best.count() / items, 1.0 * sum / items);
}

// A box whose west edge cuts the feature's box: the kind of candidate that an index cannot decide.
Predicate edge_search(Feature feature, double relative_size, Random& random) {
  const Box around = from_grid(feature.box());
  const double width = around.max_x - around.min_x, height = around.max_y - around.min_y;
  const double x = around.min_x + random.unit() * width, y = around.min_y + random.unit() * height;
  const double side = relative_size * std::max(width, height);
  return *Predicate::compile({.bbox = Box{x, y - side / 2, x + side, y + side / 2}});
}

int measure(const char* path) {
  std::vector<std::string> lines;
  std::vector<Bytes> encoded;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    Result<Bytes> bytes = parse_feature(line);
    if (!bytes || !Feature(*bytes).has_geometry()) continue;
    encoded.push_back(*std::move(bytes));
    lines.push_back(std::move(line));
  }
  if (encoded.empty()) return 1;
  const std::vector<Feature> features(encoded.begin(), encoded.end());
  const size_t count = features.size();
  fmt::print("{} features; time and result for each\n", count);

  report("decode -> vertices", count, [&](size_t i) {
    size_t vertices = 0;
    const Geometry geometry = features[i].geometry();
    for_each_vertex(geometry, [&](const Vertex&) { ++vertices; });
    return vertices;
  });
  report("parse GeoJSON -> bytes", count, [&](size_t i) { return parse_feature(lines[i])->size(); });
  report("properties -> bytes", count, [&](size_t i) { return features[i].properties().size(); });
  report("validate -> valid", count, [&](size_t i) { return Feature::validate(encoded[i]) ? 1 : 0; });
  Bytes out;
  report("write GeoJSON -> bytes", count, [&](size_t i) {
    out.clear();
    append_geojson(out, features[i]);
    return out.size();
  });
  const Predicate world = *Predicate::compile({.bbox = Box{-1e7, -1e7, 1e7, 1e7}});
  report("match, place, hash -> matches", count, [&](size_t i) {
    return world.matches(features[i]) &&
           (world.position(features[i]).key ^ world.fingerprint(features[i])) != 0;
  });
  for (const double size : {0.01, 10.0}) {
    Random random(1);
    std::vector<Predicate> searches;
    searches.reserve(count);
    for (const Feature feature : features) searches.push_back(edge_search(feature, size, random));
    report(fmt::format("box of {}x -> matches", size), count,
           [&](size_t i) { return searches[i].matches(features[i]); });
    report(fmt::format("box of {}x -> touches cover", size), count,
           [&](size_t i) { return features[i].first_key_in(searches[i].area()).has_value(); });
  }
  return 0;
}

}  // namespace
}  // namespace varde

int main(int argc, char** argv) {
  if (argc == 2 && varde::measure(argv[1]) == 0) return 0;
  fmt::print(stderr, "usage: feature_bench FILE, with one GeoJSON feature a line\n");
  return 1;
}
