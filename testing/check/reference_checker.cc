#include "check/reference_checker.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <set>

namespace varde::check {
namespace {

using Version = std::optional<Fields>;

Version version_in(const Streets& map, const std::string& sign) {
  return map.signs.contains(sign) ? Version(map.signs.at(sign).fields) : std::nullopt;
}

std::string value_in(const Version& sign, const std::string& field) {
  return sign && sign->contains(field) ? sign->at(field) : "null";
}

const Thing* way_named(const Streets& map, const std::string& name) {
  const auto found = std::ranges::find_if(
      map.ways, [&](const auto& one) { return map.name_of(one.first, one.second) == name; });
  return found == map.ways.end() ? nullptr : &found->second;
}

bool covers(const Thing& way, int y, int x) { return way.y == y && way.from <= x && x < way.to; }

// Ways may lie on each other, so ground stays only with one that the commit has written.
bool may_pass(const Streets& before, const Streets& after, const Thing& target, const Thing& heir) {
  const auto has_stayed = [&](int x) {
    return std::ranges::any_of(after.ways, [&](const auto& one) {
      const auto old = before.ways.find(one.first);
      return covers(one.second, target.y, x) &&
             (old == before.ways.end() || &old->second == &target || old->second.etag != one.second.etag);
    });
  };
  const auto ground = std::views::iota(target.from, target.to);
  return std::ranges::any_of(ground, [&](int x) { return covers(heir, target.y, x); }) &&
         std::ranges::all_of(ground, has_stayed);
}

// A reference that follows its ground loses nothing.
bool takes_the_unseen(const Version& seen, const Version& was, const Version& is) {
  if (!was || !is) return seen != was || !was;
  return std::ranges::any_of(std::array<std::string, 3>{"a", "way", "beside"}, [&](const std::string& field) {
    const bool follows = field == "way" && value_in(was, field) != "null" && value_in(is, field) != "null";
    return value_in(was, field) != value_in(is, field) && value_in(was, field) != value_in(seen, field) &&
           !follows;
  });
}

std::optional<std::string> check_sign(const Streets& before, const Streets& after, const Knowledge& writer,
                                      const std::string& id) {
  const Version was = version_in(before, id), is = version_in(after, id);
  const Version drawn_on = writer.seen.contains(id) ? Version(writer.seen.at(id)) : std::nullopt;
  const auto breach = [&](int invariant, std::string_view why) {
    return fmt::format("invariant {}: sign {} had {} and got {}, {}", invariant, id, was.value_or(Fields()),
                       is.value_or(Fields()), why);
  };
  const auto promise = writer.listed.find(id);
  const bool is_listed = promise != writer.listed.end();
  const std::string from = value_in(was, "way"), to = value_in(is, "way"), first = value_in(drawn_on, "way");
  // The writer has chosen that way, or has let its own value win over a colleague's.
  const bool is_chosen = id == writer.own || to == first ||
                         (is_listed && from != first && to == value_in(promise->second.stored, "way"));
  const Thing *target = way_named(before, from), *heir = way_named(after, to);
  if (from != to && !is_chosen && target != nullptr && heir != nullptr &&
      !may_pass(before, after, *target, *heir))
    return breach(4, "but its ground has not passed to that way");
  if (is_listed && promise->second.theirs == was) {
    if (is == promise->second.stored) return {};
    if (promise->second.is_last) return breach(3, "which is not what was listed");
  }
  if (was == is || id == writer.own || writer.is_blind) return {};
  if (takes_the_unseen(is_listed ? promise->second.theirs : drawn_on, was, is))
    return breach(3, "by a writer who had not seen that");
  return {};
}

}  // namespace

std::optional<std::string> find_breach(const Streets& before, const Streets& after, const Knowledge& writer) {
  std::set<std::string> ids;
  for (const Things* signs : {&before.signs, &after.signs})
    std::ranges::copy(std::views::keys(*signs), std::inserter(ids, ids.end()));
  std::ranges::copy(std::views::keys(writer.listed), std::inserter(ids, ids.end()));
  for (const std::string& id : ids) {
    if (std::optional<std::string> breach = check_sign(before, after, writer, id)) return breach;
  }
  return {};
}

}  // namespace varde::check
