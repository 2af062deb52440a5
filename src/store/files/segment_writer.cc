#include "store/files/segment_writer.h"

#include "store/files/id_filter.h"
#include "store/memory/radix_sort.h"

namespace varde::storage {
namespace {

// Each is synced by itself. Syncing 100 MB at once held up the log's syncs for 50 ms.
constexpr size_t kBufferBytes = size_t{1} << 20;
// A tree that is not this many times as large as its examples is cheap enough to read.
constexpr size_t kLeastSaving = 32;

template <class Array>
BytesView bytes_of(const Array& array) {
  return {reinterpret_cast<const char*>(array.data()), array.size() * sizeof(array[0])};
}

// One level of a tree: a parent for each `fanout` entries.
template <class Entry, class MakeParent>
auto pack_level(const std::vector<Entry>& entries, size_t fanout, MakeParent make_parent) {
  std::vector<std::invoke_result_t<MakeParent, std::span<const Entry>>> parents;
  for (size_t first = 0; first < entries.size(); first += fanout) {
    parents.push_back(
        make_parent(std::span(entries).subspan(first, std::min(fanout, entries.size() - first))));
  }
  return parents;
}

void sort_ids(std::vector<IdEntry>& ids) {
  radix_sort(ids, &IdEntry::home);
  for (auto first = ids.begin(), end = first; first != ids.end(); first = end) {
    end = std::find_if(first, ids.end(), [&](const IdEntry& id) { return id.home != first->home; });
    if (end - first > 1) std::sort(first, end);
  }
}

}  // namespace

SegmentWriter::SegmentWriter(File& file, bool history, uint64_t expected_rows, Format format)
    : file_(file),
      summary_{.history = history},
      outline_stride_(expected_rows / kOutlinesPerRun + 1),
      format_(format) {}

RowNumber SegmentWriter::add(const Layer& layer, const Version& version, uint32_t plain_bytes) {
  VARDE_CHECK(version.dictionary == nullptr || (plain_bytes > 0 && layer.kind == Layer::Kind::features));
  const size_t size = version.dictionary != nullptr ? plain_bytes : version.feature.bytes().size();
  if (tree_ && tree_->layer != layer) finish_tree();
  if (!tree_) begin_tree(layer);
  const size_t held = coded_leaf_.feature_bytes() + features_.size();
  if (leaf_rows_ == kLeafRows || held + size > kLeafBytes) finish_leaf();
  layer.kind == Layer::Kind::features ? add_coded(version, size) : add_plain(version);
  ++leaf_rows_;
  leaf_bounds_.add(Bounds::of(version));

  const RowNumber row = summary_.rows++;
  const IdKey key = IdKey::of(version.feature.id());
  ids_.push_back({key.home, key.tag_hash, row});
  if (row % outline_stride_ == 0) directory_.outlines.push_back(Outline::of(layer, {row, version}));
  return row;
}

void SegmentWriter::begin_tree(const Layer& layer) {
  tree_ = Tree{.layer = layer, .first_row = summary_.rows};
  tree_offset_ = written_ + buffer_.size();
  if (layer.kind == Layer::Kind::features && format_ >= kExamplesFormat) examples_.emplace();
}

void SegmentWriter::add_coded(const Version& version, size_t plain_bytes) {
  if (leaf_rows_ == 0) coder_.renew_if_crowded();
  dictionary_starts_.resize(coder_.dictionaries().size(), summary_.rows);
  const Feature coded = coded_leaf_.add(version, plain_bytes, coder_);
  if (examples_)
    examples_->add_coded({summary_.rows,
                          {.feature = coded,
                           .begin = version.begin,
                           .end = version.end,
                           .dictionary = &coder_.dictionaries().back()}});
}

void SegmentWriter::add_plain(const Version& version) {
  features_.append(version.feature.bytes());
  limits_.push_back(static_cast<uint32_t>(features_.size()));
  begins_.push_back(version.begin);
  if (summary_.history) ends_.push_back(version.end);
}

void SegmentWriter::finish_leaf() {
  if (std::exchange(leaf_rows_, 0) == 0) return;
  if (limits_.empty()) {
    coded_leaf_.finish(packed_);
  } else {
    leaf_.assign(bytes_of(limits_)).append(bytes_of(begins_)).append(bytes_of(ends_)).append(features_);
    pack_leaf(leaf_, static_cast<uint32_t>(limits_.size()), packed_);
  }
  const Extent extent = write_block(packed_);
  leaves_.push_back({std::exchange(leaf_bounds_, {}), extent.offset, extent.size, summary_.rows});
  limits_.clear();
  begins_.clear();
  ends_.clear();
  features_.clear();
}

void SegmentWriter::finish_tree() {
  finish_leaf();
  Tree tree = *std::exchange(tree_, std::nullopt);

  const auto write_branch = [&](std::span<const Child> children) {
    const Extent extent = write_block(bytes_of(children));
    Child parent{{}, extent.offset, extent.size, children.back().end_row};
    for (const Child& child : children) parent.bounds.add(child.bounds);
    return parent;
  };
  std::vector<Child> level = std::exchange(leaves_, {});
  for (; level.size() > 1; ++tree.height) level = pack_level(level, kBranchFanout, write_branch);
  tree.root = level.front();

  const auto write_ids = [&](auto entries) {
    const Extent extent = write_block(bytes_of(entries));
    return IdChild{entries.back().home, entries.back().tag_hash, extent.size, extent.offset};
  };
  const bool filtered = tree.layer.kind == Layer::Kind::retries && format_ >= kFiltersFormat;
  const std::vector<Bytes> filter = filtered ? make_id_filter(ids_) : std::vector<Bytes>();
  sort_ids(ids_);
  std::vector<IdChild> id_level = pack_level(std::exchange(ids_, {}), kIdsPerLeaf, write_ids);
  for (; id_level.size() > 1; ++tree.id_height) id_level = pack_level(id_level, kIdFanout, write_ids);
  tree.id_root = id_level.front();
  for (const Bytes& page : filter) directory_.filters[tree.layer].push_back(write_block(page));

  if (const std::optional<Examples> examples = std::exchange(examples_, std::nullopt);
      examples && !examples->overflowed()) {
    const Bytes packed = examples->pack();
    if (packed.size() * kLeastSaving <= written_ + buffer_.size() - tree_offset_)
      directory_.examples[tree.layer] = write_block(packed);
  }

  summary_.add(tree.layer, tree.root.bounds);
  directory_.trees.push_back(tree);
}

Extent SegmentWriter::write_block(BytesView block) {
  const Extent extent{written_ + buffer_.size(), static_cast<uint32_t>(block.size())};
  buffer_.append(block);
  put_fixed(buffer_, block_checksum(block, extent.offset));
  if (buffer_.size() >= kBufferBytes) drain();
  return extent;
}

void SegmentWriter::drain() {
  if (status_ && !buffer_.empty()) status_ = file_.write(written_, buffer_);
  if (status_) status_ = file_.sync();
  written_ += buffer_.size();
  buffer_.clear();
}

Result<RunSummary> SegmentWriter::finish() {
  if (tree_) finish_tree();
  for (size_t index = 0; const RowNumber start : dictionary_starts_)
    directory_.dictionaries[start] = coder_.dictionaries()[index++].entries();
  const uint32_t format = dictionary_starts_.empty() ? kPlainFormat : kCodedFormat;
  const Extent directory = write_block(encode(directory_));
  write_block(bytes_of(std::array{Footer{directory.offset, directory.size, format}}));
  drain();
  TRY(status_);
  summary_.bytes = written_;
  return summary_;
}

}  // namespace varde::storage
