#include "bulk/piece_edits.h"

#include <fmt/ranges.h>

#include <ranges>

#include "bulk/loader.h"
#include "map/feature/geojson.h"
#include "map/feature/json.h"
#include "map/rules/ends.h"

namespace varde {
namespace {

std::string etag_json(Timestamp version) { return fmt::format(R"("\"{:016x}\"")", raw(version)); }

// Those whose ends leave one place or come to one, and the added lines that end at such a place.
void for_each_joined_pair(std::span<const SharedReshaping> all, FunctionRef<void(uint64_t, uint64_t)> visit) {
  std::map<rules::End, uint64_t> movers;
  for (const SharedReshaping& one : all) {
    if (!one->before) continue;
    const auto change = rules::EndChange::between(rules::ends_of(Feature(*one->before)),
                                                  rules::ends_of(Feature(*one->after)));
    for (const rules::Ends* ends : {&change.lost, &change.gained}) {
      for (const rules::End end : *ends) {
        if (const auto [first, is_new] = movers.try_emplace(end, one->id.tag); !is_new)
          visit(first->second, one->id.tag);
      }
    }
  }
  for (const SharedReshaping& one : all) {
    for (const rules::End end : one->before ? rules::Ends() : rules::ends_of(Feature(*one->after))) {
      if (const auto mover = movers.find(end); mover != movers.end()) visit(mover->second, one->id.tag);
    }
  }
}

}  // namespace

void SplitFinder::survey(uint64_t number, std::optional<Feature> exported, Feature in_file) {
  if (!moves_ground(exported, in_file)) return;
  reshapings_.push_back(std::make_shared<const Reshaping>(
      FeatureId{0, number}, exported ? std::optional(Bytes(exported->bytes())) : std::nullopt,
      Bytes(in_file.bytes())));
}

void SplitFinder::end_survey(bool keeps_junctions) {
  const std::vector<SharedReshaping> all = std::exchange(reshapings_, {});
  const auto head_of = [&](uint64_t number) {
    while (splits_.try_emplace(number, number).first->second != number)
      number = splits_[number] = splits_[splits_[number]];
    return number;
  };
  const auto unite = [&](uint64_t one, uint64_t other) {
    const uint64_t head = head_of(one);
    splits_[head_of(other)] = head;
  };
  if (keeps_junctions) for_each_joined_pair(all, unite);
  for (const auto& [link, tie] : find_ties(all)) unite(link.source.tag, link.heir.tag);
  for (auto& [number, head] : splits_) head = head_of(number);
}

std::optional<uint64_t> SplitFinder::split_of(uint64_t number) const {
  const auto found = splits_.find(number);
  return found == splits_.end() ? std::nullopt : std::optional(found->second);
}

SyncedEdits::SyncedEdits(std::string collection, std::span<const LoadRecord> records)
    : collection_(std::move(collection)) {
  for (const LoadRecord& record : records) {
    const Feature mine(record.feature);
    const std::string id =
        !mine.client_id().empty()
            ? std::string(mine.client_id())
            : json::quote(format_id(record.new_id != FeatureId{} ? record.new_id : mine.id()));
    const bool has_base = record.origin && record.origin->feature && record.origin->version;
    const Bytes& own = own_[name_of_client_id(id)] = to_geojson(mine);
    set(id, has_base ? etag_json(*record.origin->version) : "",
        has_base ? to_geojson(Feature(*record.origin->feature)) : "", own);
  }
}

// Each is JSON, or empty for none.
void SyncedEdits::set(const std::string& id, BytesView etag, BytesView was, BytesView mine, BytesView seen) {
  edits_.erase(name_of_client_id(id));
  if (was.empty() && mine.empty()) return;
  json::ObjectWriter edit;
  const Bytes collection = json::quote(collection_);
  for (const json::Member& member : {json::Member{R"("collection")", collection},
                                     {R"("id")", id},
                                     {R"("etag")", etag},
                                     {R"("seen")", seen},
                                     {R"("was")", was},
                                     {R"("mine")", mine}}) {
    if (!member.value.empty()) edit.add(member);
  }
  edits_[name_of_client_id(id)] = edit.finish();
}

Bytes SyncedEdits::body() const {
  return fmt::format(R"({{"edits":[{}]}})", fmt::join(std::views::values(edits_), ","));
}

Result<SyncedEdits::Clashes> SyncedEdits::overrule(BytesView refusal, const ExportBase* base) {
  simdjson::dom::parser parser;
  simdjson::dom::array listed;
  if (parser.parse(refusal.data(), refusal.size())["conflicts"].get(listed) != simdjson::SUCCESS)
    return Error{Errc::invalid, "the cluster's 409 lists no conflicts"};
  Clashes clashes;
  std::set<std::string> places, pieces;
  std::vector<simdjson::dom::element> members;
  std::set<std::string> related;
  bool is_reshaped = false, is_only_related = true, may_have_an_heir = false;
  for (const simdjson::dom::element clash : listed) {
    members.push_back(clash);
    for (const std::string_view place : clash["contested"])
      places.emplace(place.empty() ? "the feature" : place);
    is_only_related &= clash["related"].is_array() && !clash["pieces"].is_array();
    may_have_an_heir |= clash["reshaped"].is_bool() && clash["theirs"].is_null();
    is_reshaped |= clash["reshaped"].is_bool();
    if (clash["related"].is_array()) {
      clashes.has_pieces = true;
      seen_ = std::max(seen_, simdjson::minify(clash["seen"]));
      for (const simdjson::dom::element one : clash["related"]) {
        const std::string name =
            fmt::format("{} of {}", simdjson::minify(one["id"]), simdjson::minify(one["collection"]));
        (one["merged"].is_null() ? clashes.deleted : related).insert(name);
      }
    }
    if (!clash["pieces"].is_array()) continue;
    clashes.has_pieces = true;
    for (const simdjson::dom::element piece : clash["pieces"]) {
      members.push_back(piece);
      if (piece["theirs"].is_object()) pieces.insert(simdjson::minify(piece["id"]));
      if (piece["theirs"].is_object() && piece["merged"].is_null())
        clashes.deleted.insert(simdjson::minify(piece["id"]));
    }
  }
  const auto is_merged = [](simdjson::dom::element member) {
    return member["merged"].error() == simdjson::SUCCESS;
  };
  // The cluster can give their fixes to a feature that comes back only once it has been shown that feature.
  bool shows_more = false;
  for (const simdjson::dom::element member : members) {
    if (is_merged(member)) continue;
    const std::string id = simdjson::minify(member["id"]);
    const std::string name = name_of_client_id(id);
    for (const FeatureId key : {id_for_name(name), parse_id(name).value_or(FeatureId{})}) {
      const ExportBase::Entry* entry = base != nullptr ? base->find(key) : nullptr;
      if (entry == nullptr || entry->stored.empty() || own_.contains(name)) continue;
      const Bytes& own = own_[name] = to_geojson(Feature(entry->stored));
      set(id, etag_json(entry->version), own, own);
      shows_more = true;
    }
    clashes.is_answered &= own_.contains(name);
  }
  const auto answer = [&](simdjson::dom::element member) {
    const auto text_of = [&](std::string_view key) {
      return member[key].is_object() || member[key].is_string() ? simdjson::minify(member[key]) : "";
    };
    const std::string id = simdjson::minify(member["id"]);
    const auto own = own_.find(name_of_client_id(id));
    set(id, text_of("etag"), text_of("theirs"),
        is_merged(member) || own == own_.end() ? text_of("merged") : own->second, seen_);
  };
  if (!shows_more) std::ranges::for_each(members, answer);
  clashes.has_pieces |= is_reshaped;
  clashes.description =
      is_reshaped ? "the map has changed its /geometry since the export, so the edit may be for other ground"
                  : fmt::format("both the file and the map have changed {} since the export",
                                fmt::join(places, ", "));
  if (is_only_related)
    clashes.description = "the map has changed what a reference ties to it since the export";
  if (!pieces.empty())
    clashes.description += fmt::format(", in it or in its pieces {}", fmt::join(pieces, ", "));
  if (!related.empty())
    clashes.description += fmt::format(". It also concerns {}, by a reference", fmt::join(related, ", "));
  if (!clashes.deleted.empty() && clashes.is_answered)
    clashes.description += fmt::format(". --overwrite would delete {}", fmt::join(clashes.deleted, ", "));
  if (!clashes.is_answered)
    clashes.description +=
        ". It has been joined with a feature that the export lacks, so --overwrite cannot help: export again";
  if (may_have_an_heir) {
    clashes.is_answered = false;
    clashes.description =
        "it has gone since the export, and another feature may have its ground, so --overwrite cannot help: "
        "export again";
  }
  return clashes;
}

}  // namespace varde
