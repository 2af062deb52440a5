#include "replication/raft/log.h"

#include "base/codec.h"

namespace varde::raft {

Log::Log(EntryId start, Membership members) : start_(start) {
  memberships_.emplace_back(start.index, std::move(members));
}

const Log::Entry& Log::entry(Index index) const {
  VARDE_CHECK(index > start_.index && index - start_.index <= entries_.size());
  return entries_[index - start_.index - 1];
}

EntryId Log::id(Index index) const {
  return index == start_.index ? start_ : EntryId{entry(index).term, index};
}

bool Log::holds(EntryId entry) const {
  return entry.index >= start_.index && entry.index <= last().index && id(entry.index) == entry;
}

EntryView Log::at(Index index) const {
  const Entry& found = entry(index);
  return {found.term, found.kind, found.data};
}

std::vector<EntryView> Log::read(Index first, uint64_t max_bytes) const {
  std::vector<EntryView> views;
  for (Index index = first, end = last().index; index <= end; index = index + 1) {
    if (!views.empty() && bytes(first - 1, index) > max_bytes) break;
    views.push_back(at(index));
  }
  return views;
}

std::optional<EntryId> Log::last_within(EntryId bound) const {
  if (bound.index < start_.index || bound.term < start_.term) return std::nullopt;
  const auto above = std::ranges::upper_bound(entries_, bound.term, {}, &Entry::term);
  return id(std::min(bound.index, start_.index + (above - entries_.begin())));
}

uint64_t Log::end_of(Index index) const {
  index = std::min(index, start_.index + entries_.size());
  return index <= start_.index ? start_end_ : entry(index).end;
}

uint64_t Log::bytes(Index after, Index upto) const { return upto > after ? end_of(upto) - end_of(after) : 0; }

const Membership& Log::members_at(Index index) const {
  auto found = memberships_.rbegin();
  while (found->first > index && found + 1 != memberships_.rend()) ++found;
  return found->second;
}

Index Log::append(Term term, Kind kind, Bytes data) {
  const EntryId prev = last();
  VARDE_CHECK(term >= prev.term);
  if (kind == Kind::members) memberships_.emplace_back(prev.index + 1, decode_trusted<Membership>(data));
  const uint64_t end = end_of(prev.index) + sizeof(Entry) + data.size();
  entries_.push_back({term, kind, std::move(data), end});
  return prev.index + 1;
}

void Log::drop_after(Index index) {
  VARDE_CHECK(index >= start_.index);
  while (last().index > index) entries_.pop_back();
  while (members_index() > index) memberships_.pop_back();
}

void Log::drop_through(Index index) {
  if (index <= start_.index) return;
  const EntryId start = id(index);
  start_end_ = end_of(index);
  entries_.erase(entries_.begin(), entries_.begin() + static_cast<ptrdiff_t>(index - start_.index));
  start_ = start;
  while (memberships_.size() > 1 && memberships_[1].first <= index) memberships_.erase(memberships_.begin());
}

}  // namespace varde::raft
