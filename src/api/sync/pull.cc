#include "api/sync/pull.h"

#include <boost/algorithm/hex.hpp>

#include "api/http/json_stream.h"
#include "api/http/preconditions.h"
#include "api/read/binary.h"
#include "api/read/resume_token.h"
#include "map/feature/compact_rows.h"
#include "map/geo/recipe.h"

namespace varde::api {
namespace {

constexpr uint32_t kRowsAtOnce = 2000;
constexpr size_t kFullReply = 2 << 20;  // Of rows. The search's page that passes it is the last.
constexpr size_t kMemoryPerMark = 4 * sizeof(FeatureMark);  // While their list grows, and for the sketch.
constexpr size_t kWidestFromShards = 4096;                  // Each sends its own sketch.

JsonText as_json(const Sketch& sketch) {
  const auto in_hex = [](BytesView bytes) { return boost::algorithm::hex_lower(std::string(bytes)); };
  const BytesView sum(reinterpret_cast<const char*>(sketch.sum.data()), sizeof sketch.sum);
  return JsonText::object({{"sum", in_hex(sum)}, {"cells", in_hex(sketch.cells)}});
}

struct News {
  Bytes encoded;
  std::vector<size_t> shapeless;  // The places of those that come without the geometry, which the client has.
  uint64_t shape_sum = 0;
};

Result<Bytes> as_geojson(BytesView rows) {
  Bytes text = "[";
  while (!rows.empty()) {
    const auto [feature, version] = take_row(rows);
    TRY(check_geometry(feature));
    append_geojson(text, feature);
    text.back() = ',';
    text += R"("etag":)" + json::quote(format_etag(version)) + (rows.empty() ? "}" : "},");
  }
  return text + ']';
}

Result<News> encode_news(BytesView rows, const KnownShapes& shapes, bool compact) {
  News news;
  Bytes sent;
  for (size_t place = 0; !rows.empty(); ++place) {
    const auto [feature, version] = take_row(rows);
    if (const std::optional<uint64_t> hash = shapes.find(feature)) {
      news.shapeless.push_back(place);
      news.shape_sum ^= *hash;
      append_row(sent, Feature(TRY(with_geometry(feature, {}))), version);
    } else {
      append_row(sent, feature, version);
    }
  }
  news.encoded = compact ? compact_rows(sent) : TRY(as_geojson(sent));
  return news;
}

class Pull {
 public:
  Pull(Call& call, const Pushed& pushed, KnownShapes shapes, Instant deadline)
      : call_(call),
        pushed_(pushed),
        deadline_(deadline),
        meter_(call.env),
        shapes_(std::make_shared<KnownShapes>(std::move(shapes))) {}

  Reply run(std::vector<Holding> holdings) {
    const std::string cursor(call_.parameter("cursor").value_or(""));
    if (!cursor.empty() && holdings.size() != 1)
      co_return Error{Errc::invalid, "a cursor is for one collection"};
    const auto may_use_sums = [&](const Holding& holding) {
      return cursor.empty() && holding.since != kNever && call_.catalog.format() >= Sketch::kFirstFormat;
    };
    for (const Holding& holding : holdings) most_held_ = std::max(most_held_, holding.count);
    if (cursor.empty()) {
      at_ = pushed_.commit.value_or(kNever);
      for (const Holding& holding : holdings) at_ = std::max(at_, holding.since);
      // The sums of a lone collection find the time on their way.
      lacks_time_ = holdings.size() == 1 && may_use_sums(holdings.front());
      if (!lacks_time_) {
        Feed present{.from_now = true};
        for (const Holding& holding : holdings) present.queries.push_back(holding.query);
        at_ = std::max(at_, CO_TRY(co_await call_.database.changes(call_.session, std::move(present))).up_to);
      }
    }
    std::vector<JsonText> parts;
    for (size_t index = 0; index < holdings.size() && bytes_ < kFullReply; ++index) {
      const Holding& holding = holdings[index];
      std::optional<Compared> compared;
      if (may_use_sums(holding)) compared = CO_TRY(co_await compare_sums(holding));
      if (!compared) compared = CO_TRY(co_await compare_rows(holding, cursor));
      parts.push_back(CO_TRY(co_await describe(holding, *std::move(compared), cursor.empty())));
    }
    Bytes body = JsonText::object({{"commit", pushed_.commit},
                                   {"snapshot", at_},
                                   {"resume", resume_token(call_.catalog, at_)},
                                   {"restores", list_restores(call_.catalog.view())},
                                   {"collections", parts}})
                     .text();
    if (!call_.wants_compact()) co_return respond(200, kJson, std::move(body));
    co_return respond(200, binary::kCompactMediaType, std::move(body) + '\n' + compact_);
  }

