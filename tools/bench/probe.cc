#include "bench/probe.h"

#include <atomic>
#include <charconv>
#include <deque>

#include "api/http/url.h"
#include "api/read/binary.h"
#include "base/hash.h"
#include "bench/areas.h"
#include "bench/histogram.h"
#include "bench/registry.h"
#include "bench/tablet.h"
#include "bulk/loader.h"
#include "map/feature/json.h"

namespace varde::bench {
namespace {

const std::string kBinary(binary::kMediaType);

// One per thread. Its calls block.
class Probe {
 public:
  explicit Probe(const ProbeOptions& options) : client_(io_, options.cluster) {}

  Result<Map> map() {
    const Registry registry = TRY(block_on(io_, read_registry(client_)));
    if (!registry.map) return fail(Errc::not_found, "the cluster holds no generated map");
    return Map(*registry.map);
  }

  Status search(const Box& box, const std::string& snapshot, FunctionRef<void(Feature, Timestamp)> visit) {
    return for_each_page(box, snapshot, kBinary,
                         [&](const binary::Page& page) { for_each_row(page.rows, visit); });
  }

  Status for_each_page(const Box& box, const std::string& snapshot, std::string_view type,
                       FunctionRef<void(const binary::Page&)> visit) {
    const std::string first =
        fmt::format("/collections/{}/items?limit=10000&bbox={},{},{},{}{}{}", kCollection, box.min_x,
                    box.min_y, box.max_x, box.max_y, snapshot.empty() ? "" : "&snapshot=", snapshot);
    for (std::string target = first;;) {
      const Bytes body = TRY(block_on(
          io_, client_.fetch({"GET", target, {{"accept", std::string(type)}}}, {.near = centre_key(box)})));
      const binary::Page page = TRY(binary::read_page(body));
      visit(page);
      if (page.header.next.empty()) return Done{};
      target = first + "&cursor=" + api::percent_encode(page.header.next);
    }
  }

  // Gives each feature of the tile a new version with the same content, so that the map stays the one
  // that `varde bench` expects. Returns how many there were.
  Result<uint64_t> renew(const Map& map, const Tile& tile) {
    std::vector<uint64_t> numbers;
    tile.for_each_number(map, [&](uint64_t number) { numbers.push_back(number); });
    std::ranges::sort(numbers);
    const Box around = tile.town->degrees(
        {tile.column - 1.0, tile.row - 1.0, tile.column + tile.side + 1.0, tile.row + tile.side + 1.0});
    binary::Transaction transaction;
    std::deque<std::string> patches;
    TRY(search(around, "", [&](Feature feature, Timestamp) {
      const BytesView digits = json::find(feature.properties(), R"("n")");
      uint64_t number = 0;
      std::from_chars(digits.begin(), digits.end(), number);
      if (!std::ranges::binary_search(numbers, number)) return;
      transaction.writes.push_back(
          {.op = binary::Write::Op::update,
           .collection = kCollection,
           .id = feature.id(),
           .properties = patches.emplace_back(fmt::format(R"({{"n":{}}})", number))});
    }));
    if (transaction.writes.empty()) return 0;
    const HttpRequest request{"POST",
                              "/transactions",
                              {{"content-type", kBinary}, {"accept", kBinary}},
                              binary::write(transaction)};
    TRY(block_on(io_, client_.fetch(request, {.near = centre_key(around), .repeatable = true})));
    return transaction.writes.size();
  }

 private:
  boost::asio::io_context io_{1};
  Client client_;
};

}  // namespace

Status renew_map(const ProbeOptions& options) {
  const Map map = TRY(Probe(options).map());
  // Shuffled, so that the threads work on different shards and a share is spread over the map.
  std::vector<Tile> tiles = tiles_of(map, options.part);
  Random random(options.seed);
  for (size_t left = tiles.size(); left > 1; --left) std::swap(tiles[left - 1], tiles[random.below(left)]);
  tiles.resize(static_cast<size_t>(static_cast<double>(tiles.size()) * options.share));
  std::atomic<size_t> taken = 0;
  std::atomic<uint64_t> renewed = 0;
  TRY(run_in_threads(options.threads, [&](unsigned) -> Status {
    Probe probe(options);
    for (size_t index = taken++; index < tiles.size(); index = taken++) {
      renewed += TRY(probe.renew(map, tiles[index]));
    }
    return Done{};
  }));
  fmt::print("{{\"renewed\":{}}}\n", renewed.load());
  return Done{};
}

Status probe_searches(const ProbeOptions& options) {
  Probe probe(options);
  const Map map = TRY(probe.map());
  Random random(options.seed);
  Histogram nanoseconds;
  uint64_t found = 0;
  uint64_t content = 0;
  uint64_t versions = 0;
  for (uint64_t i = 0; i < options.searches; ++i) {
    const auto start = std::chrono::steady_clock::now();
    const Box area = any_area(map, random, options.features);
    const auto count = [&](const binary::Page& page) { found += page.header.count; };
    const auto digest = [&](Feature feature, Timestamp version) {
      const uint64_t hash = hash64(feature.bytes());
      ++found;
      content += hash;
      versions += hash * raw(version);
    };
    TRY(options.compact ? probe.for_each_page(area, options.snapshot, binary::kCompactMediaType, count)
                        : probe.search(area, options.snapshot, digest));
    nanoseconds.record(Duration(std::chrono::steady_clock::now() - start).count());
  }
  fmt::print(R"({{"found":{},"content":"{:x}","versions":"{:x}","p50_us":{},"p99_us":{}}}{})", found, content,
             versions, nanoseconds.quantile(0.5) / 1000, nanoseconds.quantile(0.99) / 1000, '\n');
  return Done{};
}

}  // namespace varde::bench
