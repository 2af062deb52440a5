#include "bulk/repeats.h"

#include <boost/asio/experimental/awaitable_operators.hpp>
#include <ranges>

#include "api/http/url.h"
#include "base/hash.h"
#include "bulk/progress.h"

namespace varde {
namespace {

constexpr size_t kPageRows = 10'000;
constexpr size_t kRowsPerSearch = 32;                   // So many cost about as much as one more search.
constexpr size_t kBoxesAtOnce = 4, kPointsAtOnce = 32;  // A box may bring a large page.
constexpr Duration kLongestSilence = 5s;

// Not `geometry IS NULL`, which tests a property of that name if there is one.
constexpr std::string_view kPlaceless = "(S_INTERSECTS(geometry, BBOX(0, 0, 0, 0))) IS NULL";

std::string within(const Box& box) {
  return "bbox=" +
         api::percent_encode(fmt::format("{},{},{},{}", box.min_x, box.min_y, box.max_x, box.max_y));
}

uint64_t with_uuid(uint64_t hash, Feature feature, const rules::Filler& filler) {
  const auto first = std::ranges::find(filler.fillings(), Filling::Kind::uuid, &Filling::kind);
  const BytesView uuid =
      first == filler.fillings().end() ? BytesView() : rules::uuid_in(feature, first->field);
  return uuid.empty() ? hash : hash64(uuid, hash);
}

}  // namespace

RepeatFinder::RepeatFinder(Client& client, const std::string& workspace, const std::string& collection,
                           const rules::Filler& filler)
    : client_(client),
      filler_(filler),
      in_workspace_(!workspace.empty()),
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

void RepeatFinder::add(uint64_t number, Feature feature, bool has_own_uuid) {
  const uint64_t bare = hash64(filler_.without_filled(feature));
  if (!numbers_.emplace(has_own_uuid ? with_uuid(bare, feature, filler_) : bare, number).second) return;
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
  places_left_ = places.size();
  if (!places.empty()) later_.emplace_back(places);
  while (!later_.empty() && !is_settled()) {
    due_ = std::exchange(later_, {});
    co_await look_side_by_side(kBoxesAtOnce);
  }
  due_ = std::exchange(points_, {});
  co_await look_side_by_side(kPointsAtOnce);
  // A feature that has lost its geometry stays where it was made, so this must look everywhere.
  if (!is_settled() && std::exchange(has_placeless_, false))
    co_await search("filter=" + api::percent_encode(kPlaceless), kPageRows, true);
  co_return outcome_;
}

Async<Result<std::set<FeatureId>>> RepeatFinder::find_all() {
  all_.emplace();
  if (const Result<Found> found = co_await find(); !found) co_return found.error();
  co_return *std::exchange(all_, std::nullopt);
}

Async<> RepeatFinder::look_side_by_side(size_t at_once) {
  using boost::asio::experimental::awaitable_operators::operator&&;
  if (at_once > 1)
    co_return co_await (look_side_by_side(at_once / 2) && look_side_by_side((at_once + 1) / 2));
  while (!due_.empty() && !is_settled()) {
    const std::span<Place> places = due_.back();
    due_.pop_back();
    co_await look_among(places);
  }
}

// Halves the places until one page has all that lies among them, or until a search at each is cheaper. So the
// cost follows the smaller of the input and the collection.
Async<> RepeatFinder::look_among(std::span<Place> places) {
  const auto [west, east] = std::ranges::minmax(places | std::views::keys);
  const auto [south, north] = std::ranges::minmax(places | std::views::values);
  const bool is_one = places.size() == 1;
  const size_t rows = is_one ? kPageRows : std::min(kPageRows, kRowsPerSearch * places.size());
  const bool saw_all = co_await search(within({west, south, east, north}), rows, is_one);
  if (saw_all || is_one) {
    places_left_ -= places.size();
  } else if (rows < kPageRows) {
    for (Place& place : places) points_.emplace_back(&place, 1);
  } else {
    const size_t half = places.size() / 2;
    std::ranges::nth_element(places, places.begin() + static_cast<ptrdiff_t>(half), {},
                             east - west > north - south ? &Place::first : &Place::second);
    later_.insert(later_.end(), {places.first(half), places.subspan(half)});
  }
}

Async<bool> RepeatFinder::search(std::string condition, size_t rows, bool to_the_end) {
  const std::string parameters = fmt::format("limit={}&{}", rows, condition);
  std::string cursor;
  do {
    const Result<Bytes> body = co_await client_.fetch(
        request_for(cursor.empty() ? parameters : parameters + "&cursor=" + cursor), {.token = &session_});
    // A record with such a place is refused by itself, and a workspace may have no history there.
    if (is_settled() || body.is(Errc::invalid) || body.is(Errc::unprocessable) ||
        (body.is(Errc::history_gone) && in_workspace_))
      co_return false;
    const Result<binary::Page> page = body ? binary::read_page(*body) : body.error();
    outcome_ = page ? Result<Found>(equal_in(page->rows)) : page.error();
    if (is_settled()) co_return false;
    tell_what_is_left();
    cursor = page->header.next;
  } while (to_the_end && !cursor.empty());
  const bool saw_all = cursor.empty();
  co_return saw_all;
}

RepeatFinder::Found RepeatFinder::equal_in(BytesView rows) {
  while (!rows.empty()) {
    const Feature feature = take_row(rows).first;
    const uint64_t bare = hash64(filler_.without_filled(Feature(with_id(feature, {}, {}))));
    auto equal = numbers_.find(bare);
    if (equal == numbers_.end()) equal = numbers_.find(with_uuid(bare, feature, filler_));
    if (equal == numbers_.end()) continue;
    if (!all_) return equal->second;
    all_->insert(feature.id());
  }
  return std::nullopt;
}

void RepeatFinder::tell_what_is_left() {
  const Instant now = std::chrono::steady_clock::now();
  if (now - told_ < kLongestSilence) return;
  told_ = now;
  print_note(fmt::format("checking that the features are new, which --allow-duplicates skips: {}",
                         places_left_ > 0 ? fmt::format("{} places are left", places_left_)
                                          : "those without geometry take a scan of the collection"));
}

HttpRequest RepeatFinder::request_for(const std::string& parameters) const {
  return {"GET", target_ + parameters, {{"accept", std::string(binary::kMediaType)}}};
}

}  // namespace varde
