#include "api/sync/pull.h"

#include "api/http/json_stream.h"
#include "api/http/preconditions.h"
#include "api/read/binary.h"
#include "api/read/resume_token.h"
#include "api/sync/sketch.h"
#include "map/feature/compact_rows.h"
#include "map/geo/recipe.h"

namespace varde::api {
namespace {

constexpr uint32_t kRowsAtOnce = 2000;
constexpr size_t kFullReply = 2 << 20;  // Of rows. The search's page that passes it is the last.

class Pull {
 public:
  Pull(Call& call, const Pushed& pushed) : call_(call), pushed_(pushed), meter_(call.env) {}

  Reply run(std::vector<Holding> holdings) {
    const std::string cursor(call_.parameter("cursor").value_or(""));
    if (!cursor.empty() && holdings.size() != 1)
      co_return Error{Errc::invalid, "a cursor is for one collection"};
    if (cursor.empty()) {
      Feed present{.from_now = true};
      for (const Holding& holding : holdings) present.queries.push_back(holding.query);
      at_ = std::max(CO_TRY(co_await call_.database.changes(call_.session, std::move(present))).up_to,
                     pushed_.commit.value_or(kNever));
      for (const Holding& holding : holdings) at_ = std::max(at_, holding.since);
    }
    std::vector<JsonText> parts;
    for (size_t index = 0; index < holdings.size() && bytes_ < kFullReply; ++index)
      parts.push_back(CO_TRY(co_await compare(holdings[index], cursor)));
    Bytes body = JsonText::object({{"commit", pushed_.commit},
                                   {"snapshot", at_},
                                   {"resume", resume_token(call_.catalog, at_)},
                                   {"collections", parts}})
                     .text();
    if (!call_.wants_compact()) co_return respond(200, kJson, std::move(body));
    co_return respond(200, binary::kCompactMediaType, std::move(body) + '\n' + compact_);
  }

 private:
  Task<Result<JsonText>> compare(const Holding& holding, std::string cursor) {
    const bool from_the_start = cursor.empty();
    std::vector<FeatureMark> marks;
    std::vector<size_t> as_sent;
    Bytes news;
    do {
      Search search{.query = holding.query,
                    .limit = kRowsAtOnce,
                    .snapshot = at_,
                    .cursor = cursor,
                    .storage = holding.dataset.storage.epsg};
      Page page = CO_TRY(co_await call_.database.search(call_.session, std::move(search)));
      for (BytesView rows = page.rows; !rows.empty();) {
        if (meter_.spent()) co_await meter_.refill();
        const auto [feature, version] = take_row(rows);
        charge(300ns);
        const auto own = version == pushed_.commit ? pushed_.unmerged.find({holding.dataset.id, feature.id()})
                                                   : pushed_.unmerged.end();
        const bool is_own =
            own != pushed_.unmerged.end() && same_feature(feature, Feature(own->second.feature));
        if (is_own) as_sent.push_back(own->second.edit);
        if (is_own || version <= holding.since) {
          marks.push_back(mark_of(feature, version));
        } else {
          charge(per_kilobyte(200ns, feature.bytes().size()));
          append_row(news, feature, version);
          bytes_ += feature.bytes().size();
        }
      }
      at_ = page.snapshot;
      cursor = std::move(page.next);
    } while (!cursor.empty() && bytes_ < kFullReply);

    std::vector<JsonText::Member> members{
        {"id", holding.name}, {"asSent", as_sent}, {"cursor", unless_empty(cursor)}};
    if (from_the_start && holding.since == kNever) CO_TRY(co_await introduce(holding.dataset, members));
    if (from_the_start && cursor.empty()) {
      const size_t most_held = std::max(holding.count + as_sent.size(), marks.size());
      members.emplace_back("unchanged", co_await sketch_of(meter_, marks, most_held - marks.size()));
    }
    members.push_back(CO_TRY(co_await encode_rows(std::move(news))));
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

  Task<Result<JsonText::Member>> encode_rows(Bytes rows) {
    const bool compact = call_.wants_compact();
    const Duration cost = cost_to_write(rows.size());
    auto encode = [rows = std::move(rows), compact]() -> Result<Bytes> {
      if (compact) return compact_rows(rows);
      Bytes text = "[";
      for (BytesView rest = rows; !rest.empty();) {
        const auto [feature, version] = take_row(rest);
        TRY(check_geometry(feature));
        append_geojson(text, feature);
        text.back() = ',';
        text += R"("etag":)" + json::quote(format_etag(version)) + (rest.empty() ? "}" : "},");
      }
      return text + ']';
    };
    Bytes encoded = CO_TRY(co_await run_whole(call_.env, cost, std::move(encode)));
    if (!compact) co_return JsonText::Member{"features", JsonText::raw(std::move(encoded))};
    compact_ += encoded;
    co_return JsonText::Member{"rowBytes", encoded.size()};
  }

  Call& call_;
  const Pushed& pushed_;
  Meter meter_;
  Timestamp at_{};
  size_t bytes_ = 0;
  Bytes compact_;
};

}  // namespace

Reply pull_changes(Call& call, std::vector<Holding> holdings, const Pushed& pushed, Instant deadline) {
  constexpr Duration kGrace = 1s;  // So that a shard without a leader is named first.
  Pull pull(call, pushed);
  co_return co_await within(call.env, deadline + kGrace - call.env.now(), pull.run(std::move(holdings)),
                            Error{Errc::overloaded, "there was no time to compare the area"});
}

}  // namespace varde::api
