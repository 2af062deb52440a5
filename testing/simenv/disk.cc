#include "simenv/disk.h"

#include <algorithm>
#include <cstring>

#include "base/codec.h"
#include "base/env/direct_reads.h"
#include "base/env/file_pool.h"
#include "base/env/known_to_block.h"

namespace varde::sim {

void SimDisk::Contents::resize(uint64_t bytes) {
  pages.resize((bytes + kPageSize - 1) / kPageSize);
  if (bytes < size && bytes % kPageSize != 0) {
    Page& last = writable(pages.size() - 1);
    std::fill(last.begin() + bytes % kPageSize, last.end(), 0);
  }
  size = bytes;
}

SimDisk::Page& SimDisk::Contents::writable(size_t index) {
  std::shared_ptr<Page>& page = pages[index];
  if (page.use_count() != 1) page = page ? std::make_shared<Page>(*page) : std::make_shared<Page>();
  return *page;
}

namespace {

// Some are left to File::read(). A simulated failure may not come twice, so it is reported at once.
class SimulatedReads final : public ReadsUnderWay {
 public:
  SimulatedReads(const File& file, std::span<const ByteRange> ranges)
      : file_(file), ranges_(ranges.begin(), ranges.end()), bytes_(ranges.size()) {}

  std::optional<BytesView> take(size_t index) override {
    const auto [offset, size] = ranges_[index];
    bytes_[index].resize(size);
    if (offset % 8 == 7) return std::nullopt;
    if (const Status read = file_.read(offset, bytes_[index].data(), size); !read)
      throw Damaged(read.error().detail);
    return bytes_[index];
  }

 private:
  const File& file_;
  std::vector<ByteRange> ranges_;
  std::vector<Bytes> bytes_;
};

}  // namespace

class SimDisk::Inode final : public File, public ReadsDirectly {
 public:
  Inode(SimDisk& disk, const Contents& contents) : disk_(disk), cached_(contents), durable_(contents) {}

  bool holds_features = true, is_data = false;

  void count(uint64_t bytes) const { (holds_features ? disk_.moved_.features : disk_.moved_.other) += bytes; }
  [[nodiscard]] uint64_t size() const override { return cached_.size; }
  [[nodiscard]] const Contents& contents() const { return cached_; }

  Status read(uint64_t offset, char* into, size_t size) const override {
    const bool a_read_blocks_the_loop = is_data && disk_.on_the_loop && !KnownToBlock::now();
    VARDE_CHECK(!a_read_blocks_the_loop);  // See the top of store/store.h.
    return copy_out(offset, into, size);
  }

  Status copy_out(uint64_t offset, char* into, size_t size) const {
    if (offset > cached_.size || size > cached_.size - offset) return Error{Errc::io, "read past the end"};
    if (is_data && disk_.within_data_read) std::exchange(disk_.within_data_read, nullptr)();
    TRY(disk_.spend_read());
    if (is_data && disk_.faults.data_unreadable) return Error{Errc::io, "read failed"};
    count(size);
    for (size_t done = 0, part = 0; done < size; done += part) {
      const size_t within = (offset + done) % kPageSize;
      part = std::min(size - done, kPageSize - within);
      const auto& page = cached_.pages[(offset + done) / kPageSize];
      page ? std::memcpy(into + done, page->data() + within, part) : std::memset(into + done, 0, part);
    }
    return Done{};
  }

  bool read_if_cached(uint64_t offset, char* into, size_t size) const override {
    return !disk_.random_.chance(disk_.faults.cache_miss) && copy_out(offset, into, size);
  }

  [[nodiscard]] std::unique_ptr<ReadsUnderWay> begin_reads(std::span<const ByteRange> ranges) const override {
    if (disk_.faults.cache_miss == 0 || ranges.back().size % 2 == 0) return nullptr;
    return std::make_unique<SimulatedReads>(*this, ranges);
  }

