#include "api/http/json_stream.h"

#include "map/feature/compact_rows.h"

namespace varde::api {
namespace {

constexpr size_t kFirstPartBytes = 512 << 10, kFirstPartSteps = 1024;
constexpr size_t kPartBytes = 128 << 10, kPartSteps = 256;
constexpr size_t kKeptPerStep = 64;  // A name or an id. Lists of features have a page's reservation.

struct Parts {
  size_t steps;
  ListStep step;
  LongTexts long_texts;
  Bytes ending;
  size_t next = 0, sent_of_long_text = 0;

  [[nodiscard]] bool in_long_text() const { return !long_texts.empty() && long_texts.begin()->first < next; }

  bool append(Bytes& text, size_t most_bytes, size_t most_steps) {
    for (const size_t end = std::min(steps, next + most_steps); next == 0 || text.size() < most_bytes;) {
      if (in_long_text()) {
        const BytesView whole = long_texts.begin()->second;
        text += whole.substr(sent_of_long_text, most_bytes);
        sent_of_long_text += most_bytes;
        if (sent_of_long_text < whole.size()) continue;
        long_texts.erase(long_texts.begin());
        sent_of_long_text = 0;
      } else if (next < end) {
        step(next++, text);
      } else {
        break;
      }
    }
    const bool more = next < steps || in_long_text();
    if (!more) text += ending;
    return more;
  }
  bool operator()(Bytes& text) { return append(text, kPartBytes, kPartSteps); }
};

}  // namespace

Task<Status> check_geometries(Env& env, const Page& page) {
  Meter meter(env);
  BytesView plain = page.rows;
  std::optional<CompactReader> compact;
  if (page.compact) compact.emplace(page.rows);
  for (uint32_t row = 0; row < page.count; ++row) {
    if (meter.spent()) co_await meter.refill();
    if (!compact) {
      CO_TRY(check_geometry(take_row(plain).first));
      continue;
    }
    const Result<std::optional<CompactRow>> next = compact->next();
    if (!next || !*next) co_return damaged_row();
    CO_TRY(check_geometry(**next));
  }
  co_return Done{};
}

Task<Bytes> geojson_of(Env& env, Feature feature) {
  if (!has_long_geojson(env, feature)) co_return to_geojson(feature);
  co_return co_await offload(env, Work::costly,
                             [bytes = Bytes(feature.bytes())] { return to_geojson(Feature(bytes)); });
}

HttpResponse respond_with_list(std::string_view type, JsonText rest, std::string_view name, size_t steps,
                               ListStep step, LongTexts long_texts, JsonText after) {
  Bytes text = std::move(rest).text();
  text.pop_back();
  if (text.size() > 1) text += ',';
  json::append_string(text, name);
  text += ":[";
  const Bytes last = std::move(after).text();
  Parts parts{steps, std::move(step), std::move(long_texts), last.empty() ? "]}" : "]," + last.substr(1)};
  const bool more = parts.append(text, kFirstPartBytes, kFirstPartSteps);
  HttpResponse response = respond(200, type, std::move(text));
  if (!more) return response;
  response.kept_for_more = kKeptPerStep * steps;
  for (const auto& [index, long_text] : parts.long_texts) response.kept_for_more += long_text.size();
  response.more = std::move(parts);
  return response;
}

}  // namespace varde::api
