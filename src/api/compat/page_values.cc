#include "api/compat/page_values.h"

namespace varde::api {

Task<FieldMarks> marks_on(Env& env, const Page& page, FunctionRef<uint32_t(BytesView)> marks_of) {
  Meter meter(env);
  FieldMarks fields;
  for (BytesView rows = page.rows; !rows.empty();) {
    json::Members walk(take_row(rows).first.properties());
    while (const std::optional<json::Member> member = walk.next()) {
      if (meter.spent()) co_await meter.refill();
      charge(100ns + per_kilobyte(1us, member->value.size()));
      fields[Bytes(member->key)] |= marks_of(member->value);
    }
  }
  co_return fields;
}

Task<> rewrite_rows(Env& env, Page& page, FunctionRef<Bytes(Feature)> rewrite) {
  Meter meter(env);
  Bytes rewritten;
  rewritten.reserve(page.rows.size());
  for (BytesView rows = page.rows; !rows.empty();) {
    if (meter.spent()) co_await meter.refill();
    const auto [feature, version] = take_row(rows);
    charge(300ns + per_kilobyte(2us, feature.properties().size()));
    append_row(rewritten, Feature(rewrite(feature)), version);
  }
  page.rows = std::move(rewritten);
}

bool looks_like_a_date(BytesView value) {
  const size_t start = value.find_first_not_of("\" +-T");
  return value.starts_with('"') && start != BytesView::npos &&
         std::isdigit(static_cast<uint8_t>(value[start])) != 0 &&
         value.find_first_of("-/:T") != BytesView::npos;
}

Bytes respelt(Feature feature, FunctionRef<Bytes(const json::Member&)> spell, const json::Member& added) {
  json::ObjectWriter properties;
  for (json::Members walk(feature.properties()); const std::optional<json::Member> member = walk.next();)
    properties.add({member->key, spell(*member)});
  if (!added.key.empty() && json::find(feature.properties(), added.key).empty()) properties.add(added);
  return with_properties(feature, properties.finish());
}

}  // namespace varde::api