  Status write(uint64_t offset, BytesView bytes) override {
    TRY(disk_.spend_change());
    // A write that does not fit leaves its beginning behind.
    const uint64_t end = offset + bytes.size();
    const bool fits = end <= cached_.size || end - cached_.size <= disk_.free_bytes();
    if (!fits) bytes = bytes.substr(0, std::max(cached_.size + disk_.free_bytes(), offset) - offset);
    if (!bytes.empty()) cached_.resize(std::max(cached_.size, offset + bytes.size()));
    for (size_t done = 0, part = 0; done < bytes.size(); done += part) {
      const size_t within = (offset + done) % kPageSize;
      part = std::min(bytes.size() - done, kPageSize - within);
      std::memcpy(cached_.writable((offset + done) / kPageSize).data() + within, bytes.data() + done, part);
    }
    count(bytes.size());
    mark_dirty(offset, offset + bytes.size());
    if (!fits) return Error{Errc::disk_full, "no space left on the disk"};
    return Done{};
  }

  Status truncate(uint64_t size) override {
    TRY(disk_.spend_change());
    if (size > cached_.size && size - cached_.size > disk_.free_bytes()) {
      return Error{Errc::disk_full, "no space left on the disk"};
    }
    if (size < cached_.size) mark_dirty(size, cached_.size);
    cached_.resize(size);
    return Done{};
  }

  // As on Linux, a failure marks the pages clean, so a second sync succeeds without saving them.
  Status sync() override {
    if (is_data && disk_.within_data_sync) std::exchange(disk_.within_data_sync, nullptr)();
    TRY(disk_.spend_change());
    const bool fails =
        disk_.random_.chance(disk_.faults.sync_failure) || (is_data && disk_.faults.data_unsyncable);
    write_back(fails ? disk_.random_.unit() : 1, cached_.size);
    if (fails) return Error{Errc::io, "sync failed"};
    return Done{};
  }

  void lose_power(double kept) {
    Random& random = disk_.random_;
    const auto [low, high] = std::minmax(cached_.size, durable_.size);
    const uint64_t partial = random.chance(0.5) ? durable_.size : low + random.below(high - low + 1);
    write_back(kept, random.chance(kept) ? cached_.size : kept == 0 ? durable_.size : partial);
    cached_ = durable_;
  }

  void flip_bit() {
    // Most of a young log is zeros that nothing reads.
    uint64_t offset = 0;
    char byte = 0;
    for (int tries = 0; tries < 100 && byte == 0; ++tries) {
      offset = disk_.random_.below(cached_.size);
      VARDE_CHECK(copy_out(offset, &byte, 1));
    }
    auto bit = static_cast<char>(1 << disk_.random_.below(8));
    // Data files are sent as they are, and no watcher could tell another real format from a field sent too
    // early.
    if (is_format_of_a_stamp(offset)) bit = 0x40;
    for (Contents* contents : {&cached_, &durable_}) {
      if (offset < contents->size) contents->writable(offset / kPageSize)[offset % kPageSize] ^= bit;
    }
  }

 private:
  [[nodiscard]] bool is_format_of_a_stamp(uint64_t offset) const {
    constexpr uint64_t kBefore = codec::kStampFormatShift / 8,
                       kFormatAndHeight = 0xffffULL << codec::kStampFormatShift;
    uint64_t word = 0;
    return offset >= kBefore && copy_out(offset - kBefore, reinterpret_cast<char*>(&word), sizeof word) &&
           (word & ~kFormatAndHeight) == codec::kStamp;
  }

  void mark_dirty(uint64_t from, uint64_t to) {
    dirty_from_ = std::min<size_t>(dirty_from_, from / kPageSize);
    dirty_to_ = std::max<size_t>(dirty_to_, (to + kPageSize - 1) / kPageSize);
  }

  // Saves each dirty page with the chance `kept`, and tears some of the others.
  void write_back(double kept, uint64_t size) {
    Random& random = disk_.random_;
    durable_.resize(std::max(durable_.size, cached_.size));
    for (size_t index = dirty_from_; index < std::min(dirty_to_, cached_.pages.size()); ++index) {
      const std::shared_ptr<Page>& page = cached_.pages[index];
      if (kept == 1 || random.chance(kept)) {
        durable_.pages[index] = page;
      } else if (page && random.chance(kept)) {
        std::copy_n(page->begin(), random.below(kPageSize), durable_.writable(index).begin());
      }
    }
    durable_.resize(size);
    dirty_from_ = SIZE_MAX;
    dirty_to_ = 0;
  }

