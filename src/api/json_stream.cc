#include "api/json_stream.h"

namespace varde::api {
namespace {

constexpr size_t kFirstPartBytes = 512 << 10, kFirstPartSteps = 1024;
constexpr size_t kPartBytes = 128 << 10, kPartSteps = 256;

struct Parts {
  size_t steps;
  ListStep step;
  LongTexts long_texts;
  Bytes ending;
  size_t next = 0, sent_of_long_text = 0;

  [[nodiscard]] bool in_long_text() const { return !long_texts.empty() && long_texts.begin()->first < next; }

  bool append(Bytes& text, size_t most_bytes, size_t most_steps) {
    for (const size_t end = std::min(steps, next + most_steps); text.size() < most_bytes;) {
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
  if (more) response.more = std::move(parts);
  return response;
}

}  // namespace varde::api
