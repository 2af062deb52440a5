#include "shard/changes.h"

#include "shard/overlay.h"

namespace varde {

void collect_changes(const Store& store, const ChangesRequest& request, const Predicate& read,
                     ChangeMarks& marks) {
  const CollectionId collection = read.query().collection;
  const auto collect = [&](Lifetimes lifetimes, Timestamp Version::* when, Timestamp Lifetimes::* last) {
    store.scan(live_layer(collection), read.area(), lifetimes, {}, [&](const Version& version) {
      const ChangeMark mark{request.net ? request.until : version.*when, collection, version.feature.id()};
      const bool beyond = marks.size() >= request.limit && marks.rbegin()->first < mark;
      if (mark < request.from || beyond || !read.matches(version.feature)) return true;
      marks.emplace(mark, version.feature.client_id());
      if (marks.size() > request.limit) marks.erase(std::prev(marks.end()));
      if (marks.size() == request.limit && !request.net) lifetimes.*last = marks.rbegin()->first.at;
      return true;
    });
  };
  const Timestamp since = request.since, until = request.until;
  collect({.begun_after = since, .begun_by = until, .ended_after = request.net ? until : kNever},
          &Version::begin, &Lifetimes::begun_by);
  collect({.begun_by = request.net ? since : kForever, .ended_after = since, .ended_by = until},
          &Version::end, &Lifetimes::ended_by);
}

}  // namespace varde
