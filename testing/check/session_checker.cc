#include "check/session_checker.h"

#include <fmt/core.h>

#include <algorithm>

namespace varde::check {
namespace {

// A call that named a place in the serial order.
struct Sighting {
  Call call;
  Timestamp at{};
  std::vector<Query> queries;  // Empty for a commit.
};

// Whether one of these, which are one client's earlier sightings, showed the change to `after`.
bool was_shown(std::span<const Sighting> earlier, const Ref& ref, const Image& before, const Version& after) {
  return std::ranges::any_of(earlier, [&](const Sighting& sighting) {
    return sighting.at >= after.at && std::ranges::any_of(sighting.queries, [&](const Query& query) {
             return query.concerns(ref) && query.shows(before) != query.shows(after.image);
           });
  });
}

void check_fresh(const Sighting& sighting, std::span<const Sighting> earlier, Timestamp highest_seen,
                 const Timeline& timeline, std::vector<Violation>& found) {
  for (const Query& query : sighting.queries) {
    timeline.visit(query, [&](const Ref& ref, const Life& life) {
      const std::span<const Version> versions = life.since(sighting.at);
      for (size_t index = 1; index < versions.size(); ++index) {
        const Image& before = versions[index - 1].image;
        const Version& missed = versions[index];
        if (query.shows(before) == query.shows(missed.image)) continue;
        const bool acknowledged = missed.call.precedes(sighting.call);
        if (!acknowledged && !(missed.at <= highest_seen && was_shown(earlier, ref, before, missed)))
          continue;
        found.push_back({acknowledged ? "fresh" : "session",
                         fmt::format("{} read {} at {}, without the change of {} at {} by {}",
                                     describe(sighting.call), describe(query), describe(sighting.at),
                                     describe(ref), describe(missed.at), describe(missed.call))});
      }
    });
  }
}

void check_start(const FeedStart& start, const Timeline& timeline, std::vector<Violation>& found) {
  timeline.visit(start.query, [&](const Ref& ref, const Life& life) {
    const std::span<const Version> versions = life.since(kNever);
    for (size_t index = 1; index < versions.size() && versions[index].at <= start.at; ++index) {
      const Version& missed = versions[index];
      if (!start.call.precedes(missed.call) ||
          start.query.shows(versions[index - 1].image) == start.query.shows(missed.image))
        continue;
      found.push_back({"feed", fmt::format("{} began to follow {} at {}, and then {} changed {} at {}",
                                           describe(start.call), describe(start.query), describe(start.at),
                                           describe(missed.call), describe(ref), describe(missed.at))});
    }
  });
}

void check_client(std::vector<Sighting> sightings, const Timeline& timeline, std::vector<Violation>& found) {
  std::ranges::sort(sightings, {}, [](const Sighting& sighting) { return sighting.call.answered; });
  std::vector<Timestamp> highest{kNever};  // Among the first so many sightings.
  for (const Sighting& sighting : sightings) highest.push_back(std::max(highest.back(), sighting.at));

  for (const Sighting& sighting : sightings) {
    const std::span<const Sighting> earlier(
        sightings.begin(), std::ranges::partition_point(sightings, [&](const Sighting& other) {
          return other.call.precedes(sighting.call);
        }));
    const Timestamp floor = highest[earlier.size()];
    if (!sighting.call.token) {
      check_fresh(sighting, earlier, floor, timeline, found);
    } else if (sighting.at < floor) {
      found.push_back({"session", fmt::format("{} went back from {} to {}", describe(sighting.call),
                                              describe(floor), describe(sighting.at))});
    }
  }
}

}  // namespace

void check_sessions(const History& history, const Timeline& timeline, std::vector<Violation>& found) {
  std::map<std::pair<uint64_t, uint32_t>, std::vector<Sighting>> clients;
  const auto add = [&](Sighting sighting) {
    clients[{sighting.call.recorder, sighting.call.client}].push_back(std::move(sighting));
  };
  for (const Read& read : history.reads) {
    if (read.snapshot && !read.of_the_past) add({read.call, *read.snapshot, {read.query}});
  }
  for (const Transaction& transaction : history.transactions) {
    if (transaction.outcome == Transaction::Outcome::committed) add({transaction.call, transaction.at});
  }
  for (const Edit& edit : history.edits) {
    if (edit.commit) add({edit.commit_call, *edit.commit});
  }
  for (const Pin& pin : history.pins) {
    const auto all_of = [&](Layer layer) { return Query{.layer = layer, .area = pin.area}; };
    add({pin.call, pin.at, {all_of(Layer::roads), all_of(Layer::buildings), all_of(Layer::parcels)}});
  }
  for (const FeedStart& start : history.feed_starts) check_start(start, timeline, found);
  for (auto& [client, sightings] : clients) check_client(std::move(sightings), timeline, found);
}

}  // namespace varde::check
