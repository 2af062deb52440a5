#include "check/track_layer.h"

#include <fmt/ranges.h>
#include <simdjson.h>

#include <ranges>

#include "check/timeline.h"
#include "map/feature/feature.h"

namespace varde::check {
namespace {

using Json = simdjson::dom::element;

std::string statement_of(const Change& one) {
  if (!one.is_stated) return "";
  return one.before ? fmt::format(R"(,"joinedFrom":["{}"])", one.source)
                    : fmt::format(R"(,"splitFrom":"{}")", one.source);
}

// The fields in which it differs from the other.
std::string properties_of(const Stretch& one, const Stretch& other) {
  std::vector<std::string> fields;
  for (size_t field = 0; field < one.values.size(); ++field) {
    if (one.values[field] != other.values[field])
      fields.push_back(fmt::format(R"("{}":{})", kFieldNames[field], one.values[field]));
  }
  return fmt::format(R"("properties":{{{}}})", fmt::join(fields, ","));
}

std::string id_in(Json object) { return std::string(std::string_view(object["id"])); }

Stretch stretch_in(Json feature, int32_t scale) {
  const Json coordinates = feature["geometry"]["coordinates"];
  const Json path = coordinates.at(0).at(0).is_array() ? Json(coordinates.at(0)) : coordinates;
  const auto steps = [&](double distance) { return static_cast<int>(distance / kLatticeStep) / scale; };
  Course course{steps(double(path.at(0).at(1)) - latitude(0)) / 3,
                steps(double(path.at(0).at(0)) - longitude(0)),
                steps(double(path.at(1).at(0)) - longitude(0))};
  for (const Json vertex : path) {
    if (course.track != kWindingTrack) break;
    course.to = steps(double(vertex.at(0)) - longitude(0));
    if (double(vertex.at(1)) != latitude(3 * course.track * scale)) course.aside |= 1U << course.to;
  }
  return {course, {uint64_t(feature["properties"]["a"]), uint64_t(feature["properties"]["b"])}};
}

}  // namespace

TrackLayer::TrackLayer(std::string_view name, const WorkloadOptions& options)
    : name_(fmt::format("{}{}", kSidePrefix, name)), scale_(std::max(options.map_size / kCells, 1)) {}

Task<Done> TrackLayer::create(User& user) {
  has_client_ids_ = user.random().chance(0.5);
  co_await settle(user,
                  post("/collections", fmt::format(R"({{"id":"{}","ids":"{}","historySeconds":3600}})", name_,
                                                   has_client_ids_ ? "client" : "server")),
                  {201});
  co_return Done{};
}

Task<> TrackLayer::reset(User& user, Stretches old) {
  std::vector<std::string> writes;
  for (const auto& [id, one] : old) writes.push_back(write_of({id, one}));
  for (int track = 0; track < kTracks; ++track)
    writes.push_back(write_of({new_id(user.random()), {}, Stretch{{track, 0, kCells}, {1, 2}}}));
  co_await settle(user, transaction_of(writes), {200});
}

std::string TrackLayer::new_id(Random& random) const {
  const double x = longitude(static_cast<int32_t>(random.below(kCells)) * scale_);
  const Key home = first_key(to_grid(Box{x, latitude(0), x, latitude(0)}));
  return has_client_ids_ ? fmt::format("p{:x}", random.next()) : format_id({home, random.next()});
}

std::vector<Change> TrackLayer::changes_of(const Stroke& stroke, const Stretches& map, Random& random) {
  std::vector<Change> changes = check::changes_of(stroke, map, {new_id(random), new_id(random)});
  for (const Change& one : changes) {
    if (one.before && !one.source.empty())
      joins_.push_back({one.id, one.source, stroke.kind == Stroke::Kind::join});
  }
  return changes;
}

void TrackLayer::note_pieces(std::span<const Change> changes) {
  for (const Change& one : changes) {
    if (!one.before && !one.source.empty()) lineage_[one.id] = one.source;
  }
}

std::string TrackLayer::geometry_of(const Course& course) const {
  const auto at = [&](int cell, int up) {
    return fmt::format("[{},{}]", longitude(cell * scale_), latitude(3 * course.track * scale_ + up));
  };
  if (course.track % 2 == 1)
    return fmt::format(R"({{"type":"Polygon","coordinates":[[{0},{1},{2},{3},{0}]]}})", at(course.from, 0),
                       at(course.to, 0), at(course.to, 1), at(course.from, 1));
  std::vector<std::string> vertices;
  const int step = course.track == kWindingTrack ? 1 : course.to - course.from;
  for (int place = course.from; place <= course.to; place += step)
    vertices.push_back(at(place, course.is_aside(place) ? scale_ : 0));
  return fmt::format(R"({{"type":"LineString","coordinates":[{}]}})", fmt::join(vertices, ","));
}

std::string TrackLayer::feature_of(const Stretch& one, const std::string& id) const {
  return fmt::format(R"({{"type":"Feature",{}"geometry":{},"properties":{{"{}":1,"a":{},"b":{}}}}})",
                     id.empty() ? "" : fmt::format(R"("id":"{}",)", id), geometry_of(one.course),
                     kConvertedField, one.values[0], one.values[1]);
}

std::string TrackLayer::write_of(const Change& one, const std::string& etag) const {
  std::string text = fmt::format(R"({{"collection":"{}"{})", name_, statement_of(one));
  if (!one.before)
    return text + fmt::format(R"(,"op":"insert","feature":{}}})", feature_of(*one.after, one.id));
  text += fmt::format(R"(,"id":"{}"{})", one.id, etag.empty() ? "" : R"(,"ifMatch":)" + etag);
  if (!one.after) return text + R"(,"op":"delete"})";
  const bool moves = one.before->course != one.after->course;
  return text + fmt::format(R"(,"op":"update","patch":{{{}{}}}}})",
                            moves ? fmt::format(R"("geometry":{},)", geometry_of(one.after->course)) : "",
                            properties_of(*one.after, *one.before));
}

OfflineFile::Row TrackLayer::row_of(const Change& one, const std::string& etag) const {
  OfflineFile::Row row{etag, one.before ? feature_of(*one.before) : "",
                       one.after ? feature_of(*one.after) : ""};
  if (one.before && one.after && one.before->course == one.after->course)
    row.brief = fmt::format(R"(,"base":{{{}}},"mine":{{"type":"Feature",{}}})",
                            properties_of(*one.before, *one.after), properties_of(*one.after, *one.before));
  row.more = statement_of(one);
  return row;
}

std::vector<ListedClash> TrackLayer::clashes_in(const Listing& listing) const {
  simdjson::dom::parser parser;
  const auto stretch = [&](const std::string& json) {
    return json.empty() ? std::nullopt : std::optional(stretch_in(parser.parse(json), scale_));
  };
  std::vector<ListedClash> clashes;
  for (const Dispute& one : listing) {
    clashes.push_back({one.name.second, {}, one.contested, one.answer});
    for (const auto& [name, member] : one.members)
      clashes.back().members[name.second] = {stretch(member.theirs), stretch(member.merged),
                                             member.shows_merged};
  }
  return clashes;
}

Task<std::optional<TrackMap>> TrackLayer::read(User& user, std::string root, std::optional<Timestamp> at) {
  const std::optional<Reply> page = co_await read_whole(user, root, name_, at);
  if (!page) co_return std::nullopt;
  TrackMap map{page->document.snapshot.value()};
  std::array<std::array<int, kCells>, kTracks> counts{};
  simdjson::dom::parser parser;
  for (const Json feature : parser.parse(page->response.body)["features"]) {
    const std::string id = id_in(feature);
    const Course course = (map.stretches[id] = stretch_in(feature, scale_)).course;
    map.etags[id] = simdjson::minify(feature["etag"]);
    for (int cell = course.from; cell < course.to; ++cell) ++counts[course.track][cell];
  }
  for (int track = 0; track < kTracks && root.empty() && !map.stretches.empty(); ++track) {
    if (std::ranges::count(counts[track], 1) != kCells) miscovered_.emplace(map.at, track);
  }
  // No stroke fits a map that is doubled or has gaps.
  if (!at && !miscovered_.empty()) co_return std::nullopt;
  co_return map;
}

Task<> TrackLayer::note_commit(User& user, Errand errand, const Reply& reply, Merge merge) {
  const Timestamp at = reply.document.commit.value();
  Landing& landing = landings_.emplace(at, Landing{errand, reply.call.sent})->second;
  landing.before = co_await read(user, "", at - 1ns);
  landing.after = co_await read(user, "", at);
  if (!landing.before || !landing.after) co_return;
  merge.theirs = landing.before->stretches;
  merge.result = landing.after->stretches;
  merges_.push_back({std::move(errand), std::move(merge), at, joins_.size(), /*is_commit=*/true});
}

void TrackLayer::note_merge(const Errand& errand, Merge merge, Timestamp at) {
  merges_.push_back({errand, std::move(merge), at, joins_.size()});
}

void TrackLayer::note_listing(const Errand& errand, Merge merge, Timestamp since, const Reply& reply) {
  if (errand.is_plain) listings_.push_back({errand, std::move(merge), since, 0, false, reply.call.answered});
}

// Its last commits up to a time.
std::string TrackLayer::story_of(int track, Timestamp until) const {
  constexpr size_t kTold = 9;
  std::vector<std::string> lines;
  for (const auto& [at, landing] : landings_) {
    if (at <= until && landing.errand.track == track && landing.after)
      lines.push_back(fmt::format("\n  {} {}:{}", describe(at), landing.errand.what,
                                  describe(landing.after->stretches, track)));
  }
  return fmt::to_string(fmt::join(std::span(lines).last(std::min(kTold, lines.size())), ""));
}

std::string TrackLayer::story_of(const Step& step, Timestamp until) const {
  const auto row = [&](const Stretches& side) { return describe(side, step.errand.track); };
  const Merge& merge = step.merge;
  std::string story = fmt::format("\n  base:  {}\n  mine:  {}\n  theirs:{}\n  result:{}", row(merge.base),
                                  row(merge.mine), row(merge.theirs), row(merge.result));
  for (const ListedClash& clash : merge.clashes)
    story += fmt::format("\n  {} contests {}: {}", std::views::keys(clash.members), clash.contested,
                         name_of(clash.answer));
  return story + story_of(step.errand.track, until);
}

// A thing that takes ground from another becomes one with it, and so does one that is swallowed.
Lineage TrackLayer::lineage_of(const Step& step) const {
  Lineage lineage = lineage_;
  const auto unite = [&](const std::string& id, const std::string& other) {
    const std::string thing = thing_of(id, lineage);
    const auto is_it = [&](const auto& one) { return thing_of(one.first, lineage) == thing; };
    if (thing != thing_of(other, lineage) && std::ranges::none_of(step.merge.base, is_it))
      lineage[thing] = other;
  };
  for (const auto& [heir, source, swallows] : std::span(joins_).first(step.joins)) {
    unite(heir, source);
    if (swallows) unite(source, heir);
  }
  return lineage;
}

// Plain splits and fixes must merge, unless they are rivals at some spot.
bool TrackLayer::is_needless(const Step& listing, const ListedClash& clash) const {
  const std::set<Spot> ground = ground_of(listing.merge, clash);
  const auto may_raise_a_doubt = [&](const auto& entry) {
    const Landing& other = entry.second;
    if (other.errand.is_plain || other.errand.track != listing.errand.track || other.sent > listing.answered)
      return false;
    return !other.before || !other.after || std::ranges::any_of(ground, [&](Spot spot) {
      return differ_at(other.before->stretches, other.after->stretches, spot);
    });
  };
  return !clash.contested.empty() && !has_rival_changes(listing.merge, clash) &&
         std::none_of(landings_.upper_bound(listing.at), landings_.end(), may_raise_a_doubt);
}

std::vector<Violation> TrackLayer::find_violations() const {
  // What follows a doubled stretch is bound to be wrong too.
  const Timestamp sound_until = miscovered_.empty() ? kForever : miscovered_.begin()->first;
  for (const Step& step : merges_) {
    if (step.at > sound_until || (step.is_commit && landings_.count(step.at) > 1)) continue;
    if (const std::optional<std::string> breach = find_breach(step.merge, lineage_of(step)))
      return {{"pieces",
               fmt::format("{}, by {} of {} at {}{}", *breach, step.is_commit ? "the commit" : "an answer",
                           step.errand.what, describe(step.at), story_of(step, step.at))}};
  }
  if (!miscovered_.empty()) {
    const int track = miscovered_.begin()->second;
    return {{"pieces", fmt::format("at {}, some of track {} is doubled or missing{}", describe(sound_until),
                                   track, story_of(track, sound_until))}};
  }
  for (const Step& listing : listings_) {
    if (std::ranges::any_of(listing.merge.clashes,
                            [&](const auto& one) { return is_needless(listing, one); }))
      return {{"refusal", fmt::format("a needless question about {}, drawn at {}{}", listing.errand.what,
                                      describe(listing.at), story_of(listing, listing.at))}};
  }
  return {};
}

}  // namespace varde::check
