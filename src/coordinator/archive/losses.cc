#include "coordinator/archive/losses.h"

namespace varde::archive {

Status check_parts_are_there(ObjectStore& objects, TimeSpan span) {
  Link link = TRY(read_link(objects, span));
  for (const Edition& edition : link.editions) link.parts.push_back(edition.copy);
  if (link.parts.empty()) return Done{};
  const std::vector<std::string> names = TRY(objects.list(folder_name(span)));
  for (const Part& part : link.parts) {
    const std::string name = part_name(span, part);
    // A listing may lag behind what other nodes have written.
    if (!std::ranges::binary_search(names, name.substr(name.rfind('/') + 1)))
      TRY(read_part(objects, span, part));
  }
  return Done{};
}

Result<Losses> find_losses(ObjectStore& objects, std::span<const TimeSpan> links) {
  Losses losses;
  for (const TimeSpan span : links) {
    const Status whole = check_parts_are_there(objects, span);
    if (whole) continue;
    if (!whole.is(Errc::not_found) && !whole.is(Errc::invalid)) return whole.error();
    // Upkeep removes the index first.
    const Result<Bytes> index = objects.get(index_name(span));
    if (index) losses.emplace(span, whole.error().detail);
    if (!index && !index.is(Errc::not_found)) return index.error();
  }
  return losses;
}

std::set<TimeSpan> unlisted_in(const ArchiveState& archive, const std::set<TimeSpan>& links) {
  const ArchiveProgress& progress = archive.progress;
  // What follows a base in progress is waiting for it.
  const Timestamp base = progress.base ? progress.base->at : kNever;
  const Timestamp known = base != kNever ? base : std::max(progress.until, archive.reached);
  std::set<TimeSpan> unlisted;
  for (const TimeSpan link : links) {
    const auto has_it = [&](TimeSpan listed) {
      return listed.since <= (is_base(link) ? link.until : link.since) && link.until <= listed.until;
    };
    if (link.until <= known && link != TimeSpan{kNever, base} &&
        std::ranges::none_of(progress.restorable, has_it))
      unlisted.insert(link);
  }
  return unlisted;
}

std::optional<Timestamp> keep_vanished(std::set<TimeSpan>& listed, std::span<const TimeSpan> restorable,
                                       Timestamp kept_from) {
  std::optional<Timestamp> first;
  for (auto [since, until] : std::exchange(listed, {})) {
    since = std::max(since, kept_from);
    const auto start = std::ranges::find_if(
        restorable, [&](TimeSpan span) { return span.since <= since && since <= span.until; });
    if (until < since || (start != restorable.end() && until <= start->until)) continue;
    listed.insert({since, until});
    first = std::min(first.value_or(kForever), start == restorable.end() ? since : start->until);
  }
  return first;
}

}  // namespace varde::archive
