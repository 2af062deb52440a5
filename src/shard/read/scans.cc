#include "shard/read/scans.h"

#include "base/thread_stats.h"
#include "map/feature/compact_rows.h"
#include "shard/read/lowest.h"
#include "shard/read/stack.h"
#include "store/cells/hot_cells.h"

namespace varde {
namespace {

constexpr Duration kMarkedRow = 400ns;

// These two return how many of the hits they have added.
size_t add_plain_rows(std::span<const Version> hits, size_t bytes, SearchReply& reply) {
  const size_t earlier = reply.rows.size();
  reply.rows.resize(bytes);
  char* out = &reply.rows[earlier];
  for (const Version& hit : hits) out = write_row(out, hit.feature, hit.begin);
  return hits.size();
}

// `bytes` does not count dictionary entries, so a page may turn out to be full early.
size_t add_compact_rows(std::span<const Version> hits, size_t bytes, size_t full_at, const Predicate& read,
                        SearchReply& reply) {
  CompactWriter writer(reply.rows, bytes - reply.rows.size());
  const size_t count = writer.add(hits, full_at);
  if (reply.count + count > kRosterFeatures) return count;
  reply.roster.reserve(reply.count + count);
  for (const Version& hit : hits.first(count)) reply.roster.push_back(read.seen(hit.feature, hit.hash));
  return count;
}

// Adds as many of the hits as the request has room for. False if the reply must end there.
bool add_rows(const SearchRequest& request, size_t max_bytes, const Predicate& read,
              std::span<const Version> hits, bool sorted, SearchReply& reply) {
  size_t count = 0, bytes = reply.rows.size();
  for (const size_t most = std::min<size_t>(hits.size(), request.limit - reply.count);
       count < most && bytes < max_bytes; ++count) {
    const size_t size = hits[count].feature.bytes().size();
    if (request.max_row_bytes != 0 && size > request.max_row_bytes) {
      reply.withheld = size;
      break;
    }
    bytes += kRowHeaderBytes + size;
  }
  const std::span page = hits.first(count);
  reply.stubs |= has_stubs(page);
  if (request.compact && reply.stubs) return false;
  const size_t full_at = sorted ? max_bytes : SIZE_MAX;
  count = request.compact ? add_compact_rows(page, bytes, full_at, read, reply)
                          : add_plain_rows(page, bytes, reply);
  if (count < page.size()) reply.withheld = 0;
  if (request.compact && sorted && count > 0) reply.last = read.position(page[count - 1].feature);
  reply.digest += read.digest(page.first(count));
  reply.count += count;
  reply.more = count < hits.size();
  return !reply.more;
}

// What the hits need, if the coordinator has room for that. Otherwise it will have to ask again.
size_t room_for(const SearchRequest& request, std::span<const Version> hits) {
  if (request.compiled.widen == nullptr) return request.max_bytes;
  size_t bytes = 1;
  for (const Version& hit : hits.first(std::min<size_t>(hits.size(), request.limit))) {
    const size_t size = hit.feature.bytes().size();
    if (request.max_row_bytes != 0 && size > request.max_row_bytes) return request.max_bytes;
    bytes += kRowHeaderBytes + size;
  }
  const bool widens =
      request.max_bytes < bytes && bytes <= request.widest() && (*request.compiled.widen)(bytes);
  return widens ? bytes : request.max_bytes;
}

using Visit = FunctionRef<bool(const VersionBatch&)>;

// Nearly every row that it meets is a match, so the page's limit bounds its work, and one pass will do.
// `scan` returns false if it has missed something.
bool search_at_once(FunctionRef<bool(const KeyRange&, size_t batch, Visit)> scan,
                    const SearchRequest& request, const Predicate& read, SearchReply& reply) {
  Lowest lowest(read, {request.key, request.first_id}, reply.end, request.limit, request.widest());
  const auto offer = [&](const VersionBatch& found) {
    charge(kVisit * found.versions.size());
    lowest.offer(found);
    return true;
  };
  if (!scan(lowest.keys(), lowest.batch(), offer)) return false;
  bool sorted = request.ordered || !lowest.fits();
  if (sorted) lowest.sort();
  size_t max_bytes = request.max_bytes;
  if (lowest.offered_bytes() >= max_bytes) {
    max_bytes = room_for(request, lowest.rows());
    if (lowest.offered_bytes() >= max_bytes && !std::exchange(sorted, true)) lowest.sort();
  }
  if (request.compact && !sorted) reply.last = lowest.highest();
  add_rows(request, max_bytes, read, lowest.rows(), sorted, reply);
  return true;
}

}  // namespace

bool suits_cells(const SearchRequest& request, const Predicate& read) {
  return request.compact && request.kind == Layer::Kind::features && !request.overlay && !request.nearest &&
         !request.tally && read.is_plain();
}

void search_cells(const storage::CellSearch& cells, const SearchRequest& request, const Predicate& read,
                  SearchReply& reply) {
  const auto scan = [&](const KeyRange& keys, size_t batch, Visit visit) {
    cells.scan(keys, batch, visit);
    return true;
  };
  search_at_once(scan, request, read, reply);
  ++thread_stats.cell_searches;
}

bool search_slice(const ShardState& state, const SearchRequest& request, const Predicate& read,
                  const Sought& sought, Walk& walk, Evaluator& evaluator, SearchReply& reply) {
  const Store& store = state.store();
  std::optional<Stack> stack;
  if (!evaluator.attempt(store, [&] { stack.emplace(state, request, read.area(), reply.at, sought); }))
    return false;
  if (read.is_plain() && !walk.begun()) {
    if (stack->flat() && suits_cells(request, read)) {
      const storage::CellSearch cells =
          store.cells().search(store, request.query.collection, read.area(), reply.at, reply.end);
      if (cells.is_whole()) {
        search_cells(cells, request, read, reply);
        return true;
      }
    }
    const auto scan_runs = [&](const KeyRange& keys, size_t batch, Visit visit) {
      bool is_whole = false;
      const size_t most_hidden = 2 * batch + Meter(evaluator.env()).affords(kLookUp);
      return evaluator.attempt(store, [&] {
        is_whole = stack->scan_in_batches(keys, batch, most_hidden, visit);
      }) && is_whole;
    };
    if (search_at_once(scan_runs, request, read, reply)) return true;
    if (evaluator.missed()) return false;
  }

  // Leaves that are cached for a search of everything had better stay as small as they are stored.
  const bool takes_coded = stack->form() == Form::coded, sifts = Stride::sifts(read);
  if (sifts && read.area().contains(stack->bounds().value_or(kEverywhere))) stack->take_coded();
  std::vector<Version> hits;
  std::deque<Bytes> expanded;
  size_t bytes = reply.rows.size();
  bool knows_hidden = false;
  Expander expander;
  const auto scan = [&](const KeyRange& keys, Walk::Offer offer) {
    stack->scan(sifts ? bounds_of(keys).clipped(read.area()) : read.area(), keys, offer, nullptr);
  };
  const auto visit = [&](Version row, size_t level) {
    if (level != Walk::kShows && !std::exchange(knows_hidden, true)) stack->find_hidden(walk.keys_at_hand());
    if (stack->hides(row.feature.id(), level)) return true;
    const bool expand = row.dictionary != nullptr && read.filter() != nullptr;
    const Feature plain = expand ? expander.expand(row.feature, *row.dictionary) : row.feature;
    if (!evaluator.matches(read, plain) || evaluator.missed()) return true;
    if (expand && !takes_coded)
      row = {Feature(expanded.emplace_back(plain.bytes())), row.begin, row.end, row.hash};
    hits.push_back(row);
    // It goes one hit beyond what fits, which shows that there is more.
    return reply.count + hits.size() <= request.limit &&
           std::exchange(bytes, bytes + kRowHeaderBytes + row.feature.bytes().size()) < request.max_bytes;
  };
  // Folding moves rows between the layers of a stack.
  const auto find = [&](FeatureId id) { return stack->find(id); };
  const bool ended =
      walk.step(store, evaluator, {scan, std::nullopt, read.cost(), sifts ? &read : nullptr, find}, visit);
  return !add_rows(request, request.max_bytes, read, hits, /*sorted=*/true, reply) || ended;
}

bool changes_slice(const Store& store, const ChangesRequest& request, CollectionId collection,
                   const Predicate& read, Walk& walk, Evaluator& evaluator, FirstMarks& marks) {
  const Timestamp since = request.since, until = request.until, last = std::min(until, marks.bound().at);
  const auto visit = [&](const Version& version) {
    const auto mark_at = [&](Timestamp at) -> std::optional<ChangeMark> {
      const ChangeMark mark{request.net ? until : at, collection, version.feature.id()};
      const bool wanted = since < at && at <= until && request.from <= mark && mark < marks.bound();
      return wanted ? std::optional(mark) : std::nullopt;
    };
    const std::optional<ChangeMark> begun = mark_at(version.begin), ended = mark_at(version.end);
    if ((!begun && !ended) || !evaluator.matches(read, version.feature)) return true;
    for (const std::optional<ChangeMark>& mark : {begun, ended}) {
      if (mark) marks.add(*mark, version.feature.client_id());
    }
    return true;
  };
  const Lifetimes begun{.begun_after = since, .begun_by = last, .ended_after = request.net ? until : kNever};
  const Lifetimes ended{.begun_by = since, .ended_after = since, .ended_by = last};
  return walk.step(store, evaluator, live_layer(collection), {begun, ended}, read.cost() + kMarkedRow, visit);
}

}  // namespace varde
