#include "bulk/repeats.h"

#include <ranges>

#include "api/url.h"
#include "base/hash.h"

namespace varde {
namespace {

// A search at each of so few places costs less than one full page.
constexpr size_t kFewPlaces = 32;

std::string within(const Box& box) {
  return "limit=10000&bbox=" +
         api::percent_encode(fmt::format("{},{},{},{}", box.min_x, box.min_y, box.max_x, box.max_y));
}

}  // namespace

RepeatFinder::RepeatFinder(Client& client, const std::string& workspace, const std::string& collection)
    : client_(client),
      target_(fmt::format("{}/collections/{}/items?track=false&",
                          workspace.empty() ? "" : "/workspaces/" + workspace,
                          api::percent_encode(collection))) {}

Async<Result<bool>> RepeatFinder::is_collection_empty() {
  const Result<Bytes> body = co_await client_.fetch(request_for("limit=1"));
  if (body.is(Errc::history_gone)) co_return false;
  if (!body) co_return body.error();
  const binary::Page page = CO_TRY(binary::read_page(*body));
  co_return page.header.count == 0 && page.header.next.empty();
}

void RepeatFinder::add(uint64_t number, Feature feature) {
  if (!numbers_.emplace(hash64(feature.bytes()), number).second) return;
  const size_t before = places_.size();
  const Geometry geometry = feature.geometry();
  for_each_vertex(geometry, [&](const Vertex& vertex) {
    if (places_.size() == before) places_.emplace_back(vertex.x, vertex.y);
  });
  has_placeless_ |= places_.size() == before;
}

Async<Result<RepeatFinder::Found>> RepeatFinder::find() {
  std::vector<Place> places = std::exchange(places_, {});
  std::ranges::sort(places);
  places.erase(std::ranges::unique(places).begin(), places.end());
  const Found found = CO_TRY(co_await find_at(places));
  if (found || !std::exchange(has_placeless_, false)) co_return found;
  co_return CO_TRY(co_await search("limit=10000&filter=geometry%20IS%20NULL", true)).found;
}

// Halves the places until one page has all that lies among them. So the cost follows the smaller of the
// input and the collection.
Async<Result<RepeatFinder::Found>> RepeatFinder::find_at(std::span<Place> places) {
  if (places.size() <= kFewPlaces) {
    for (const auto& [x, y] : places) {
      if (const Found found = CO_TRY(co_await search(within({x, y, x, y}), true)).found) co_return found;
    }
    co_return std::nullopt;
  }
  const auto [west, east] = std::ranges::minmax(places | std::views::keys);
  const auto [south, north] = std::ranges::minmax(places | std::views::values);
  const Seen seen = CO_TRY(co_await search(within({west, south, east, north}), false));
  if (seen.found || seen.is_whole) co_return seen.found;
  const bool is_wide = east - west > north - south;
  const size_t half = places.size() / 2;
  std::ranges::nth_element(places, places.begin() + static_cast<ptrdiff_t>(half), {},
                           is_wide ? &Place::first : &Place::second);
  if (const Found found = CO_TRY(co_await find_at(places.first(half)))) co_return found;
  co_return co_await find_at(places.subspan(half));
}

Async<Result<RepeatFinder::Seen>> RepeatFinder::search(std::string parameters, bool to_the_end) {
  std::string cursor;
  do {
    const Result<Bytes> body =
        co_await client_.fetch(request_for(cursor.empty() ? parameters : parameters + "&cursor=" + cursor));
    // A record with such a place is refused by itself, and a workspace may have no history there.
    if (body.is(Errc::invalid) || body.is(Errc::unprocessable) || body.is(Errc::history_gone))
      co_return Seen{};
    if (!body) co_return body.error();
    const binary::Page page = CO_TRY(binary::read_page(*body));
    for (BytesView rows = page.rows; !rows.empty();) {
      const auto equal = numbers_.find(hash64(with_id(take_row(rows).first, {}, {})));
      if (equal != numbers_.end()) co_return Seen{equal->second};
    }
    cursor = page.header.next;
  } while (to_the_end && !cursor.empty());
  co_return Seen{.is_whole = cursor.empty()};
}

HttpRequest RepeatFinder::request_for(const std::string& parameters) const {
  return {"GET", target_ + parameters, {{"accept", std::string(binary::kMediaType)}}};
}

}  // namespace varde
