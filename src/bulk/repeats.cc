#include "bulk/repeats.h"

#include <set>
#include <unordered_map>

#include "api/url.h"

namespace varde {
namespace {

// An import that stopped after one batch has stored about a tenth of its first chunk.
constexpr size_t kSamples = 64;

// What to add to a search for it to find the feature. Features without a place come in no useful order, but
// any that is found counts.
std::string place_of(Feature feature) {
  std::string place;
  const Geometry geometry = feature.geometry();
  for_each_vertex(geometry, [&](const Vertex& vertex) {
    if (place.empty()) place = fmt::format("{0},{1},{0},{1}", vertex.x, vertex.y);
  });
  return place.empty() ? "" : "&bbox=" + api::percent_encode(place);
}

}  // namespace

Async<Result<std::optional<uint64_t>>> find_stored_record(Client& client, std::string workspace,
                                                          std::string collection,
                                                          std::span<const LoadRecord> records) {
  std::unordered_map<BytesView, uint64_t> numbers;
  for (const LoadRecord& record : records) numbers.emplace(record.feature, record.number);
  std::set<std::string> places;
  const size_t samples = std::min(kSamples, records.size());
  for (size_t sample = 0; sample < samples; ++sample)
    places.insert(place_of(Feature(records[sample * records.size() / samples].feature)));

  const std::string search =
      fmt::format("{}/collections/{}/items?limit=10000&track=false",
                  workspace.empty() ? "" : "/workspaces/" + workspace, api::percent_encode(collection));
  for (const std::string& place : places) {
    const Result<Bytes> body =
        co_await client.fetch({"GET", search + place, {{"accept", std::string(binary::kMediaType)}}});
    // Such a record is refused by itself, and a workspace may have no history there.
    if (body.is(Errc::invalid) || body.is(Errc::unprocessable) || body.is(Errc::history_gone)) continue;
    if (!body) co_return body.error();
    const binary::Page page = CO_TRY(binary::read_page(*body));
    for (BytesView rows = page.rows; !rows.empty();) {
      const auto equal = numbers.find(with_id(take_row(rows).first, {}, {}));
      if (equal != numbers.end()) co_return equal->second;
    }
  }
  co_return std::nullopt;
}

}  // namespace varde
