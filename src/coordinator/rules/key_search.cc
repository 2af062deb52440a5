#include "coordinator/rules/key_search.h"

#include <fmt/format.h>

#include <deque>

#include "map/feature/filter.h"
#include "map/feature/filter_text.h"
#include "map/feature/index_keys.h"
#include "map/feature/json.h"

namespace varde {
namespace {

constexpr size_t kLongestEscape = 6;
// For one search. A text that spells a number may have two prefixes.
constexpr size_t kMostKeys = kMostPrefixes / 4, kMostBytes = kMaxFilterBytes / 4;

std::string cql_literal(BytesView value) {
  return value.starts_with('"') ? cql::quoted_text(json::unquote(value)) : std::string(value);
}

// Other combinations of the same values are left out only if they are very many.
class SearchText {
 public:
  explicit SearchText(const IndexFields& fields) : fields_(fields), lists_(fields.size()) {}

  void add(const KeyValues& values) {
    std::vector<std::string> terms;
    for (size_t i = 0; i < values.size(); ++i) {
      const auto [literal, is_new] = lists_[i].insert(cql_literal(values[i]));
      bytes_ += is_new ? literal->size() + 1 : 0;
      if (values.size() > 1) terms.push_back(fmt::format("{}={}", cql::quoted_name(fields_[i]), *literal));
    }
    bytes_ += keys_.emplace_back(fmt::to_string(fmt::join(terms, " AND "))).size();
  }
  [[nodiscard]] bool is_full() const { return keys_.size() >= kMostKeys || bytes_ >= kMostBytes; }

  [[nodiscard]] Query query(CollectionId collection) const {
    std::vector<std::string> terms;
    size_t combinations = 1;
    for (size_t i = 0; i < fields_.size(); ++i) {
      combinations *= lists_[i].size();
      terms.push_back(fmt::format("{} IN ({})", cql::quoted_name(fields_[i]), fmt::join(lists_[i], ",")));
    }
    if (combinations > 2 * kMostKeys) terms.push_back(fmt::format("({})", fmt::join(keys_, " OR ")));
    Query query{.collection = collection, .filter = fmt::to_string(fmt::join(terms, " AND "))};
    query.fields.emplace();
    query.filter_frame.emplace().area = kEverywhere;
    return query;
  }

 private:
  const IndexFields& fields_;
  std::vector<std::set<std::string>> lists_;
  std::vector<std::string> keys_;  // The condition for each, if they have several fields.
  size_t bytes_ = 0;
};

}  // namespace

KeyOf key_of(BytesView properties, std::span<const std::string> fields) {
  charge((300ns + per_kilobyte(200ns, properties.size())) * fields.size());
  KeyOf key;
  for (const std::string& field : fields) {
    const BytesView stored = json::find(properties, json::quote(field));
    if (stored.size() > kLongestEscape * kLongestKeyValue + 2) return {.unfit = &field};
    const cql::Value value = cql::stored_value(stored);
    const auto* text = std::get_if<std::string>(&value);
    if (std::holds_alternative<cql::Opaque>(value) || (text != nullptr && text->size() > kLongestKeyValue))
      return {.unfit = &field};
    if (std::holds_alternative<cql::Null>(value)) continue;
    const auto* number = std::get_if<cql::Number>(&value);
    key.values.push_back(number != nullptr ? *cql::spelling_of(*number + 0) : Bytes(stored));
  }
  return key.values.size() == fields.size() ? key : KeyOf{};
}

View present_of(const View& view) {
  View present = view;
  if (present.overlay) present.overlay->base = view.time.at;
  return present;
}

Task<Status> KeySearch::run(std::span<const KeyValues* const> keys, Visit visit) {
  Meter meter(reader_.env());
  bool is_long = false;  // Keys that fit one search earn no time: its pages end early only after a wait.
  while (!keys.empty()) {
    SearchText text(fields_);
    for (; !keys.empty() && !text.is_full(); keys = keys.subspan(1)) {
      if (meter.spent()) co_await meter.refill();
      charge(300ns * fields_.size());
      text.add(*keys.front());
    }
    is_long |= !keys.empty();
    const Predicate read = CO_TRY(co_await reader_.compile(searches.emplace_back(text.query(collection_))));
    for (std::optional<Position> from{std::in_place}; from;) {
      PageRoom room;
      const Answer page = CO_TRY(co_await reader_.page(read, view_, *from, kMostKeys, room));
      for (BytesView rows = page.rows; !rows.empty();) {
        if (meter.spent()) co_await meter.refill();
        if (!visit(take_row(rows).first)) co_return Done{};
      }
      from = page.next;
      if (!from && keys.empty()) break;
      if (is_long) reader_.note_progress();
      CO_TRY(co_await reader_.pause());
    }
  }
  co_return Done{};
}

Task<Status> KeySearch::run(const std::set<Bytes>& values, Visit visit) {
  std::deque<KeyValues> owned;
  std::vector<const KeyValues*> keys;
  Meter meter(reader_.env());
  for (const Bytes& value : values) {
    if (meter.spent()) co_await meter.refill();
    charge(100ns);
    keys.push_back(&owned.emplace_back(1, value));
  }
  co_return co_await run(keys, visit);
}

}  // namespace varde
