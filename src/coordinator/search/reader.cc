#include "coordinator/search/reader.h"

#include <boost/container/small_vector.hpp>
#include <numeric>

#include "coordinator/search/cells.h"
#include "coordinator/search/itinerary.h"
#include "coordinator/search/sought.h"
#include "shard/protocol/overlay.h"

namespace varde {
namespace {

constexpr size_t kSearchBytes = 1 << 20, kWaveBytes = 4 << 20;  // From one shard at a time, and from a wave.
constexpr size_t kFirstWave = 3, kWidestWave = 64;              // Shards asked at once.
constexpr uint32_t kSearchRows = 1024;  // From one shard at a time, so that a large page comes in slices.
constexpr size_t kFetchRows = 768;      // In one request.

constexpr size_t kBatch = 256;
constexpr size_t kBatchBytes = 1 << 20;  // Of features that are fetched together, but need not be.

// Nearly every wave is of one shard.
template <class T>
using Wave = boost::container::small_vector<T, 1>;

template <class T>
Task<> await_all(Env& env, Wave<Task<T>>& calls, Wave<T>& replies) {
  auto each =
      co_await all(env, std::vector(std::move_iterator(calls.begin()), std::move_iterator(calls.end())));
  std::ranges::move(each, std::back_inserter(replies));
}

bool is_bulky(const Answer& answer) {
  return answer.count >= kSearchRows || answer.rows.size() >= kSearchBytes / 2;
}

// A fresh search of a few shards need not ask them for the time first. This host's clock nearly always does.
bool may_guess_the_time(const Context& context, const GridBox& area, const View& view, size_t most_shards) {
  if (view.time.mode != ReadTime::Mode::fresh || view.overlay || view.from == ReadFrom::here ||
      !context.catalog.has_answered())
    return false;
  size_t shards = 0;
  for_each_cell(context.router, area, {},
                [&](Key /*key*/, KeyRange /*cell*/) { return ++shards <= most_shards; });
  return shards <= most_shards;
}

Position after_last(const Predicate& read, BytesView rows) {
  Position last;
  for_each_row(
      rows, [&](Feature feature, Timestamp /*version*/) { last = std::max(last, read.position(feature)); });
  return after(last);
}

// A large page grows once, to what it will probably need. The answer's count includes the first of `rest`.
void make_room_for(std::span<const Result<SearchReply>> rest, Key end, Answer& answer, uint32_t limit) {
  constexpr size_t kQuickToMove = 1 << 20, kLargestGuess = 40 << 20;
  const size_t bytes = answer.rows.size() + rest.front()->rows.size();
  if (bytes <= answer.rows.capacity() || answer.count == 0) return;
  if (std::ranges::all_of(rest, [](const auto& reply) { return reply && !reply->more; }) &&
      rest.back()->end >= end) {
    size_t all = answer.rows.size();
    for (const Result<SearchReply>& reply : rest) all += reply->rows.size();
    answer.rows.reserve(all);
  } else if (bytes > kQuickToMove) {
    answer.rows.reserve(std::min(bytes / answer.count * limit / 8 * 9, kLargestGuess));
  }
}

}  // namespace

Status Lookup::check_known() const {
  if (!unknown || edit) return Done{};
  return Error{Errc::history_gone, "that feature's history is outside the area that is pinned"};
}

Task<Result<Answer>> Reader::page(const Predicate& read, View view, Position from, uint32_t limit,
                                  PageRoom& room, Layer::Kind kind) {
  if (read.query().id) return page_by_id(read, view);
  // A compact page that meets a stub is read again, and this one may have gone through the whole map by then.
  if (read.filter() != nullptr && read.area() == kEverywhere) view.compact = false;
  Task<Result<Answer>> gathered = gather(read, view, from, limit, room, kind, Stubs::replaced);
  return read.is_plain() ? std::move(gathered) : while_wanted(std::move(gathered));
}

// Makes a page of whole features, given its first part with stubs.
Task<Result<Answer>> Reader::replace_stubs(const Predicate& read, View view, Position from, uint32_t limit,
                                           PageRoom& room, Layer::Kind kind, Answer part) {
  if (std::exchange(view.compact, false)) co_return co_await page(read, view, from, limit, room, kind);

  Answer answer{.at = part.at};
  view.time = ReadTime::exactly(part.at);
  for (uint32_t examined = 0;;) {
    const Instant began = context_.env.now();
    examined += part.count;
    CO_TRY(co_await append_whole(read, view, part, limit, room, answer));
    if (!answer.next || answer.count == limit || room.is_full(answer.rows.size()) || is_short_of_time(began))
      co_return answer;
    CO_TRY(co_await pause());
    // Where most stubs turn out not to match, a small page must not go through them a few at a time.
    const uint32_t wanted = std::max(limit - answer.count, std::min(examined - answer.count, kSearchRows));
    part = CO_TRY(co_await while_wanted(gather(read, view, *answer.next, wanted, room, kind, Stubs::kept)));
  }
}

// Appends the rows that match, with each stub's feature in its place, until the page is full.
Task<Status> Reader::append_whole(const Predicate& read, View view, const Answer& part, uint32_t limit,
                                  PageRoom& room, Answer& answer) {
  std::vector<FoundRow> rows;
  const Bytes ordered = read.in_order(part.rows);
  for_each_row(ordered, [&](Feature feature, Timestamp version) { rows.emplace_back(feature, version); });
  answer.next = part.next;
  Evaluator evaluator(context_.env);
  for (std::span<const FoundRow> rest = rows; !rest.empty();) {
    if (answer.count == limit || room.is_full(answer.rows.size())) {
      answer.next = after_last(read, answer.rows);
      break;
    }
    auto [feature, version] = rest.front();
    const Bytes* whole = feature.is_stub() ? context_.whole_features.find(feature, version) : nullptr;
    if (feature.is_stub() && whole == nullptr) {
      CO_TRY(co_await fetch_whole(read.query().collection, view, rest));
      continue;
    }
    if (whole != nullptr) feature = Feature(*whole);
    const bool matches = whole == nullptr || evaluator.matches(read, feature);
    if (evaluator.missed()) {
      CO_TRY(co_await evaluator.wait());
      CO_TRY(check_wanted());
      continue;
    }
    rest = rest.subspan(1);
    if (!matches) continue;
    append_row(answer.rows, feature, version);
    ++answer.count;
    answer.digest += read.fingerprint(feature);
  }
  co_return Done{};
}

// Brings the first row's feature into this host's cache, and those of some stubs after it. A stub does not
// tell its feature's size, so each batch goes by the one before.
Task<Status> Reader::fetch_whole(CollectionId collection, View view, std::span<const FoundRow> rows) {
  std::vector<FoundRow> stubs;
  std::vector<FeatureKey> keys;
  for (const auto& [feature, version] : rows) {
    if (!feature.is_stub() || context_.whole_features.find(feature, version) != nullptr) continue;
    stubs.emplace_back(feature, version);
    keys.push_back({collection, feature.id()});
    if (keys.size() == whole_batch_) break;
  }
  in_batch_ = keys.size() > 1;
  Result<Lookups> at_home = co_await look_up(keys, view);
  in_batch_ = false;
  if (at_home.is(Errc::too_large) && keys.size() > 1) {
    whole_batch_ = 1;
    co_return co_await fetch_whole(collection, view, rows);
  }
  const Lookups lookups = CO_TRY(std::move(at_home));
  if (!lookups.found.front().visible())
    co_return Error{Errc::history_gone, "a large feature's history is no longer kept"};
  size_t bytes = 0;
  for (size_t i = stubs.size(); i-- > 0;) {  // What is needed first is evicted last.
    if (const std::optional<Row>& whole = lookups.found[i].visible())
      bytes += context_.whole_features.keep(stubs[i].first, stubs[i].second, whole->bytes).size();
  }
  whole_batch_ = std::clamp<size_t>(kBatchBytes * keys.size() / bytes, 1, std::min(4 * whole_batch_, kBatch));
  co_return Done{};
}

Task<Result<Timestamp>> Reader::common_time(GridBox area, View view) {
  if (view.time.mode == ReadTime::Mode::exact) co_return view.time.at;
  context_.clock.observe(view.time.at);
  // A host that has just started knows only the wall clock, which cluster time may be far ahead of.
  if (view.time.mode == ReadTime::Mode::fresh || !context_.catalog.has_answered())
    co_return co_await fresh_time({area});
  co_return co_await context_.replica_reads.common_time(area, view.time.at, view.from);
}

Task<Result<Answer>> Reader::gather(const Predicate& read, View view, Position from, uint32_t limit,
                                    PageRoom& room, Layer::Kind kind, Stubs stubs) {
  const GridBox area = kind == Layer::Kind::features ? read.area() : kOffMapBox;
  const Key end = std::min(last_key(area), read.query().before.value_or(Position{kEndKey}).key) + 1;

  // One shard can choose the time by itself. That saves a round, unless the map turns out to be wrong.
  bool one_shard = context_.router.cell_of(first_key(area)).end >= end;
  Answer answer{.at = view.time.at, .compact = view.compact};
  const View first_view = view;
  const Position first = from;
  Position last;
  size_t wave = kFirstWave;
  const size_t widest = widest_wave(read.query(), kWidestWave);
  Sought sought = sought_by(context_, read);
  if (!sought.empty()) view.from = ReadFrom::leader;  // Only it has the index.
  Itinerary itinerary(context_, read.query().collection, area, std::move(sought));
  bool may_guess =
      !one_shard && from == Position{} && may_guess_the_time(context_, area, view, std::min(wave, widest));
  const auto try_to_hold = [&](size_t bytes) { return room.try_to_hold(bytes); };
  const SearchRequest::Compiled::Widen widen = try_to_hold;
  for (Key next = from.key; next < end;) {
    if (std::exchange(may_guess, false)) {
      view.time = {ReadTime::Mode::exact, std::max(view.time.at, context_.clock.now()), /*is_a_guess=*/true};
      view.from = ReadFrom::leader;
    } else if (!one_shard && view.time.mode != ReadTime::Mode::exact) {
      view.time = ReadTime::exactly(CO_TRY(co_await common_time(area, view)));
    }
    const Instant began = context_.env.now();
    if (kind == Layer::Kind::features && !one_shard && !view.time.is_a_guess &&
        itinerary.should_look_ahead(next)) {
      co_await itinerary.look_ahead(next, view.time.at, view.overlay);
      answer.at = view.time.at;
    }
    const size_t left = room.is_full(answer.rows.size()) ? 0 : room.left(answer.rows.size());
    const auto bytes = static_cast<uint32_t>(std::min({left, kSearchBytes, kWaveBytes / wave}));
    const auto row_bytes =
        static_cast<uint32_t>(room.largest_row() == 0 ? 0 : std::max<size_t>(room.largest_row(), bytes));
    Wave<KeyRange> asked;
    Wave<Task<Result<SearchReply>>> calls;
    itinerary.for_each_cell({next, end}, [&](Key key, KeyRange cell) {
      asked.push_back({key, std::min(cell.end, end)});
      calls.push_back(context_.replica_reads.search(
          SearchRequest{key,
                        key == from.key ? from.id : FeatureId{},
                        asked.back().end,
                        kind,
                        read.query(),
                        view.time,
                        view.overlay,
                        std::min(limit - answer.count, kSearchRows),
                        bytes,
                        is_bulky(answer) || (!read.is_plain() && calls.size() >= kFirstWave),
                        view.ordered,
                        row_bytes,
                        /*witness=*/{},
                        /*replica=*/0,
                        view.compact,
                        /*nearest=*/{},
                        /*tally=*/false,
                        {&read, answer.count == 0 && calls.empty() ? &widen : nullptr}},
          view.from, read.is_plain() && !is_bulky(answer), deadline_));
      return calls.size() < std::min(wave, widest);
    });
    if (calls.empty()) break;
    Wave<Result<SearchReply>> replies;
    if (calls.size() == 1) {
      replies.push_back(co_await calls.front());
    } else {
      co_await await_all(context_.env, calls, replies);
    }

    // Later pages have the same time, so every shard must agree to it.
    if (std::exchange(view.time.is_a_guess, false)) {
      bool agreed = true;
      for (size_t i = 0; i < replies.size(); ++i) {
        if (!replies[i] && !replies[i].is(Errc::stale) && !replies[i].is(Errc::history_gone))
          co_return harmless(replies[i].error());
        agreed &= replies[i] && replies[i]->end == asked[i].end;
      }
      if (!agreed || context_.clock.last_leap().to > view.time.at) {
        view = first_view;
        continue;
      }
    }
    wave = std::min(2 * wave, kWidestWave);
    for (size_t i = 0; i < replies.size(); ++i) {
      if (!replies[i]) co_return harmless(replies[i].error());
      SearchReply& reply = *replies[i];
      if (view.time.mode != ReadTime::Mode::exact && reply.end < end) {
        one_shard = false;
        break;
      }
      // A later shard of the wave was given too much room. Ask it again.
      if (i > 0 && (answer.count + reply.count > limit ||
                    (reply.count > 0 && room.is_full(answer.rows.size() + reply.rows.size())))) {
        wave = 1;
        break;
      }
      itinerary.note(reply);
      answer.at = reply.at;
      answer.count += reply.count;
      answer.digest += reply.digest;
      answer.stubs |= reply.stubs;
      if (answer.stubs && answer.compact) {
        next = end;
        break;
      }
      last = std::max(last, reply.last);
      if (answer.roster.empty()) std::swap(answer.roster, reply.roster);
      std::ranges::move(reply.roster, std::back_inserter(answer.roster));
      const size_t last_part = reply.count > 0 ? answer.rows.size() : 0;
      if (answer.rows.empty()) {
        answer.rows = std::move(reply.rows);
      } else {
        make_room_for({&replies[i], replies.size() - i}, end, answer, limit);
        answer.rows += reply.rows;
      }
      if (reply.more) {
        if (answer.count > 0)
          from = answer.compact ? after(last) : after_last(read, BytesView(answer.rows).substr(last_part));
        bool ends = answer.count == limit || room.is_full(answer.rows.size());
        if (!ends && reply.withheld != 0) {
          const size_t withheld = reply.withheld;
          replies.clear();
          ends = !CO_TRY(co_await room.admit_row(answer.rows.size(), withheld, deadline_));
        }
        if (ends) answer.next = from;
        view.time = ReadTime::exactly(answer.at);
        next = ends ? end : from.key;
        wave = 1;
        break;
      }
      next = reply.end;
      if (next < asked[i].end) break;
    }
    if (from.key < next && next < end && is_short_of_time(began)) {
      // Past the last cell of the area, nothing is left for another page.
      if (const std::optional<Key> rest = next_key_in(area, next); rest && *rest < end) answer.next = {*rest};
      break;
    }
    if (next < end && (wave > 2 * kFirstWave || is_bulky(answer))) CO_TRY(co_await pause());
  }
  if (!answer.stubs || stubs == Stubs::kept) co_return answer;
  co_return co_await replace_stubs(read, first_view, first, limit, room, kind, std::move(answer));
}

Task<Result<Answer>> Reader::page_by_id(const Predicate& read, View view) {
  const FeatureKey key{read.query().collection, *read.query().id};
  const Lookups lookups = CO_TRY(co_await look_up({&key, 1}, view));
  CO_TRY(lookups.found.front().check_known());
  // Only a merge can bring a torn version home, and merges wait for the mending.
  const PastRead past{kLiveMap, key.collection, view.overlay ? view.overlay->base : lookups.at};
  if (view.time.mode == ReadTime::Mode::exact && !lookups.found.front().edit)
    CO_TRY(check_untorn(context_.catalog.view().history.tears, past, key.id.home));
  Answer answer{.at = lookups.at};
  if (const std::optional<Row>& row = lookups.found.front().visible()) {
    append_row(answer.rows, row->feature(), row->version);
    answer.count = 1;
    answer.digest = read.fingerprint(row->feature());
  }
  co_return answer;
}

Task<Result<Timestamp>> Reader::for_each(const Predicate& read, View view,
                                         FunctionRef<void(Feature, Timestamp)> visit, Layer::Kind kind) {
  for (Position from;;) {
    PageRoom room;
    const Answer answer = CO_TRY(co_await page(read, view, from, 10'000, room, kind));
    for_each_row(answer.rows, visit);
    if (!answer.next) co_return answer.at;
    from = *answer.next;
    view.time = ReadTime::exactly(answer.at);
    CO_TRY(co_await pause());
  }
}

Reader Reader::for_mending() const {
  Reader reader = *this;
  reader.for_mending_ = true;
  return reader;
}

Task<Result<FetchRequest::Reply>> Reader::fetch(std::vector<FetchRequest::Wanted> wanted, ReadTime time) {
  FetchRequest::Reply result{std::vector<FetchRequest::Found>(wanted.size()), time.at};
  const auto home_of = [&](size_t index) { return wanted[index].row.id.home; };
  std::vector<size_t> missing(wanted.size());
  std::iota(missing.begin(), missing.end(), 0);
  std::ranges::sort(missing, {}, [&](size_t index) { return std::pair(home_of(index), index); });

  constexpr uint32_t kUnannouncedBytes = 256 << 10;
  uint32_t largest = make_room_ ? kUnannouncedBytes : 0;
  for (size_t bytes = 0; !missing.empty();) {
    Wave<std::span<const size_t>> batches;
    Wave<Task<Result<FetchRequest::Reply>>> calls;
    for (std::span<const size_t> rest = missing; !rest.empty(); rest = rest.subspan(batches.back().size())) {
      FetchRequest request{
          .key = home_of(rest.front()), .time = time, .for_mending = for_mending_, .max_row_bytes = largest};
      const KeyRange cell = context_.router.cell_of(request.key);
      for (const size_t index : rest) {
        if (!cell.contains(home_of(index)) || request.wanted.size() == kFetchRows) break;
        request.wanted.push_back(wanted[index]);
      }
      batches.push_back(rest.first(request.wanted.size()));
      calls.push_back(context_.router.call(std::move(request), deadline_));
    }
    Wave<Result<FetchRequest::Reply>> replies;
    if (calls.size() == 1) {
      replies.push_back(co_await calls.front());
    } else {
      co_await await_all(context_.env, calls, replies);
    }
    std::vector<size_t> still_missing;
    size_t withheld = 0;
    for (size_t i = 0; i < replies.size(); ++i) {
      FetchRequest::Reply reply = CO_TRY(harmless(std::move(replies[i])));
      result.at = std::max(result.at, reply.at);
      withheld += reply.withheld;
      largest = std::max(largest, reply.withheld);
      for (size_t j = 0; j < batches[i].size(); ++j) {
        if (j < reply.found.size()) {
          FetchRequest::Found& found = result.found[batches[i][j]] = std::move(reply.found[j]);
          // A leader that has yet to be upgraded may send one.
          if (found.row && found.row->feature().is_stub()) found = {.unknown = true};
          if (found.row) bytes += found.row->bytes.size();
        } else {
          still_missing.push_back(batches[i][j]);
        }
      }
    }
    fetched_bytes_ = std::max(fetched_bytes_, bytes);
    if (bytes > (in_batch_ && !still_missing.empty() ? kBatchBytes : kMostFetchedBytes))
      co_return names_too_much();
    missing = std::move(still_missing);
    if (!missing.empty() && make_room_) CO_TRY(co_await (*make_room_)(bytes + withheld));
    if (!missing.empty()) CO_TRY(co_await pause());
  }
  co_return result;
}

Task<Result<Reader::Lookups>> Reader::look_up(std::span<const FeatureKey> features, View view) {
  std::vector<FetchRequest::Wanted> wanted;
  for (const auto& [collection, id] : features) {
    wanted.push_back({{live_layer(collection), id}});
    if (!view.overlay) continue;
    wanted.back().at = view.overlay->base;
    wanted.push_back({{edit_layer(view.overlay->space, collection), id}});
    wanted.push_back({{image_layer(view.overlay->space, collection), id}});
  }
  FetchRequest::Reply reply = CO_TRY(co_await fetch(std::move(wanted), view.time));
  Lookups lookups{std::vector<Lookup>(features.size()), reply.at};
  auto found = reply.found.begin();
  for (Lookup& lookup : lookups.found) {
    lookup.unknown = found->unknown;
    lookup.base = std::move(found++->row);
    if (!view.overlay) continue;
    lookup.edit = std::move(found++->row);
    lookup.image = std::move(found++->row);
  }
  co_return lookups;
}

Status Reader::check_wanted(Duration grace) const {
  if (session_ != nullptr && session_->gone && session_->gone())
    return Error{Errc::unavailable, "the client has closed its connection"};
  if (context_.env.now() < deadline_ + grace) return Done{};
  return Error{Errc::unavailable, "the request has more to read than it has time for"};
}

void Reader::put_off(Duration more) {
  deadline_ += more;
  if (session_ != nullptr) session_->allow(more);
}

void Reader::note_progress() {
  if (!leeway_) return;
  leeway_->note_progress();
  page_ends_ = deadline_ = std::max(deadline_, leeway_->deadline());
}

void Reader::allow_time_for(const Predicate& read) {
  if (read.query().id) return;
  put_off(time_for_shards(context_, read.area(), kWidestWave / widest_wave(read.query(), kWidestWave)));
}

void Reader::allow_time_for(std::span<const GridBox> areas) {
  put_off(time_for_shards(context_, areas));
  page_ends_ = deadline_;
}

Soon<Result<Predicate>> Reader::compile(const Query& query) {
  Soon<Result<Predicate>> compiled = context_.compiler.compile(query);
  if (!compiled.await_ready()) compiled = while_wanted(std::move(compiled).as_task());
  return compiled;
}

Task<Result<std::shared_ptr<const QuerySet>>> Reader::index(std::vector<Query> queries) {
  Duration cost{};
  for (const Query& query : queries) cost += Predicate::cost_to_compile(query);
  const Deferred<QuerySet> set(env(), cost,
                               [all = std::move(queries)]() mutable { return QuerySet(std::move(all)); });
  while (!set.get()) {
    CO_TRY(check_wanted());
    co_await set.wait();
  }
  co_return set.get();
}

Task<Status> Reader::settle(Evaluator& evaluator, FunctionRef<void()> step) {
  if (!evaluator.meter().spent()) {
    step();
    if (!evaluator.missed()) co_return Done{};
  }
  do {
    CO_TRY(check_wanted());
    CO_TRY(co_await evaluator.wait());
    step();
  } while (evaluator.missed());
  co_return Done{};
}

bool Reader::is_short_of_time(Instant began) const {
  constexpr Duration kForTheRest = kRequestTime / 4;
  const Instant now = context_.env.now();
  return now + 2 * (now - began) + kForTheRest > page_ends_;
}

Task<Status> Reader::pause() {
  co_await give_way(context_.env);
  co_return check_wanted();
}

Task<Status> Reader::in_batches(size_t items, FunctionRef<Task<Result<bool>>(size_t, size_t)> take) {
  for (size_t first = 0, batch = kBatch; first < items;) {
    const size_t count = std::min(batch, items - first);
    in_batch_ = count > 1;
    fetched_bytes_ = 1;
    const Result<bool> going = co_await take(first, count);
    in_batch_ = false;
    if (going.is(Errc::too_large) && count > 1) {
      batch = (count + 7) / 8;
      continue;
    }
    first = CO_TRY(going) ? first + count : items;
    batch = std::clamp<size_t>(kBatchBytes * count / fetched_bytes_, 1, std::min(2 * batch, kBatch));
    if (first == items) break;
    note_progress();
    CO_TRY(co_await pause());
  }
  co_return Done{};
}

}  // namespace varde
