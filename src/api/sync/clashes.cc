#include "api/sync/clashes.h"

#include "api/http/json_stream.h"

namespace varde::api {
namespace {

constexpr size_t kMostLongTextBytes = 32 << 20;

// A long text follows its step, so each feature ends one.
enum Step : uint8_t { kTheirs, kMerged, kEnd, kSteps };

void append_feature(const Env& env, const std::optional<Bytes>& feature, Bytes& text) {
  if (!feature) text += "null";
  if (feature && !has_long_geojson(env, Feature(*feature))) text += to_geojson(Feature(*feature));
}

void append_step(const Env& env, SyncClash& clash, size_t index, Bytes& text) {
  if (index % kSteps == kTheirs) {
    if (index > 0) text += ',';
    text += std::move(clash.about).text();
    text.back() = ',';
    append_feature(env, clash.theirs, text += R"("theirs":)");
  } else if (index % kSteps == kEnd) {
    text += '}';
    std::ignore = std::exchange(clash, {});
  } else if (clash.shows_merged) {
    append_feature(env, clash.merged, text += R"(,"merged":)");
  }
}

}  // namespace

Task<HttpResponse> with_clashes(Call& call, HttpResponse reply, std::string_view name,
                                std::vector<SyncClash> clashes) {
  LongTexts long_texts;
  size_t listed = 0;
  for (size_t bytes = 0; listed < clashes.size() && bytes < kMostLongTextBytes; ++listed) {
    for (const Step step : {kTheirs, kMerged}) {
      const std::optional<Bytes>& feature = step == kTheirs ? clashes[listed].theirs : clashes[listed].merged;
      if (!feature || (step == kMerged && !clashes[listed].shows_merged)) continue;
      if (!has_long_geojson(call.env, Feature(*feature))) continue;
      Bytes text = co_await geojson_of(call.env, Feature(*feature));
      bytes += text.size();
      long_texts.emplace(listed * kSteps + step, std::move(text));
    }
  }
  JsonText after = listed < clashes.size() ? JsonText::object({{"more", true}}) : JsonText();
  clashes.resize(listed);
  auto step = [&env = call.env, clashes = std::move(clashes)](size_t index, Bytes& text) mutable {
    append_step(env, clashes[index / kSteps], index, text);
  };
  HttpResponse response =
      respond_with_list(find_header(reply.headers, "Content-Type"), JsonText::raw(std::move(reply.body)),
                        name, listed * kSteps, std::move(step), std::move(long_texts), std::move(after));
  response.status = reply.status;
  co_return response;
}

}  // namespace varde::api
