#include "shard/read/scans.h"

#include <boost/sort/pdqsort/pdqsort.hpp>

#include "map/feature/compact_rows.h"
#include "shard/read/stack.h"

namespace varde {
namespace {

constexpr Duration kMarkedRow = 400ns;

struct Hit {
  Version version;
  Position position;
};

constexpr auto kByPosition = [](const Hit& a, const Hit& b) {
  return a.position.key != b.position.key ? a.position.key < b.position.key : a.position.id < b.position.id;
};

// Keeps the `limit` + 1 lowest rows offered, or one more than fill `bytes`, and narrows keys() so that scans
// skip the rest.
class Lowest {
 public:
  using Place = FunctionRef<Position(Feature)>;

  // While all of `area` is in range and the rows are few, it has no need of their positions.
  Lowest(const GridBox& area, Position from, Key end, size_t limit, size_t bytes, Place place)
      : from_(from),
        keys_{from.key, end},
        keep_(limit + 1),
        bytes_(bytes),
        place_(place),
        placed_(from > Position{first_key(area)} || last_key(area) >= end) {
    hits_.reserve(std::min<size_t>(keep_, 256));
  }

  [[nodiscard]] const KeyRange& keys() const { return keys_; }

  void offer(const Version& version) {
    Hit& hit = hits_.emplace_back(version);
    if (placed_) {
      hit.position = place_(version.feature);
      if (hit.position.key >= keys_.end || hit.position < from_) return hits_.pop_back();
    }
    offered_bytes_ += bytes_of(hit);
    if (hits_.size() >= 2 * keep_) trim();
    if (offered_bytes_ > bytes_ + trimmed_at_ && hits_.size() > 2 * trimmed_to_) trim_to_bytes();
  }

  [[nodiscard]] bool fits() const { return hits_.size() < keep_ && offered_bytes_ < bytes_; }
  std::vector<Hit> unsorted() && { return std::move(hits_); }

  std::vector<Hit> sorted() && {
    if (hits_.size() > keep_) trim();
    sort();
    return std::move(hits_);
  }

 private:
  static size_t bytes_of(const Hit& hit) { return kRowHeaderBytes + hit.version.feature.bytes().size(); }

  void sort() {
    place_all();
    boost::sort::pdqsort_branchless(hits_.begin(), hits_.end(), kByPosition);
  }

  void place_all() {
    if (std::exchange(placed_, true)) return;
    for (Hit& hit : hits_) hit.position = place_(hit.version.feature);
  }

  void trim() {
    place_all();
    const auto last = hits_.begin() + static_cast<ptrdiff_t>(keep_) - 1;
    std::ranges::nth_element(hits_, last, kByPosition);
    end_with(last);
  }

  void trim_to_bytes() {
    sort();
    auto last = hits_.begin();
    for (size_t bytes = 0; last != hits_.end() && bytes < bytes_; ++last) bytes += bytes_of(*last);
    if (last != hits_.end()) end_with(last);
    trimmed_at_ = offered_bytes_;
    trimmed_to_ = hits_.size();
  }

  void end_with(std::vector<Hit>::iterator last) {
    keys_.end = last->position.key + 1;
    hits_.erase(last + 1, hits_.end());
  }

