#include "map/rules/filler.h"

#include <fmt/chrono.h>

#include <cmath>

#include "base/effort.h"
#include "base/hash.h"
#include "base/numbers.h"
#include "base/rules.h"
#include "map/feature/geometry_traits.h"
#include "map/feature/json.h"
#include "map/geo/measures.h"

namespace varde::rules {
namespace {

using enum Filling::Kind;

constexpr std::array<std::string_view, 6> kNames{"", "uuid", "modified", "author", "length", "area"};
constexpr size_t kMostFillings = 256, kLongestUuid = 256;

bool is_measure(const Filling& filling) { return filling.kind == length || filling.kind == area; }
bool is_stamp(const Filling& filling) { return filling.kind == modified || filling.kind == author; }

BytesView value_in(std::optional<Feature> feature, const std::string& field) {
  return feature ? json::find(feature->properties(), json::quote(field)) : BytesView();
}

bool is_null(BytesView value) { return value.empty() || value == "null"; }

// Gives the fields their values, in their places. An empty value takes the field away.
Bytes with_values(Feature feature, std::vector<std::pair<Bytes, Bytes>> values) {
  json::ObjectWriter out;
  bool differs = false;
  for (json::Members walk(feature.properties()); const auto member = walk.next();) {
    const auto given = std::ranges::find(values, member->key, &std::pair<Bytes, Bytes>::first);
    if (given == values.end()) {
      out.add(*member);
      continue;
    }
    differs |= given->second != member->value;
    if (!given->second.empty()) out.add({member->key, std::exchange(given->second, {})});
  }
  for (const auto& [key, value] : values) {
    differs |= !value.empty();
    if (!value.empty()) out.add({key, value});
  }
  return differs ? with_properties(feature, out.finish()) : Bytes(feature.bytes());
}

std::optional<double> measure(Feature feature, const Filling& filling) {
  if (!feature.has_geometry()) return std::nullopt;
  const Geometry geometry = feature.geometry();
  const double value = filling.kind == length ? length_of(geometry, filling.of_degrees)
                                              : area_of(geometry, filling.of_degrees);
  return std::isfinite(value) ? std::optional(value) : std::nullopt;
}

Bytes measured(Feature feature, const Filling& filling) {
  constexpr double kThousandths = 1000, kExact = 1e15;
  const std::optional<double> value = measure(feature, filling);
  if (!value) return {};
  if (filling.is_whole && *value < kExact) return std::to_string(std::llround(*value));
  std::array<char, json::kMaxDoubleChars> text{};
  const double rounded = *value < kExact ? std::round(*value * kThousandths) / kThousandths : *value;
  return {text.data(), json::write_double(text.data(), rounded)};
}

// Version 4 of RFC 9562.
Bytes new_uuid(const Filler::Occasion& occasion, FeatureId id, const std::string& field) {
  const auto [high, low] = hash128(fmt::format("{} {} {} {}", occasion.seed, id.home, id.tag, field));
  return fmt::format(R"("{:08x}-{:04x}-4{:03x}-{:04x}-{:012x}")", high >> 32, high >> 16 & 0xffff,
                     high & 0xfff, (low >> 48 & 0x3fff) | 0x8000, low & 0xffff'ffff'ffff);
}

// GIS clients keep no more than milliseconds.
Bytes time_of(Timestamp date) {
  const auto time = std::chrono::floor<std::chrono::milliseconds>(Duration(raw(date)));
  return fmt::format(R"("{:%FT%T}.{:03}Z")", fmt::gmtime(static_cast<time_t>(time / 1s)),
                     (time % 1s).count());
}

bool allows(BytesView definition, BytesView type) {
  const BytesView types = json::find(definition, R"("type")");
  return types.find(type) != BytesView::npos;
}

// As Part 5 of OGC API - Features marks one.
bool is_reference(BytesView definition) {
  return json::find(definition, R"("x-ogc-role")") == R"("reference")" ||
         !json::find(definition, R"("x-ogc-collectionId")").empty() ||
         !json::find(definition, R"("x-ogc-uriTemplate")").empty();
}

Result<std::optional<Filling>> filling_in(std::string field, BytesView definition, bool in_degrees) {
  BytesView named = json::find(definition, R"("x-varde-generated")");
  const BytesView value = json::find(definition, R"("default")");
  // Nobody may type it, so it has to come from the server, unless it is another feature's.
  if (named.empty() && is_null(value) && json::find(definition, R"("readOnly")") == "true" &&
      json::find(definition, R"("format")") == R"("uuid")" && !is_reference(definition))
    named = R"("uuid")";
  if (named.empty() || named == "false") {
    if (is_null(value) || field == "geometry") return std::nullopt;
    return std::optional(
        Filling{std::move(field), by_default, Bytes(value), allows(definition, R"("null")")});
  }
  const auto refusal = [&](std::string_view complaint) {
    return fail(Errc::unprocessable, "schema.properties.{} {}", field, complaint);
  };
  Filling filling{field, kind_named(named.starts_with('"') ? json::unquote(named) : "")};
  if (filling.kind == by_default)
    return refusal(
        R"(has an "x-varde-generated" that is not "uuid", "modified", "author", "length" or "area")");
  if (field == "geometry" || !is_null(value))
    return refusal("cannot be generated, since it is the geometry or has a default");
  const bool has_no_type = json::find(definition, R"("type")").empty();
  if (!is_measure(filling)) {
    if (!has_no_type && !allows(definition, R"("string")"))
      return refusal("must be of type string to be generated so");
    return std::optional(filling);
  }
  filling.is_whole = !has_no_type && !allows(definition, R"("number")");
  filling.of_degrees = in_degrees;
  if (filling.is_whole && !allows(definition, R"("integer")"))
    return refusal("must be of type number or integer to be generated so");
  return std::optional(filling);
}

}  // namespace

std::string_view name_of(Filling::Kind kind) { return kNames.at(static_cast<size_t>(kind)); }

Filling::Kind kind_named(std::string_view name) {
  const auto* const found = std::ranges::find(kNames, name);
  return found == kNames.end() ? by_default : static_cast<Filling::Kind>(found - kNames.begin());
}

bool can_be_checked(const Filling& filling) { return filling.kind == uuid || is_measure(filling); }

BytesView uuid_in(Feature feature, const std::string& field) {
  const BytesView value = value_in(feature, field);
  return value.starts_with('"') && value.size() > 2 && value.size() <= kLongestUuid + 2 ? value : BytesView();
}

Result<std::vector<Filling>> fillings_in(BytesView properties, bool in_degrees) {
  const Bytes stored = TRY(make_feature({}, properties.empty() ? "{}" : properties));
  std::vector<Filling> fillings;
  for (const auto& [key, definition] : json::members(Feature(stored).properties())) {
    if (std::optional<Filling> filling = TRY(filling_in(json::unquote(key), definition, in_degrees)))
      fillings.push_back(*std::move(filling));
  }
  if (fillings.size() > kMostFillings)
    return fail(Errc::too_large, "a schema may have {} defaults and generated fields at most", kMostFillings);
  return fillings;
}

Filler::Filler(std::vector<Filling> fillings) : fillings_(std::move(fillings)) {
  for (const Filling& one : fillings_) {
    if (one.kind == by_default) continue;
    generated_.properties.insert(one.field);
    marks_.push_back(
        static_cast<uint32_t>(hash64(fmt::format("{} {} {}", name_of(one.kind), one.is_whole, one.field))));
  }
  std::ranges::sort(marks_);
}

std::vector<std::string> Filler::decided_by(const FieldSet& written) const {
  std::vector<std::string> fields;
  for (const Filling& one : fillings_) {
    if (is_stamp(one) || (is_measure(one) && written.geometry)) fields.push_back(one.field);
  }
  return fields;
}

Bytes Filler::with_defaults(Feature added) const {
  std::vector<std::pair<Bytes, Bytes>> values;
  for (const Filling& one : fillings_) {
    if (one.kind != by_default) continue;
    const BytesView given = value_in(added, one.field);
    if (one.keeps_null ? given.empty() : is_null(given))
      values.emplace_back(json::quote(one.field), one.value);
  }
  return with_values(added, std::move(values));
}

Bytes Filler::with_defaults_of(Feature replaced, Feature sent) const {
  const Bytes filled = with_defaults(sent);
  std::vector<std::pair<Bytes, Bytes>> values;
  for (const Filling& one : fillings_) {
    if (one.kind == by_default && is_null(value_in(sent, one.field)) &&
        same_field(replaced, Feature(filled), one.field))
      values.emplace_back(json::quote(one.field), value_in(Feature(filled), one.field));
  }
  return with_values(sent, std::move(values));
}

Bytes Filler::with_nulls(Feature added, const std::set<std::string>& empty) const {
  std::vector<std::pair<Bytes, Bytes>> values;
  for (const Filling& one : fillings_) {
    if (one.keeps_null && value_in(added, one.field).empty() && empty.contains(one.field))
      values.emplace_back(json::quote(one.field), "null");
  }
  return with_values(added, std::move(values));
}

Status Filler::check_keeps_uuids(std::optional<Feature> before, Feature after,
                                 const Occasion& occasion) const {
  for (const Filling& one : fillings_) {
    const BytesView given = one.kind == uuid ? value_in(after, one.field) : BytesView();
    if (is_null(given) || given == R"("")") continue;
    const Bytes name = json::excerpt(one.field);
    if (uuid_in(after, one.field).empty())
      return fail(Errc::unprocessable, "its {} is no text of up to {} bytes, as a UUID is", name,
                  kLongestUuid);
    if (occasion.taken.contains(one.field))
      return fail(Errc::unprocessable, "another feature has its {}, {}", name, given);
    if (const BytesView own = before ? uuid_in(*before, one.field) : BytesView();
        !own.empty() && own != given)
      return fail(Errc::unprocessable,
                  "its {} is {}, but the feature with its id has {}, which never changes", name, given, own);
  }
  return Done{};
}

Bytes Filler::fill(std::optional<Feature> base, std::optional<Feature> before, Feature after,
                   const Occasion& occasion) const {
  // A write that changes nothing, or takes a workspace's change back, is no edit.
  std::optional<Feature> unedited;
  if (std::ranges::any_of(fillings_, is_stamp)) {
    if (base && differ_only_in_generated(*base, after))
      unedited = base;
    else if (before && !occasion.is_overdue && differ_only_in_generated(*before, after))
      unedited = before;
  }
  std::vector<std::pair<Bytes, Bytes>> values;
  for (const Filling& one : fillings_) {
    if (one.kind == by_default) continue;
    Bytes& value = values.emplace_back(json::quote(one.field), Bytes()).second;
    if (one.kind == uuid) {
      if (before) value = uuid_in(*before, one.field);
      if (value.empty() && !occasion.taken.contains(one.field)) value = uuid_in(after, one.field);
      if (value.empty()) value = new_uuid(occasion, after.id(), one.field);
    } else if (is_measure(one)) {
      value = measured(after, one);
    } else if (unedited) {
      value = value_in(unedited, one.field);
    } else if (one.kind == modified) {
      value = time_of(occasion.date);
    } else if (!occasion.author.empty()) {
      value = json::quote(occasion.author);
    }
  }
  return with_values(after, std::move(values));
}

Duration Filler::cost(Feature feature) const {
  Duration kilobyte{};
  for (const Filling& one : fillings_) {
    if (is_measure(one)) kilobyte += one.of_degrees ? 300us : 5us;
  }
  return per_kilobyte(kilobyte, packed_geometry_of(feature).size()) +
         (300ns + per_kilobyte(3us, feature.properties().size())) * fillings_.size();
}

std::optional<Fault> Filler::check(Feature feature) const {
  for (const Filling& one : fillings_) {
    const BytesView value = value_in(feature, one.field);
    if (!can_be_checked(one) || is_null(value)) continue;
    const auto fault = [&](std::string complaint) {
      return Fault{Fault::Kind::generated, one.field,
                   fmt::format("{} {}", json::quote(one.field), complaint)};
    };
    if (one.kind == uuid) {
      if (!uuid_in(feature, one.field).empty()) continue;
      return fault(fmt::format("must be null or a text of 1 to {} bytes, to serve as a UUID", kLongestUuid));
    }
    // Another program may have rounded it, or have taken it on the ellipsoid.
    constexpr double kRounding = 0.5, kShare = 0.005;
    const std::optional<double> stated = parse_number<double>(value), real = measure(feature, one);
    if (!stated || std::abs(*stated - real.value_or(0)) > kRounding + kShare * real.value_or(0))
      return fault(
          fmt::format("must be null or its {}, which is {:.3f}", name_of(one.kind), real.value_or(0)));
  }
  return std::nullopt;
}

Bytes Filler::without_generated(Feature feature) const {
  std::vector<std::pair<Bytes, Bytes>> values;
  for (const std::string& field : generated_.properties) values.emplace_back(json::quote(field), Bytes());
  return with_values(feature, std::move(values));
}

Bytes Filler::without_filled(Feature feature) const {
  if (!fillings_.empty() && feature.properties() == "null") return with_properties(feature, "{}");
  std::vector<std::pair<Bytes, Bytes>> values;
  for (const Filling& one : fillings_) {
    const BytesView value = value_in(feature, one.field);
    if (one.kind != by_default || is_null(value) || value == one.value)
      values.emplace_back(json::quote(one.field), Bytes());
  }
  return with_values(feature, std::move(values));
}

bool Filler::differ_only_in_generated(Feature a, Feature b) const {
  return packed_geometry_of(a) == packed_geometry_of(b) &&
         same_feature(Feature(without_generated(a)), Feature(without_generated(b)));
}

Bytes Filler::restore(Feature merged, std::optional<Feature> mine, std::optional<Feature> theirs,
                      std::optional<Feature> writer) const {
  if (theirs && merged.bytes() == without_generated(*theirs)) return Bytes(theirs->bytes());
  const bool is_theirs = theirs && differ_only_in_generated(merged, *theirs);
  std::vector<std::pair<Bytes, Bytes>> values;
  for (const Filling& one : fillings_) {
    if (one.kind == by_default) continue;
    Bytes& value = values.emplace_back(json::quote(one.field), Bytes()).second;
    if (is_stamp(one)) {
      value = value_in(is_theirs ? theirs : writer, one.field);
      continue;
    }
    for (const std::optional<Feature>& side : {theirs, mine}) {
      if (side && is_null(value) &&
          (one.kind == uuid || packed_geometry_of(*side) == packed_geometry_of(merged) ||
           !enforced("measures-follow-merges")))
        value = value_in(side, one.field);
    }
  }
  return with_values(merged, std::move(values));
}

Merged Filler::merge(const std::optional<Bytes>& base, const std::optional<Bytes>& mine,
                     const std::optional<Bytes>& theirs) const {
  if (generated_.empty() || theirs == base || mine == base) return merge_changes(base, mine, theirs);
  const auto bare = [&](const std::optional<Bytes>& side) {
    return side ? std::optional(without_generated(Feature(*side))) : std::nullopt;
  };
  Merged merged = merge_changes(bare(base), bare(mine), bare(theirs));
  const std::optional<Feature> own(mine);
  if (merged.feature)
    merged.feature = restore(Feature(*merged.feature), own, std::optional<Feature>(theirs), own);
  return merged;
}

}  // namespace varde::rules
