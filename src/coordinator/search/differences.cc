#include "coordinator/search/differences.h"

#include "coordinator/search/canvass.h"
#include "coordinator/search/cells.h"
#include "coordinator/search/searches.h"
#include "shard/protocol/sums.h"

namespace varde {
namespace {

class Comparer {
 public:
  Comparer(Reader& reader, const Predicate& read, const Comparison& comparison)
      : context_(reader.context()), reader_(reader), read_(read), comparison_(comparison) {}

  Task<Result<Difference>> run(ReadTime time) {
    Difference found{.at = time.at, .sketch = Sketch::of_width(comparison_.width)};
    std::vector<FeatureKey> unsure, large;
    for (const SumsRequest::Reply& reply : CO_TRY(co_await ask_shards(time))) {
      if (reply.too_much || found.news.size() + reply.news.size() > comparison_.max_bytes)
        co_return Difference{.at = time.at, .too_much = true};
      found.sketch.add(reply.sketch);
      found.news += reply.news;
      for (const FeatureId id : reply.unsure) unsure.push_back({read_.query().collection, id});
      for (const FeatureId id : reply.large) large.push_back({read_.query().collection, id});
    }
    CO_TRY(co_await add_whole(unsure, /*are_summed=*/false, found));
    CO_TRY(co_await add_whole(large, /*are_summed=*/true, found));
    co_return found;
  }

 private:
  Task<Result<std::vector<SumsRequest::Reply>>> ask_shards(ReadTime time) {
    Canvassed asked = nobody_canvassed();
    if (!time.is_a_guess) {
      asked = co_await canvass(
          context_, {.at = time.at, .collections = {read_.query().collection}, .area = read_.area()});
    }
    // All replies are in memory at once.
    size_t shards = 0;
    for (const KeyRange& keys : asked.rest)
      for_each_cell(context_.router, read_.area(), keys,
                    [&](Key /*key*/, KeyRange /*cell*/) { return ++shards; });
    const size_t share = 2 * comparison_.max_bytes / std::max<size_t>(shards, 2);
    const SumsRequest request{.query = read_.query(),
                              .time = time,
                              .since = comparison_.since,
                              .width = comparison_.width,
                              .max_bytes = static_cast<uint32_t>(share)};
    co_return co_await sweep(context_, {read_.area()}, request, reader_.deadline(), asked.rest);
  }

  // Only its home has the whole of a large feature.
  Task<Status> add_whole(std::span<const FeatureKey> features, bool are_summed, Difference& found) {
    const auto add = [&](size_t first, size_t count) -> Task<Result<bool>> {
      const Reader::Lookups lookups =
          CO_TRY(co_await reader_.look_up(features.subspan(first, count), {ReadTime::exactly(found.at)}));
      Evaluator evaluator(context_.env);
      for (const Lookup& lookup : lookups.found) {
        if (!lookup.base) co_return Error{Errc::history_gone, "a large feature's history is no longer kept"};
        const Feature feature = lookup.base->feature();
        if (!are_summed) {
          bool matches = false;
          CO_TRY(co_await reader_.settle(evaluator, [&] { matches = evaluator.matches(read_, feature); }));
          if (!matches) continue;
          found.sketch.add(mark_of(feature, lookup.base->version));
        }
        if (lookup.base->version <= comparison_.since) continue;
        found.too_much = found.news.size() + feature.bytes().size() > comparison_.max_bytes;
        if (found.too_much) co_return false;
        append_row(found.news, feature, lookup.base->version);
      }
      co_return true;
    };
    co_return co_await reader_.in_batches(found.too_much ? 0 : features.size(), add);
  }

  const Context& context_;
  Reader& reader_;
  const Predicate& read_;
  const Comparison& comparison_;
};

}  // namespace

Task<Result<Difference>> find_difference(const Context& context, Session& session, Comparison comparison) {
  const StageTimer timer(context.env, session.trace.reading);
  Reader reader(context, context.deadline() - session.spent, &session);
  const Predicate read = CO_TRY(co_await reader.compile(comparison.query));
  reader.allow_time_for(read);
  context.clock.observe(session.token.value_or(kNever));
  CO_TRY(co_await await_snapshot(context, comparison.at));

  Comparer comparer(reader, read, comparison);
  Difference found;
  const auto compare = [&](ReadTime time) -> Task<Status> {
    found = CO_TRY(co_await reader.while_wanted(comparer.run(time)));
    co_return Done{};
  };
  CO_TRY(co_await (comparison.or_later ? reader.at_a_fresh_time({read.area()}, compare)
                                       : compare(ReadTime::exactly(comparison.at))));
  advance(session, found.at);
  co_return found;
}

}  // namespace varde