  Position from_;
  KeyRange keys_;
  size_t keep_, bytes_;
  Place place_;
  bool placed_;
  size_t offered_bytes_ = 0;
  size_t trimmed_at_ = 0, trimmed_to_ = 0;  // Bytes offered and hits kept, as of the last trim_to_bytes().
  std::vector<Hit> hits_;
};

// These two return how many of the hits they have added.
size_t add_plain_rows(std::span<const Hit> hits, size_t bytes, SearchReply& reply) {
  const size_t earlier = reply.rows.size();
  reply.rows.resize(bytes);
  char* out = &reply.rows[earlier];
  for (const Hit& hit : hits) out = write_row(out, hit.version.feature, hit.version.begin);
  return hits.size();
}

// `bytes` does not count dictionary entries, so a page may turn out to be full early.
size_t add_compact_rows(std::span<const Hit> hits, size_t bytes, size_t full_at, const Predicate& read,
                        SearchReply& reply) {
  CompactWriter writer(reply.rows, bytes - reply.rows.size());
  size_t count = 0;
  for (; count < hits.size() && writer.size() < full_at; ++count) {
    const auto& [row, position] = hits[count];
    writer.add(row.feature, row.begin, row.dictionary);
    reply.last = std::max(reply.last, position);
  }
  if (reply.count + count > kRosterFeatures) return count;
  reply.roster.reserve(reply.count + count);
  for (const Hit& hit : hits.first(count))
    reply.roster.push_back(read.seen(hit.version.feature, hit.version.hash));
  return count;
}

// Adds as many of the hits as the request has room for. False if the reply must end there.
bool add_rows(const SearchRequest& request, const Predicate& read, std::span<const Hit> hits, bool sorted,
              SearchReply& reply) {
  size_t count = 0, bytes = reply.rows.size();
  while (count < std::min<size_t>(hits.size(), request.limit - reply.count) && bytes < request.max_bytes) {
    const size_t size = hits[count].version.feature.bytes().size();
    if (request.max_row_bytes != 0 && size > request.max_row_bytes) {
      reply.withheld = size;
      break;
    }
    bytes += kRowHeaderBytes + size;
    reply.stubs |= hits[count++].version.feature.is_stub();
  }
  if (request.compact && reply.stubs) return false;
  const std::span page = hits.first(count);
  count = request.compact ? add_compact_rows(page, bytes, sorted ? request.max_bytes : SIZE_MAX, read, reply)
                          : add_plain_rows(page, bytes, reply);
  if (count < page.size()) reply.withheld = 0;
  for (const Hit& hit : page.first(count))
    reply.digest += read.fingerprint(hit.version.feature, hit.version.hash);
  reply.count += count;
  reply.more = count < hits.size();
  return !reply.more;
}

// Nearly every row that it meets is a match, so the page's limit bounds its work, and one pass will do.
bool search_at_once(const Store& store, const Stack& stack, const SearchRequest& request,
                    const Predicate& read, Judge& judge, SearchReply& reply) {
  const auto place = [&](Feature feature) { return read.position(feature); };
  Lowest lowest(read.area(), {request.key, request.first_id}, reply.end, request.limit, request.max_bytes,
                place);
  const auto find_hits = [&] {
    stack.scan(lowest.keys(), [&](const Version& version, size_t /*level*/) {
      if (read.matches(version.feature)) lowest.offer(version);
    });
  };
  if (!judge.attempt(store, find_hits)) return false;
  const bool sorted = request.ordered || !lowest.fits();
  add_rows(request, read, sorted ? std::move(lowest).sorted() : std::move(lowest).unsorted(), sorted, reply);
  return true;
}

}  // namespace

bool search_slice(const ShardState& state, const SearchRequest& request, const Predicate& read, Walk& walk,
                  Judge& judge, SearchReply& reply) {
  const Store& store = state.store();
  std::optional<Stack> stack;
  if (!judge.attempt(store, [&] { stack.emplace(state, request, read.area(), reply.at); })) return false;
  if (read.is_plain() && stack->flat() && !walk.begun())
    return search_at_once(store, *stack, request, read, judge, reply);

  std::vector<Hit> hits;
  size_t bytes = reply.rows.size();
  bool knows_hidden = false;
  Expander expander;
  const auto scan = [&](const KeyRange& keys, Walk::Offer offer) { stack->scan(keys, offer); };
  const auto visit = [&](const Version& row, size_t level) {
    if (!std::exchange(knows_hidden, true)) stack->find_hidden(walk.keys_at_hand());
    if (stack->hides(row.feature.id(), level)) return true;
    const bool expand = row.dictionary != nullptr && read.filter() != nullptr;
    if (!judge.matches(read, expand ? expander.expand(row.feature, *row.dictionary) : row.feature) ||
        judge.missed())
      return true;
    hits.push_back({row, read.position(row.feature)});
    // It goes one hit beyond what fits, which shows that there is more.
    return reply.count + hits.size() <= request.limit &&
           std::exchange(bytes, bytes + kRowHeaderBytes + row.feature.bytes().size()) < request.max_bytes;
  };
  // Folding moves rows between the layers of a stack.
  const std::optional<Layer> layer = stack->flat() ? std::optional(stack->bottom()) : std::nullopt;
  const bool ended = walk.step(store, judge, {scan, layer, read.cost()}, visit);
  return !add_rows(request, read, hits, /*sorted=*/true, reply) || ended;
}

bool changes_slice(const Store& store, const ChangesRequest& request, CollectionId collection,
                   const Predicate& read, Walk& walk, Judge& judge, FirstMarks& marks) {
  const Timestamp since = request.since, until = request.until, last = std::min(until, marks.bound().at);
  const auto visit = [&](const Version& version) {
    const auto mark_at = [&](Timestamp at) -> std::optional<ChangeMark> {
      const ChangeMark mark{request.net ? until : at, collection, version.feature.id()};
      const bool wanted = since < at && at <= until && request.from <= mark && mark < marks.bound();
      return wanted ? std::optional(mark) : std::nullopt;
    };
    const std::optional<ChangeMark> begun = mark_at(version.begin), ended = mark_at(version.end);
    if ((!begun && !ended) || !judge.matches(read, version.feature)) return true;
    for (const std::optional<ChangeMark>& mark : {begun, ended}) {
      if (mark) marks.add(*mark, version.feature.client_id());
    }
    return true;
  };
  const Lifetimes begun{.begun_after = since, .begun_by = last, .ended_after = request.net ? until : kNever};
  const Lifetimes ended{.begun_by = since, .ended_after = since, .ended_by = last};
  return walk.step(store, judge, live_layer(collection), {begun, ended}, read.cost() + kMarkedRow, visit);
}

}  // namespace varde
