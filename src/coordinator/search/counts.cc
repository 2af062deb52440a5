#include "coordinator/search/counts.h"

#include "coordinator/search/canvass.h"
#include "coordinator/search/cells.h"
#include "coordinator/search/receipts.h"
#include "coordinator/search/sought.h"

namespace varde {
namespace {

constexpr size_t kMostAtOnce = 64;  // Shards.

class Counter {
 public:
  Counter(Reader& reader, const Predicate& read, View view)
      : context_(reader.context()), reader_(reader), read_(read), view_(view), answer_{.at = view.time.at} {}

  Task<Result<Answer>> run() {
    const Question question{.at = view_.time.at,
                            .collections = {read_.query().collection},
                            .area = read_.area(),
                            .overlay = view_.overlay,
                            .sought = sought_by(context_, read_)};
    keys_ = (co_await canvass(context_, question)).rest;
    const size_t width = widest_wave(read_.query(), kMostAtOnce);
    std::vector<Task<Status>> workers;
    size_t cells = 0;
    for_each_cell(context_.router, read_.area(), {}, [&](Key /*key*/, KeyRange /*cell*/) {
      workers.push_back(work());
      return ++cells < width;
    });
    has_queue_ = cells == width;
    for (const Status& ended : co_await all(context_.env, std::move(workers))) CO_TRY(ended);
    CO_TRY(co_await reader_.in_batches(unsure_.size(), [&](size_t first, size_t count) {
      return add_whole(std::span(unsure_).subspan(first, count));
    }));
    co_return std::move(answer_);
  }

 private:
  // Takes the next cell until none is left. Each key is in one request's range, whatever the shards are by
  // then.
  Task<Status> work() {
    while (const std::optional<Key> first =
               failed_ ? std::nullopt : next_key_in(read_.area(), keys_, next_)) {
      next_ = context_.router.cell_of(*first).end;
      if (const Status counted = co_await add({*first, next_}); !counted) {
        failed_ = true;
        co_return counted;
      }
    }
    co_return Done{};
  }

  Task<Status> add(KeyRange keys) {
    FeatureId first_id;
    for (std::optional<Key> key = keys.begin; key && *key < keys.end;) {
      SearchRequest request{.key = *key,
                            .first_id = first_id,
                            .end = keys.end,
                            .query = read_.query(),
                            .time = view_.time,
                            .overlay = view_.overlay,
                            .limit = kRowsToFetchAhead,
                            .ordered = true,
                            .compact = true,
                            .tally = true};
      SearchReply reply =
          CO_TRY(harmless(co_await context_.router.call(std::move(request), reader_.deadline())));
      answer_.count += reply.count;
      answer_.digest += reply.digest;
      if (answer_.count <= kRosterFeatures)
        std::ranges::move(reply.roster, std::back_inserter(answer_.roster));
      for (const Position& stub : reply.unsure) unsure_.push_back({read_.query().collection, stub.id});
      // The shard has much to test or to read from its disk, or others wait their turn. One that was only
      // late, as after an election, earns no time.
      if (reply.more || reply.end < std::min(keys.end, context_.router.cell_of(*key).end) || has_queue_)
        reader_.allow_more_time();
      first_id = reply.more ? reply.last.id : FeatureId();
      key = reply.more ? reply.last.key : next_key_in(read_.area(), reply.end);
      if (!key) break;
      CO_TRY(co_await reader_.pause());
    }
    co_return Done{};
  }

  Task<Result<bool>> add_whole(std::span<const FeatureKey> keys) {
    const Reader::Lookups lookups = CO_TRY(co_await reader_.look_up(keys, view_));
    Evaluator evaluator(context_.env);
    for (const Lookup& lookup : lookups.found) {
      if (!lookup.visible())
        co_return Error{Errc::history_gone, "a large feature's history is no longer kept"};
      const Feature feature = lookup.visible()->feature();
      bool matches = false;
      CO_TRY(co_await reader_.settle(evaluator, [&] { matches = evaluator.matches(read_, feature); }));
      if (!matches) continue;
      if (++answer_.count <= kRosterFeatures) answer_.roster.push_back(read_.seen(feature));
      answer_.digest += read_.fingerprint(feature);
    }
    co_return true;
  }

  static constexpr uint32_t kRowsToFetchAhead = 4096;  // From the disk.

  const Context& context_;
  Reader& reader_;
  const Predicate& read_;
  View view_;
  Answer answer_;
  std::vector<KeyRange> keys_;  // Of the shards that may have any.
  Key next_ = 0;
  bool has_queue_ = false, failed_ = false;
  std::vector<FeatureKey> unsure_;
};

}  // namespace

Task<Result<Answer>> count_matches(Reader& reader, const Predicate& read, View view) {
  reader.context().clock.observe(view.time.at);
  view.from = ReadFrom::leader;
  view.time = ReadTime::exactly(CO_TRY(co_await reader.common_time(read.area(), view)));
  Counter counter(reader, read, view);
  co_return co_await reader.while_wanted(counter.run());
}

Task<Result<std::optional<std::vector<Conflict>>>> changes_to_count(Reader& reader, const Predicate& read,
                                                                    Timestamp since, Timestamp until) {
  constexpr uint32_t kMostChanges = 50'000;
  const ChangesRequest request{
      .queries = {read.query()}, .since = since, .until = until, .net = true, .limit = kMostChanges};
  auto replies = co_await sweep_changes(reader.context(), {read.area()}, request, reader.deadline());
  if (replies.is(Errc::history_gone)) co_return std::nullopt;
  std::set<FeatureKey> changed;
  for (const ChangesRequest::Reply& reply : CO_TRY(std::move(replies))) {
    for (const auto& [mark, client_id] : reply.marks) changed.insert({mark.collection, mark.id});
    if (changed.size() >= kMostChanges) co_return std::nullopt;
    if (!reply.marks.empty()) CO_TRY(co_await reader.pause());
  }

  const std::vector keys(changed.begin(), changed.end());
  std::vector<Conflict> conflicts;
  Evaluator evaluator(reader.env());
  const auto compare = [&](size_t first, size_t count) -> Task<Result<bool>> {
    const auto batch = std::span(keys).subspan(first, count);
    const Reader::Lookups before = CO_TRY(co_await reader.look_up(batch, {ReadTime::exactly(since)}));
    const Reader::Lookups after = CO_TRY(co_await reader.look_up(batch, {ReadTime::exactly(until)}));
    const auto image_in = [](const Lookup& lookup) {
      return lookup.base ? std::optional(lookup.base->feature()) : std::nullopt;
    };
    for (size_t i = 0; i < count; ++i) {
      CO_TRY(before.found[i].check_known());
      CO_TRY(after.found[i].check_known());
      const std::optional<Feature> was = image_in(before.found[i]), is = image_in(after.found[i]);
      bool affected = false;
      CO_TRY(co_await reader.settle(evaluator, [&] { affected = evaluator.affects(read, was, is); }));
      if (!affected) continue;
      conflicts.push_back({batch[i].collection, batch[i].id, Bytes((is ? *is : *was).client_id()),
                           change_between(before.found[i], after.found[i])});
    }
    co_return true;
  };
  const Status compared = co_await reader.in_batches(keys.size(), compare);
  if (compared.is(Errc::history_gone)) co_return std::nullopt;
  CO_TRY(compared);
  co_return std::move(conflicts);
}

}  // namespace varde
