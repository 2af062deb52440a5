#include "base/env/file_pool.h"

#include <charconv>
#include <mutex>

#include "base/env/direct_reads.h"
#include "base/env/disk_watch.h"

namespace varde {
namespace {

constexpr std::string_view kSuffix = ".data";

std::string name_of(uint64_t id) { return fmt::format("{:016x}{}", id, kSuffix); }

// Made on disk by the thread that first uses it. Making a file waits for the folder's syncs and removals.
class NewFile final : public File, public ReadsDirectly {
 public:
  NewFile(Disk& disk, std::shared_ptr<DiskWatch> watch, std::string name, uint64_t to_leave)
      : disk_(disk), watch_(std::move(watch)), name_(std::move(name)), to_leave_(to_leave) {}

  [[nodiscard]] uint64_t size() const override { return made() ? (*made())->size() : 0; }
  Status read(uint64_t offset, char* into, size_t size) const override {
    return TRY(made())->read(offset, into, size);
  }
  bool read_if_cached(uint64_t offset, char* into, size_t size) const override {
    return made() && (*made())->read_if_cached(offset, into, size);
  }
  [[nodiscard]] std::unique_ptr<ReadsUnderWay> begin_reads(std::span<const ByteRange> ranges) const override {
    return made() ? begin_direct_reads(**made(), ranges) : nullptr;
  }
  Status write(uint64_t offset, BytesView bytes) override {
    if (to_leave_ > 0 && disk_.free_bytes() < to_leave_ + bytes.size())
      return Error{Errc::disk_full, "the rest of the disk is kept for the log"};
    return watch_->during(bytes.size(), [&]() -> Status { return TRY(made())->write(offset, bytes); });
  }
  Status truncate(uint64_t size) override { return TRY(made())->truncate(size); }
  [[nodiscard]] bool has_a_name() const override { return made() && (*made())->has_a_name(); }
  Status sync() override {
    return watch_->during(size(), [&]() -> Status { return TRY(made())->sync(); });
  }

 private:
  const Result<std::shared_ptr<File>>& made() const {
    std::call_once(once_, [this] { file_ = disk_.create(name_); });
    return *file_;
  }

  Disk& disk_;
  std::shared_ptr<DiskWatch> watch_;
  std::string name_;
  uint64_t to_leave_;
  mutable std::once_flag once_;
  mutable std::optional<Result<std::shared_ptr<File>>> file_;
};

// A disk that is told of many freed blocks at once holds up the log's syncs meanwhile.
void empty_in_steps(File& file) {
  constexpr uint64_t kStep = 4 << 20;
  while (file.size() > kStep && file.truncate(file.size() - kStep)) {
  }
}

}  // namespace

FilePool::FilePool(Env& env)
    : env_(env), reads_(std::make_shared<DiskWatch>()), writes_(std::make_shared<DiskWatch>()) {}

FilePool::Hangs FilePool::hangs_after(Duration tick) {
  return {reads_->hangs_after(tick), writes_->hangs_after(tick)};
}

bool FilePool::is_data_file(const std::string& name) { return name.ends_with(kSuffix); }

Result<FileHandle> FilePool::create(std::optional<uint64_t> to_leave) {
  const uint64_t id = env_.random().next();
  return adopt(id,
               std::make_shared<NewFile>(env_.disk(), writes_, name_of(id), to_leave.value_or(to_leave_)));
}

Result<FileHandle> FilePool::open(uint64_t id) {
  if (const auto found = open_.find(id); found != open_.end()) return found->second.lock();
  return adopt(id, TRY(env_.disk().open(name_of(id))));
}

Status FilePool::sweep() {
  for (const std::string& name : TRY(env_.disk().list())) {
    uint64_t id = 0;
    std::from_chars(name.data(), name.data() + name.size(), id, 16);
    if (is_data_file(name) && !open_.contains(id)) TRY(env_.disk().remove(name));
  }
  return Done{};
}

FileHandle FilePool::adopt(uint64_t id, std::shared_ptr<File> file) {
  FileHandle handle(new DataFile{id, std::move(file), reads_}, [this, keep = keep_](const DataFile* raw) {
    DataFile last{raw->id, raw->file};
    delete raw;
    if (*keep) return;
    open_.erase(last.id);
    // Freeing a large file's blocks is slow. One that is left behind goes in the next sweep. There are
    // several for each checkpoint, which must not queue behind them.
    env_.offload(
        Work::spare,
        [&disk = env_.disk(), name = name_of(last.id), file = std::move(last.file)]() mutable {
          if (disk.remove(name) && file.use_count() == 1 && !file->has_a_name()) empty_in_steps(*file);
          file.reset();
        },
        [] {});
  });
  open_[id] = handle;
  return handle;
}

}  // namespace varde
