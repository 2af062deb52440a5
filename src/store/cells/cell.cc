#include "store/cells/cell.h"

#include "base/hash.h"
#include "base/prefetch.h"

namespace varde::storage {
namespace {

constexpr Duration kCopiedRow = 60ns, kCodedRow = 600ns;

size_t padded(size_t bytes) { return (bytes + alignof(CellRow) - 1) / alignof(CellRow) * alignof(CellRow); }

Bytes code_rows(std::span<const Version> versions, Codebook& codebook) {
  const Dictionary& dictionary = codebook.dictionary();
  size_t expected = 0;
  for (const Version& version : versions)
    expected += sizeof(CellRow) + padded(version.feature.bytes().size());
  charge(kCopiedRow * versions.size() + per_kilobyte(200ns, expected));
  Bytes bytes;
  bytes.reserve(expected);
  std::optional<Coder> coder;            // It remembers other dictionaries, which may not outlive this call.
  const Dictionary* same = &dictionary;  // Or another with the same entries.
  for (const auto& [feature, begin, end, hash, coded_with] : versions) {
    const size_t start = bytes.size();
    bytes.resize(start + sizeof(CellRow));
    if (coded_with != nullptr && (coded_with == same || *coded_with == dictionary)) {
      same = coded_with;
      bytes.append(feature.bytes());
    } else if (coded_with != nullptr) {
      if (!coder) coder.emplace(dictionary);
      coder->recode(feature, *coded_with, bytes);
    } else {
      charge(kCodedRow);
      codebook.code(feature, bytes);
    }
    const CellRow head{&dictionary, hash != 0 || coded_with != nullptr ? hash : hash64(feature.bytes()),
                       begin, bytes.size() - start - sizeof(CellRow)};
    std::memcpy(&bytes[start], &head, sizeof head);
    bytes.resize(padded(bytes.size()));
  }
  if (bytes.capacity() > bytes.size() + bytes.size() / 8 + 256) bytes.shrink_to_fit();
  return bytes;
}

}  // namespace

Slab::Slab(std::span<const Version> versions, std::shared_ptr<Codebook> codebook, CellBytes total)
    : codebook_(std::move(codebook)),
      bytes_(code_rows(versions, *codebook_)),
      counted_(std::move(total), sizeof(Slab) + bytes_.capacity()) {}

const CellRow* Slab::after(const CellRow* row) {
  return reinterpret_cast<const CellRow*>(reinterpret_cast<const char*>(row + 1) + padded(row->size));
}

// NOLINTNEXTLINE(*-member-init): the arrays are filled as far as they are read.
Findings::Findings(size_t batch, FunctionRef<bool(const VersionBatch&)> visit)
    : batch_(std::clamp<size_t>(batch, 1, VersionBatch::kMost - 32)), visit_(visit) {}

bool Findings::hand_over() {
  union Batch {
    Batch() {}  // NOLINT(*-equals-default): a Version has no default.
    std::array<Version, VersionBatch::kMost> versions;
  } batch;
  const size_t count = std::exchange(count_, 0);
  for (size_t index = 0; index < count; ++index) {
    const CellRow& row = *rows_[index];
    batch.versions[index] = {row.feature(), row.begin, ends_[index], row.hash, row.dictionary};
  }
  return count == 0 || visit_({std::span(batch.versions).first(count),
                               std::span(on_edge_).first(std::exchange(count_on_edge_, 0))});
}

Cell::Cell(Square square, Timestamp since, size_t rows, std::shared_ptr<Codebook> codebook,
           const CellBytes& total)
    : square_(square),
      since_(since),
      most_rows_(rows + kMostAddedRows),
      codebook_(std::move(codebook)),
      counted_(total, sizeof(Cell) + (most_rows_ / kGroupRows + 1) * sizeof(Group)) {
  VARDE_CHECK(rows <= kMostBuiltRows);
  groups_.reserve(rows / kGroupRows + 1);
}

Cell::Cell(const Cell& other, const CellBytes& total)
    : square_(other.square_),
      uses_(other.uses_.load(std::memory_order_relaxed)),
      unread_changes_(other.unread_changes_),
      since_(other.since_),
      groups_(other.groups_),
      bounds_(other.bounds_),
      rows_(other.rows_),
      most_rows_(other.most_rows_),
      endings_(other.endings_),
      slabs_(other.slabs_),
      codebook_(other.codebook_),
      counted_(total, sizeof(Cell) + (most_rows_ / kGroupRows + 1) * sizeof(Group)) {
  charge(200ns * groups_.size());
}

void Cell::add(const CellRow* row, Timestamp end) {
  VARDE_CHECK(!is_full());
  const GridBox box = row->feature().box();
  GridBox around = box.clipped(square_.box());
  if (rows_++ % kGroupRows == 0) {
    groups_.reserve(groups_.size() + 1);
    groups_.emplace_back();
  } else {
    around = around.merged(bounds()[groups_.size() - 1]);
  }
  BoxColumns::set(bounds_.data(), groups_.size() - 1, around);
  Group& group = groups_.back();
  const uint32_t index = group.count++, bit = 1U << index;
  BoxColumns::set(group.columns.data(), index, box);
  group.rows[index] = row;
  group.from_the_left |= box.min_x < square_.x ? bit : 0;
  group.from_below |= box.min_y < square_.y ? bit : 0;
  group.live |= end == kForever ? bit : 0;
  group.newest = std::max(group.newest, end == kForever ? row->begin : end);
  if (end != kForever) endings_.push_back({row, end});
}

bool Cell::end(FeatureId id, const GridBox& box, Timestamp at) {
  for (uint32_t groups = groups_touching(box); groups != 0; groups &= groups - 1) {
    Group& group = groups_[std::countr_zero(groups)];
    for (uint32_t rows = group.boxes().touching(box) & group.live; rows != 0; rows &= rows - 1) {
      const int index = std::countr_zero(rows);
      if (group.boxes()[index] != box || group.rows[index]->feature().id() != id) continue;
      group.live &= ~(1U << index);
      group.newest = std::max(group.newest, at);
      endings_.push_back({group.rows[index], at});
      return true;
    }
  }
  return false;
}

uint32_t Cell::groups_touching(const GridBox& area) const {
  return groups_.empty() ? 0 : bounds().touching(area);
}

Timestamp Cell::end_of(const CellRow* ended) const {
  return std::ranges::find(endings_, ended, &Ending::row)->at;
}

void Cell::expect_scan(const GridBox& area) const {
  for (uint32_t groups = groups_touching(area); groups != 0; groups &= groups - 1)
    prefetch(&groups_[std::countr_zero(groups)], sizeof(Group));
}

bool Cell::scan(const GridBox& area, Timestamp at, Key from, Findings& findings) const {
  // A store would take the line from the other threads.
  if (uses_.load(std::memory_order_relaxed) != kJustUsed) uses_.store(kJustUsed, std::memory_order_relaxed);
  const bool may_skip = from > first_key(area);
  for (uint32_t groups = groups_touching(area); groups != 0; groups &= groups - 1) {
    const Group& group = groups_[std::countr_zero(groups)];
    if (may_skip) {
      GridBox around = group.boxes()[0];
      for (size_t index = 1; index < group.count; ++index) around = around.merged(group.boxes()[index]);
      if (last_key(around.clipped(area)) < from) continue;
    }
    find_in(group, area, at, findings);
    if (findings.count_ >= findings.batch_ && !findings.hand_over()) return false;
  }
  return true;
}

void Cell::find_in(const Group& group, const GridBox& area, Timestamp at, Findings& findings) const {
  const auto [touching, inside] = group.boxes().contact(area);
  uint32_t rows = touching & ~(area.min_x < square_.x ? group.from_the_left : 0) &
                  ~(area.min_y < square_.y ? group.from_below : 0);
  const bool is_past = at < group.newest;
  if (!is_past) rows &= group.live;
  // Locals, since a store of a byte might alias any member.
  size_t count = findings.count_, on_edge = findings.count_on_edge_;
  for (; rows != 0; rows &= rows - 1) {
    const int index = std::countr_zero(rows);
    const CellRow* row = group.rows[index];
    Timestamp end = kForever;
    if (is_past) [[unlikely]] {
      if ((group.live >> index & 1) == 0) end = end_of(row);
      if (at < row->begin || at >= end) continue;
    }
    for (const size_t offset : {0, 64, 128, 192})  // All of an ordinary row.
      __builtin_prefetch(reinterpret_cast<const char*>(row) + offset);
    findings.on_edge_[on_edge] = count;
    on_edge += ~inside >> index & 1;
    findings.ends_[count] = end;
    findings.rows_[count++] = row;
  }
  findings.count_ = count;
  findings.count_on_edge_ = on_edge;
}

}  // namespace varde::storage