  SimDisk& disk_;
  Contents cached_, durable_;
  size_t dirty_from_ = SIZE_MAX, dirty_to_ = 0;
};

void SimDisk::FolderChange::apply(Folder& folder) const {
  folder.erase(unlink);
  if (inode) folder[link] = inode;
}

Status SimDisk::spend_read() {
  std::optional<uint64_t>& left = faults.reads_before_failure;
  if (!left || (*left)-- > 0) return Done{};
  left.reset();
  return Error{Errc::io, "read failed"};
}

Status SimDisk::spend_change() {
  if (changes_left_ == 0) return Error{Errc::io, "the process has died"};
  if (changes_left_) --*changes_left_;
  return Done{};
}

Status SimDisk::change_folder(FolderChange change) {
  TRY(spend_change());
  change.apply(cached_);
  unsynced_.push_back(std::move(change));
  return Done{};
}

Result<std::shared_ptr<File>> SimDisk::create(const std::string& name) {
  if (cached_.contains(name)) {
    TRY(cached_[name]->truncate(0));
    cached_[name]->holds_features = !name.starts_with("catalog.");
  } else {
    TRY(change_folder({.link = name, .inode = std::make_shared<Inode>(*this, Contents{})}));
  }
  cached_[name]->is_data = FilePool::is_data_file(name);
  return cached_[name];
}

Result<std::shared_ptr<File>> SimDisk::open(const std::string& name) {
  TRY(spend_read());
  const auto found = cached_.find(name);
  if (found == cached_.end()) return fail(Errc::not_found, "no file {}", name);
  found->second->is_data = FilePool::is_data_file(name);
  return found->second;
}

Status SimDisk::rename(const std::string& from, const std::string& to) {
  TRY(open(from));
  return change_folder({.unlink = from, .link = to, .inode = cached_[from]});
}

Status SimDisk::remove(const std::string& name) {
  TRY(open(name));
  return change_folder({.unlink = name});
}

Result<std::vector<std::string>> SimDisk::list() {
  TRY(spend_read());
  std::vector<std::string> names;
  for (const auto& [name, inode] : cached_) names.push_back(name);
  return names;
}

Status SimDisk::sync() {
  TRY(spend_change());
  if (random_.chance(faults.sync_failure)) return Error{Errc::io, "sync failed"};
  for (const FolderChange& change : std::exchange(unsynced_, {})) change.apply(durable_);
  return Done{};
}

uint64_t SimDisk::used_bytes() const {
  uint64_t used = 0;
  for (const auto& [name, inode] : cached_) used += inode->size();
  return used;
}

uint64_t SimDisk::free_bytes() { return faults.capacity - std::min(faults.capacity, used_bytes()); }

void SimDisk::lose_power() {
  const double kept = random_.chance(0.4) ? 0 : random_.unit();
  for (const FolderChange& change : std::exchange(unsynced_, {})) {
    if (random_.chance(kept)) change.apply(durable_);
  }
  cached_ = durable_;
  for (const auto& [name, inode] : cached_) inode->lose_power(kept);
}

bool SimDisk::corrupt(std::string name) {
  if (name.empty() && !cached_.empty()) name = (*list())[random_.below(cached_.size())];
  const auto found = cached_.find(name);
  if (found == cached_.end() || found->second->size() == 0) return false;
  found->second->flip_bit();
  return true;
}

SimDisk::Image SimDisk::image() const {
  Image image;
  for (const auto& [name, inode] : cached_) image[name] = inode->contents();
  return image;
}

void SimDisk::restore(const Image& image) {
  unsynced_.clear();
  cached_.clear();
  for (const auto& [name, contents] : image) cached_[name] = std::make_shared<Inode>(*this, contents);
  durable_ = cached_;
}

}  // namespace varde::sim
