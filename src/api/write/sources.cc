#include "api/write/sources.h"

namespace varde::api {

Result<std::optional<std::vector<Bytes>>> read_sources(const JsonObject& write) {
  const std::optional<JsonId> split = TRY(write.find<JsonId>("splitFrom"));
  const std::optional<JsonArray> joined = TRY(write.find<JsonArray>("joinedFrom"));
  if (split && joined) return Error{Errc::invalid, R"(it may have "splitFrom" or "joinedFrom", not both)"};
  if (split) return std::optional(std::vector{split->json});
  if (!joined) return std::optional<std::vector<Bytes>>();
  std::vector<Bytes> ids;
  for (const JsonElement id : *joined) {
    if (!id.is_string() && !id.is_int64() && !id.is_uint64())
      return Error{Errc::invalid, R"("joinedFrom" must be a list of ids, which are strings or integers)"};
    ids.push_back(simdjson::minify(id));
  }
  return std::optional(std::move(ids));
}

}  // namespace varde::api