 private:
  struct Compared {
    std::vector<size_t> as_sent;
    Bytes news;
    size_t changed = 0;
    std::string cursor;
    std::optional<Sketch> unchanged;

    // Most of the news replace features of the client's. If fewer do, it has to ask again.
    [[nodiscard]] size_t width_of_sketch(const Holding& holding, size_t others_here) const {
      const size_t others = std::max(holding.count + as_sent.size(), others_here) - others_here;
      return Sketch::width_for(others - std::min(others, changed) * 3 / 4);
    }
  };

  // Returns whether it is news to the client.
  bool take(const Holding& holding, Feature feature, Timestamp version, Compared& compared) {
    charge(200ns);
    const auto own = version == pushed_.commit ? pushed_.unmerged.find({holding.dataset.id, feature.id()})
                                               : pushed_.unmerged.end();
    const bool is_own = own != pushed_.unmerged.end() && same_feature(feature, Feature(own->second.feature));
    if (is_own) compared.as_sent.push_back(own->second.edit);
    if (is_own || version <= holding.since) return false;
    charge(per_kilobyte(200ns, feature.bytes().size()));
    append_row(compared.news, feature, version);
    ++compared.changed;
    return true;
  }

  // Nothing if the news are too many for one reply.
  Task<Result<std::optional<Compared>>> compare_sums(const Holding& holding) {
    Comparison comparison{.query = holding.query,
                          .since = std::min(holding.since, pushed_.commit.value_or(kForever) - 1ns),
                          .at = at_,
                          .or_later = std::exchange(lacks_time_, false),
                          .max_bytes = kFullReply};
    Difference found = CO_TRY(co_await call_.database.compare(call_.session, comparison));
    at_ = found.at;
    if (found.too_much) co_return std::nullopt;
    Compared compared;
    std::vector<FeatureMark> news;
    for (BytesView rows = found.news; !rows.empty();) {
      if (meter_.spent()) co_await meter_.refill();
      const auto [feature, version] = take_row(rows);
      if (take(holding, feature, version, compared)) news.push_back(mark_of(feature, version));
    }
    const size_t width = compared.width_of_sketch(holding, found.sketch.count - news.size());
    if (width > kWidestFromShards) co_return std::nullopt;
    if (width > found.sketch.width()) {
      const Comparison wider{
          .query = holding.query, .since = at_, .at = at_, .width = static_cast<uint32_t>(width)};
      found = CO_TRY(co_await call_.database.compare(call_.session, wider));
    }
    for (const FeatureMark& mark : news) found.sketch.remove(mark);
    compared.unchanged = found.sketch.narrowed(width);
    bytes_ += compared.news.size();
    co_return compared;
  }

  // Reads every row of the area, or as many as fill the reply.
  Task<Result<Compared>> compare_rows(const Holding& holding, std::string cursor) {
    // Beforehand, since it may not wait for that while it has a page.
    if (const size_t marks = std::exchange(most_held_, 0); marks > 0)
      CO_TRY(co_await call_.session.hold(Session::Need::kept, kMemoryPerMark * marks, deadline_));
    const bool from_the_start = cursor.empty();
    std::vector<FeatureMark> marks;
    Compared compared{.cursor = std::move(cursor)};
    do {
      const Search search{.query = holding.query,
                          .limit = kRowsAtOnce,
                          .snapshot = at_,
                          .cursor = compared.cursor,
                          .storage = holding.dataset.storage.epsg};
      Page page = CO_TRY(co_await call_.database.search(call_.session, search));
      for (BytesView rows = page.rows; !rows.empty();) {
        if (meter_.spent()) co_await meter_.refill();
        const auto [feature, version] = take_row(rows);
        if (take(holding, feature, version, compared)) {
          bytes_ += feature.bytes().size();
        } else {
          marks.push_back(mark_of(feature, version));
        }
      }
      at_ = page.snapshot;
      compared.cursor = std::move(page.next);
    } while (!compared.cursor.empty() && bytes_ < kFullReply);

    if (!from_the_start || !compared.cursor.empty()) co_return compared;
    compared.unchanged = Sketch::of_width(compared.width_of_sketch(holding, marks.size()));
    for (const FeatureMark& mark : marks) {
      if (meter_.spent()) co_await meter_.refill();
      compared.unchanged->add(mark);
    }
    co_return compared;
  }

