#include "coordinator/archive/upkeep.h"

#include <deque>

#include "coordinator/archive/chain.h"
#include "coordinator/archive/losses.h"
#include "shard/protocol/archive.h"

namespace varde::archive {
namespace {

constexpr uint64_t kLinksInAWindow = 32, kMostMergedBytes = 64 << 20;
constexpr size_t kRemovedAtOnce = 256;

// The ends of what began before the links, and then each id's versions in order.
std::vector<LayerVersion> join(std::vector<LayerVersion> all) {
  const auto row = [](const LayerVersion& version) {
    return std::pair(version.layer, Feature(version.feature).id());
  };
  std::ranges::sort(all, {}, [&](const LayerVersion& version) {
    return std::tuple(row(version), is_an_end(version) ? version.end : version.begin, !is_an_end(version));
  });
  std::vector<LayerVersion> joined;
  for (const LayerVersion& version : all) {
    if (is_an_end(version) && !joined.empty() && row(joined.back()) == row(version) &&
        joined.back().end == kForever) {
      joined.back().end = version.end;
    } else {
      joined.push_back(version);
    }
  }
  std::ranges::stable_partition(joined, is_an_end);
  return joined;
}

}  // namespace

// Fails if the reading tells nothing of the link.
Result<bool> Upkeep::is_sound(TimeSpan span, const Status& reading) {
  if (reading) return true;
  if (!reading.is(Errc::invalid) && !reading.is(Errc::not_found)) return reading.error();
  damage_.try_emplace(span, reading.error().detail);
  return false;
}

Upkeep::Damage Upkeep::take_damage() {
  spoilt_.clear();
  return std::exchange(damage_, {});
}

Status Upkeep::merge(ObjectStore& objects, std::span<const Link> links, Format format) {
  Link merged{{links.front().span.since, links.back().span.until}, links.back().precedes_a_base};
  std::deque<Bytes> contents;
  std::vector<LayerVersion> all;
  for (const Link& link : links) {
    last_read_ = link.span;
    std::ranges::copy(link.workspaces, std::back_inserter(merged.workspaces));
    for (const auto& [when, copy] : link.editions)
      merged.editions.push_back(
          {when, TRY(write_part(objects, merged.span, TRY(read_part(objects, link.span, copy))))});
    for (const Part& part : link.parts) {
      const Bytes& content = contents.emplace_back(TRY(read_part(objects, link.span, part)));
      std::ranges::copy(TRY(framed_versions(content)), std::back_inserter(all));
    }
  }
  const std::vector<LayerVersion> joined = join(std::move(all));
  // Each part has its own stage, since a restore that resumes may have had some of the links already.
  for (auto next = joined.begin(); next != joined.end();) {
    std::vector<LayerVersion> some;
    for (size_t bytes = 0; next != joined.end() && bytes < kPartBytes;)
      bytes += some.emplace_back(*next++).feature.size();
    Part& part = merged.parts.emplace_back(TRY(write_part(objects, merged.span, encode(some))));
    part.stage = static_cast<uint32_t>(merged.parts.size());
    part.home = Feature(some.front().feature).id().home;
  }
  return write_link(objects, std::move(merged), format);
}

// Nothing expires on the word of a base that someone has removed, or a part of it.
Result<Timestamp> Upkeep::oldest_to_keep(ObjectStore& objects, const Orders& orders) {
  std::erase_if(ages_, [&](const auto& base) { return !links_.contains({kNever, base.first}); });
  const std::ranges::subrange dated(links_.begin(), links_.upper_bound({kNever, orders.dated}));
  for (const TimeSpan base : std::views::reverse(dated)) {
    if (!ages_.contains(base.until)) {
      const Result<Link> link = read_link(objects, base);
      if (!TRY(is_sound(base, link ? Status(Done{}) : link.error()))) continue;
      ages_.emplace(base.until, link->age);
    }
    const Duration age = ages_.at(base.until);
    if ((age == 0s ? orders.first_age : age) >= orders.aged) continue;
    if (base != dated.front() && !TRY(is_sound(base, check_parts_are_there(objects, base)))) continue;
    return base.until;
  }
  return kNever;
}

// False if it has nothing to merge.
Result<bool> Upkeep::merge_in(ObjectStore& objects, std::span<const TimeSpan> stretch, Format format) {
  std::vector<Link> run;
  uint64_t bytes = 0;
  for (const TimeSpan span : stretch) {
    last_read_ = span;
    const Link& link = run.emplace_back(TRY(read_link(objects, span)));
    bytes += link.bytes();
    if (bytes > kMostMergedBytes || !link.whole.empty()) break;
    if (!link.precedes_a_base && span != stretch.back()) continue;
    if (run.size() > 1) {
      TRY(merge(objects, run, format));
      return true;
    }
    run.clear();
    bytes = 0;
  }
  return false;
}

// Windows are aligned powers of two, so two archivers never make links that overlap in part.
Result<bool> Upkeep::merge_some(ObjectStore& objects, std::span<const TimeSpan> path, uint64_t window,
                                Format format) {
  const auto window_of = [&](TimeSpan link) { return raw(link.until) / window; };
  for (auto first = path.begin(), last = first; first != path.end(); first = last) {
    last = std::ranges::upper_bound(first, path.end(), window_of(*first), {}, window_of);
    const std::span links(first, last);
    const TimeSpan stretch{first->since, links.back().until};
    if (last == path.end() || links.size() == 1 || settled_.contains(stretch) || spoilt_.contains(stretch))
      continue;
    const Result<bool> merged = merge_in(objects, links, format);
    if (merged && *merged) return true;
    if (merged) {
      settled_.insert(stretch);
      continue;
    }
    // The stretch stays as it is, so nothing else will look at the links after that one.
    spoilt_.insert(stretch);
    TRY(is_sound(last_read_, merged.error()));
    for (const TimeSpan span : links) TRY(is_sound(span, check_parts_are_there(objects, span)));
  }
  return false;
}

Result<bool> Upkeep::step(ObjectStore& objects, const Orders& orders) {
  std::set<TimeSpan> found = TRY(list_folders(objects));
  links_ = TRY(list_links(objects));
  const Timestamp oldest = TRY(oldest_to_keep(objects, orders));
  kept_from_ = std::max(kept_from_, oldest);
  std::erase_if(emptied_, [&](TimeSpan span) { return found.erase(span) == 0; });
  std::erase_if(settled_, [&](TimeSpan span) { return span.until < oldest; });
  found.insert(links_.begin(), links_.end());

  const std::vector<TimeSpan> path = path_to(links_, orders.head);
  std::set<Timestamp> joints{orders.head};
  for (const TimeSpan link : path) joints.insert(link.since);
  const auto is_needless = [&](TimeSpan span) {
    if (span.until > orders.head) return false;
    // One without an index may never have been finished, but its index may also be put back.
    if (is_base(span)) return span.until < oldest && span.until != orders.base;
    // One from joint to joint is on the path, or is being merged.
    const bool is_bypassed =
        span.since >= *joints.begin() && !(joints.contains(span.since) && joints.contains(span.until));
    return span.until <= oldest || is_bypassed;
  };
  size_t removed = 0;
  for (const TimeSpan span : found | std::views::filter(is_needless)) {
    TRY(objects.remove(index_name(span)));
    for (const std::string& name : TRY(objects.list(folder_name(span)))) {
      if (!is_own_name(name)) continue;
      TRY(objects.remove(folder_name(span) + '/' + name));
      if (++removed >= kRemovedAtOnce) return true;
    }
    emptied_.insert(span);
    if (++removed >= kRemovedAtOnce) return true;
  }
  const uint64_t window = std::bit_ceil(kLinksInAWindow * static_cast<uint64_t>(orders.step.count()));
  return removed > 0 || TRY(merge_some(objects, path, window, orders.format)) ||
         TRY(merge_some(objects, path, kLinksInAWindow * window, orders.format));
}

}  // namespace varde::archive
