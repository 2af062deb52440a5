#include "api/collection/indexes.h"

#include "shard/protocol/index_progress.h"

namespace varde::api {
namespace {

constexpr size_t kMostIndexes = 8, kMostFields = KeyMaker::kMostFields, kLongestName = 256;

std::vector<JsonText::Member> members_of(const Index& index) {
  return {{"fields", index.fields}, {"unique", index.unique}};
}

Result<std::optional<std::vector<Index>>> indexes_in(const JsonObject& body, std::string_view member) {
  const std::optional<JsonArray> list = TRY(body.find<JsonArray>(member));
  if (!list) return std::nullopt;
  std::vector<Index> indexes;
  for (const JsonElement element : *list) {
    // What a description adds is ignored, so that a client can send back the list that it was given.
    const JsonObject index =
        TRY(JsonObject::of(element, "an index", {"fields", "unique", "state", "progress", "bytes"}));
    indexes.push_back({TRY(index.require<std::vector<std::string>>("fields")),
                       TRY(index.find<bool>("unique")).value_or(false)});
    if (indexes.size() > kMostIndexes) break;
  }
  TRY(check_indexes(indexes));
  return std::optional(std::move(indexes));
}

}  // namespace

Status check_indexes(const std::vector<Index>& indexes) {
  if (indexes.size() > kMostIndexes)
    return fail(Errc::too_large, "a collection may have {} indexes at most", kMostIndexes);
  for (const auto& [fields, unique] : indexes) {
    if (fields.empty() || fields.size() > kMostFields)
      return fail(Errc::invalid, R"(an index takes from 1 to {} "fields")", kMostFields);
    for (const std::string& field : fields) {
      if (field.empty() || field.size() > kLongestName || !simdjson::validate_utf8(field))
        return fail(Errc::invalid, "the name of an indexed field takes from 1 to {} bytes", kLongestName);
      if (std::ranges::count(fields, field) > 1)
        return fail(Errc::invalid, "an index has the field {} twice", json::excerpt(field));
    }
    if (std::ranges::count(indexes, fields, &Index::fields) > 1)
      return fail(Errc::invalid, "two indexes have the fields {}", fmt::join(fields, ", "));
  }
  return Done{};
}

bool concerns_indexes(const JsonObject& body) {
  return std::ranges::any_of(std::array{"indexes", "addIndexes", "dropIndexes"},
                             [&](const char* member) { return body.find<JsonElement>(member)->has_value(); });
}

Result<std::vector<Index>> amended_indexes(const JsonObject& body, std::vector<Index> indexes) {
  indexes = TRY(indexes_in(body, "indexes")).value_or(indexes);
  for (const Index& dropped : TRY(indexes_in(body, "dropIndexes")).value_or(std::vector<Index>()))
    std::erase_if(indexes, [&](const Index& index) { return index.fields == dropped.fields; });
  for (const Index& added : TRY(indexes_in(body, "addIndexes")).value_or(std::vector<Index>())) {
    const auto known = std::ranges::find(indexes, added.fields, &Index::fields);
    if (known == indexes.end()) {
      indexes.push_back(added);
    } else {
      known->unique |= added.unique;
    }
  }
  TRY(check_indexes(indexes));
  return indexes;
}

Result<bool> drops_index(const JsonObject& body, const std::vector<std::string>& fields) {
  return std::ranges::count(TRY(indexes_in(body, "dropIndexes")).value_or(std::vector<Index>()), fields,
                            &Index::fields) > 0;
}

JsonText describe_indexes(const std::vector<Index>& indexes) {
  if (indexes.empty()) return {};
  return JsonText::array_of(indexes, [](const Index& index) { return JsonText::object(members_of(index)); });
}

Task<> add_progress(Call& call, const Collection& collection, std::vector<JsonText::Member>& members) {
  if (!collection.rules || collection.rules->indexes.empty()) co_return;
  const std::vector<Index>& indexes = collection.rules->indexes;
  const IndexReport report = co_await call.database.index_progress(collection);
  const auto describe = [&](const Index& index) {
    const auto found = report.indexes.find(index.fields);
    const IndexProgress progress = found == report.indexes.end() ? IndexProgress{} : found->second;
    const bool is_ready = progress.indexed == progress.rows;
    const uint64_t thousandths = is_ready ? 1000 : 1000 * progress.indexed / progress.rows;
    std::vector<JsonText::Member> told = members_of(index);
    told.insert(told.end(), {{"state", is_ready                ? "ready"
                                       : progress.lacks_memory ? "short-of-memory"
                                                               : "building"},
                             {"progress", static_cast<double>(thousandths) / 1000},
                             {"bytes", progress.bytes}});
    return JsonText::object(told);
  };
  std::ranges::find(members, "indexes", &JsonText::Member::first)->second =
      JsonText::array_of(indexes, describe);
}

}  // namespace varde::api
