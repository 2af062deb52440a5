#include "check/listing.h"

#include <fmt/ranges.h>
#include <simdjson.h>

namespace varde::check {
namespace {

using Json = simdjson::dom::element;

std::string text_of(Json object, std::string_view key) {
  return object[key].is_object() || object[key].is_string() ? simdjson::minify(object[key]) : "";
}

std::vector<Json> list_of(Json object, std::string_view key) {
  std::vector<Json> all;
  if (!object[key].is_array()) return all;
  for (const Json one : object[key]) all.push_back(one);
  return all;
}

// A piece has its clash's collection.
FullName name_in(Json member, Json clash) {
  return {std::string((member["collection"].is_string() ? member : clash)["collection"].get_string().value()),
          std::string(member["id"].get_string().value())};
}

Dispute::Member member_in(Json member) {
  return {text_of(member, "theirs"), text_of(member, "merged"), text_of(member, "etag"),
          member["merged"].error() == simdjson::SUCCESS};
}

}  // namespace

Listing listing_in(const std::string& refusal) {
  Listing listing;
  simdjson::dom::parser parser;
  for (const Json clash : list_of(parser.parse(refusal), "conflicts")) {
    Dispute& one = listing.emplace_back(name_in(clash, clash));
    one.members[one.name] = member_in(clash);
    for (const Json piece : list_of(clash, "pieces")) one.members[name_in(piece, clash)] = member_in(piece);
    for (const Json other : list_of(clash, "related")) one.related[name_in(other, clash)] = member_in(other);
    for (const Json cause : list_of(clash, "dependsOn")) one.depends_on.insert(name_in(cause, clash));
    for (const Json place : list_of(clash, "contested")) one.contested.emplace(place.get_string().value());
    one.is_untraced = clash["reshaped"].is_bool() && clash["theirs"].is_null();
    one.seen = text_of(clash, "seen");
    one.otherwise = text_of(clash, "mergedOtherwise");
  }
  return listing;
}

std::string rebase_body(std::string_view up_to, const Listing& answered) {
  std::vector<std::string> answers;
  for (const Dispute& one : answered) {
    if (one.answer != Choice::merge)
      answers.push_back(fmt::format(R"({{"collection":"{}","id":"{}","keep":"{}"}})", one.name.first,
                                    one.name.second, name_of(one.answer)));
  }
  return fmt::format(R"({{"upTo":"{}","resolve":[{}],"others":"merge"}})", up_to, fmt::join(answers, ","));
}

}  // namespace varde::check