  Task<Result<JsonText>> describe(const Holding& holding, Compared compared, bool from_the_start) {
    std::vector<JsonText::Member> members{{"id", holding.name},
                                          {"identity", holding.identity},
                                          {"asSent", compared.as_sent},
                                          {"cursor", unless_empty(compared.cursor)}};
    if (from_the_start && holding.since == kNever) CO_TRY(co_await introduce(holding.dataset, members));
    if (compared.unchanged) members.emplace_back("unchanged", as_json(*compared.unchanged));
    CO_TRY(co_await add_news(std::move(compared.news), members));
    co_return JsonText::object(members);
  }

  // What it takes to make a layer for the collection.
  Task<Status> introduce(const Dataset& dataset, std::vector<JsonText::Member>& members) {
    const uint32_t epsg = dataset.storage.epsg;
    const std::string wkt =
        CO_TRY(co_await offload(call_.env, Work::costly, [epsg] { return wkt_of(epsg); }));
    members.insert(members.end(),
                   {{"ids", dataset.client_ids ? "client" : "server"}, {"epsg", epsg}, {"wkt", wkt}});
    co_return Done{};
  }

  Task<Status> add_news(Bytes rows, std::vector<JsonText::Member>& members) {
    const bool compact = call_.wants_compact();
    const Duration cost = cost_to_write(rows.size()) * (shapes_->empty() ? 1 : 4);
    auto job = [rows = std::move(rows), shapes = shapes_, compact] {
      return encode_news(rows, *shapes, compact);
    };
    News news = CO_TRY(co_await run_whole(call_.env, cost, std::move(job)));
    if (!news.shapeless.empty())
      members.insert(members.end(),
                     {{"shapeless", news.shapeless}, {"shapeSum", format_hex(news.shape_sum)}});
    if (compact) {
      compact_ += news.encoded;
      members.emplace_back("rowBytes", news.encoded.size());
    } else {
      members.emplace_back("features", JsonText::raw(std::move(news.encoded)));
    }
    co_return Done{};
  }

  Call& call_;
  const Pushed& pushed_;
  Instant deadline_;
  Meter meter_;
  std::shared_ptr<const KnownShapes> shapes_;
  Timestamp at_{};
  bool lacks_time_ = false;  // `at_` is only the earliest that will do.
  size_t bytes_ = 0, most_held_ = 0;
  Bytes compact_;
};

}  // namespace

JsonText list_restores(const CatalogView& view) {
  std::vector<JsonText> restores;
  const auto add = [&](const Gap& gap) {
    // Early releases did not record where time went on.
    restores.push_back(JsonText::object({{"to", gap.at}, {"resumed", std::max(gap.at, gap.resumed)}}));
  };
  if (view.restore) {
    std::ranges::for_each(view.restore->earlier, add);
    add({view.restore->at, view.restore->resumed});
  }
  return restores;
}

Reply pull_changes(Call& call, OfflineCopy copy, const Pushed& pushed, Instant deadline) {
  constexpr Duration kGrace = 1s;  // So that a shard without a leader is named first.
  Pull pull(call, pushed, std::move(copy.shapes), deadline);
  co_return co_await within(call.env, deadline + kGrace - call.env.now(), pull.run(std::move(copy.holdings)),
                            Error{Errc::overloaded, "there was no time to compare the area"});
}

}  // namespace varde::api
