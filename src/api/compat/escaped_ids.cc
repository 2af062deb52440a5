#include "api/compat/escaped_ids.h"

#include "api/compat/page_values.h"

namespace varde::api {
namespace {

// Routes take an id with slashes, but clients and proxies drop some segments.
bool has_fragile_segment(std::string_view name) {
  const std::string path = fmt::format("/{}/", name);
  return std::ranges::any_of(std::array{"//", "/./", "/../"},
                             [&](const char* segment) { return path.find(segment) != std::string::npos; });
}

Bytes with_escaped_id(Feature feature) {
  if (!feature.client_id().starts_with('"')) return Bytes(feature.bytes());
  const std::string name = name_of_client_id(feature.client_id());
  // Python's URLs also lose tabs, line breaks and a final semicolon.
  if (name.find_first_of("#?%\t\r\n") == std::string::npos && !name.ends_with(';') &&
      !name.ends_with("/history") && !has_fragile_segment(name))
    return Bytes(feature.bytes());
  return with_id(feature, feature.id(), json::quote(percent_encode(name)));
}

}  // namespace

Task<> escape_ids(Env& env, const Dataset& dataset, Page& page) {
  if (dataset.client_ids)
    co_await rewrite_rows(env, page, [](Feature feature) { return with_escaped_id(feature); });
}

void drop_escaped_id(const Call& call, Stated& stated) {
  if (stated.op != Write::Op::replace) return;
  if (const Feature feature(stated.feature); feature.client_id() == json::quote(percent_encode(call.id)))
    stated.feature = with_id(feature, feature.id(), "");
}

}  // namespace varde::api
