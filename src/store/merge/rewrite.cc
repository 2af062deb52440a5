#include "store/merge/rewrite.h"

#include <thread>

#include "store/index/hits.h"

namespace varde::storage {
namespace {

// Left alone, the kernel would keep a loop on the same processor waiting until its next tick: up to 10 ms.
constexpr uint64_t kRowsPerYield = 256;

constexpr Duration kRewrittenRow = 1us;
constexpr int kSlicesInAPiece = 10;

}  // namespace

void rewrite_in_pieces(Env& env, std::function<bool()> is_awaited, std::function<bool(Duration)> piece,
                       Env::Callback done) {
  const bool awaited = is_awaited();
  const Duration most = awaited ? Duration::max() : kSlicesInAPiece * env.slice();
  const auto ended = std::make_shared<bool>();
  env.offload(
      awaited ? Work::background : Work::spare, [=] { *ended = piece(most); },
      [=, &env] { *ended ? done() : rewrite_in_pieces(env, is_awaited, piece, done); });
}

bool Rewrite::Head::advance(bool has_rivals) {
  row = cursor->next();
  if (row && has_rivals) key = packing_key(row->version.feature.box());
  return row.has_value();
}

Rewrite::Rewrite(std::vector<Part> inputs, FileHandle file, Format format, std::shared_ptr<const Sieve> sieve)
    : inputs_(std::move(inputs)), file_(std::move(file)), format_(format), sieve_(std::move(sieve)) {
  for (size_t input = 0; input < inputs_.size(); ++input) {
    for (const Run::LayerPart& part : inputs_[input].run->layers(inputs_[input].dead)) {
      layers_[part.layer].push_back(input);
    }
  }
  for (const auto& [layer, holders] : layers_) {
    for (const std::shared_ptr<RunIndex>& index : std::ranges::equal_range(
             inputs_[holders.front()].indexes, layer.collection, {}, &RunIndex::collection)) {
      const auto has_it = [&](size_t input) {
        return index_of(inputs_[input], index->collection, index->fields) != nullptr;
      };
      if (layer == Layer{.collection = index->collection} && std::ranges::all_of(holders, has_it))
        indexes_[layer].push_back({index.get(), KeyMaker(index->fields)});
    }
  }
}

void Rewrite::begin() {
  uint64_t rows = 0;
  for (const Part& input : inputs_) {
    rows += input.rows();
    new_rows_.emplace_back(input.run->summary().rows, kDropped);
  }
  writer_ =
      std::make_unique<SegmentWriter>(*file_->file, inputs_.front().run->summary().history, rows, format_);
}

Result<bool> Rewrite::write_some(Disk& disk, Duration& left) {
  if (is_written_) return true;
  if (!writer_) begin();
  for (auto next = last_merged_ ? layers_.upper_bound(*last_merged_) : layers_.begin(); next != layers_.end();
       last_merged_ = next++->first) {
    if (!merge_layer(next->first, next->second, left)) return false;
  }
  summary_ = TRY(writer_->finish());
  directory_ = writer_->directory();
  writer_.reset();
  TRY(disk.sync());
  return is_written_ = true;
}

bool Rewrite::merge_layer(const Layer& layer, std::span<const size_t> inputs, Duration& left) {
  const std::span<CarriedIndex> indexes =
      indexes_.contains(layer) ? indexes_.at(layer) : std::span<CarriedIndex>();
  for (const size_t input : heads_.empty() ? inputs : std::span<const size_t>()) {
    Head head{input, inputs_[input].run->cursor(layer, inputs_[input].dead)};
    if (head.advance(inputs.size() > 1)) heads_.push_back(std::move(head));
  }
  while (!heads_.empty() && !writer_->failed()) {
    if (left <= 0ns) return false;
    const auto head = std::ranges::min_element(heads_, {}, &Head::key);
    const Row& row = *head->row;
    const Duration cost = kRewrittenRow + per_kilobyte(2us, row.version.feature.bytes().size());
    charge(cost);
    left -= cost;
    if (!sieve_ || sieve_->keeps(layer, Outline::of(layer, row))) {
      const RowNumber number = writer_->add(layer, row.version, row.plain_bytes);
      new_rows_[head->input][row.number] = number;
      for (CarriedIndex& index : indexes)
        index.keys.add(index.maker.keys_of(row.version.feature, row.version.dictionary), number);
    } else {
      dropped_any_ = true;
    }
    if (!head->advance(heads_.size() > 1)) heads_.erase(head);
    if (++rows_seen_ % kRowsPerYield == 0) std::this_thread::yield();
  }
  heads_.clear();
  for (CarriedIndex& index : indexes) index.keys.seal();
  return true;
}

uint64_t Rewrite::input_bytes() const {
  uint64_t bytes = 0;
  for (const Part& input : inputs_) bytes += input.run->summary().bytes;
  return bytes;
}

std::optional<Bitmap> Rewrite::died_since(const std::vector<Part>& parts) const {
  Bitmap dead;
  for (size_t input = 0; input < inputs_.size(); ++input) {
    const auto current = std::ranges::find(parts, inputs_[input].run, &Part::run);
    if (current == parts.end()) return std::nullopt;
    current->dead.for_each_since(inputs_[input].dead, [&](RowNumber row) {
      if (new_rows_[input][row] != kDropped) dead.add(new_rows_[input][row]);
    });
  }
  return dead;
}

void Rewrite::install_beside(std::vector<Part>& parts, const std::shared_ptr<BlockCache>& cache) {
  std::optional<Bitmap> dead = died_since(parts);
  if (dead && dead->count() < summary_.rows) {
    parts.insert(std::ranges::find(parts, inputs_.front().run, &Part::run),
                 {std::make_shared<Segment>(file_, summary_, cache, directory_), *std::move(dead)});
  }
}

bool Rewrite::install(std::vector<Part>& parts, const std::shared_ptr<BlockCache>& cache) {
  std::optional<Bitmap> dead = died_since(parts);
  if (!dead) return false;
  if (dead->count() < summary_.rows) {
    Part written{std::make_shared<Segment>(file_, summary_, cache, directory_), *std::move(dead)};
    for (auto& [layer, indexes] : indexes_) {
      const Part& input = *std::ranges::find(parts, inputs_[layers_.at(layer).front()].run, &Part::run);
      for (auto& [like, maker, keys] : indexes) {
        if (index_of(input, like->collection, like->fields) == nullptr) continue;  // It has been dropped.
        add_index(written,
                  std::make_shared<RunIndex>(like->collection, like->fields, cache, std::move(keys)));
      }
    }
    *std::ranges::find(parts, inputs_.front().run, &Part::run) = std::move(written);
  }
  std::erase_if(parts,
                [&](const Part& part) { return std::ranges::count(inputs_, part.run, &Part::run) > 0; });
  return true;
}

}  // namespace varde::storage
