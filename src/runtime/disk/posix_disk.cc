#include "runtime/disk/posix_disk.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/uio.h>

#include <algorithm>
#include <atomic>

#include "runtime/disk/cache_forecast.h"
#include "runtime/disk/direct_reader.h"
#include "runtime/disk/direct_writer.h"

namespace varde {
namespace {

namespace fs = std::filesystem;

std::atomic<int64_t> open_files = 0;
std::atomic<uint64_t> files_ever = 0;
std::optional<CacheForecast> forecast;

class PosixFile final : public File, public ReadsDirectly {
 public:
  PosixFile(Fd fd, std::string path, uint64_t size)
      : fd_(std::move(fd)), path_(std::move(path)), size_(size) {
    ++open_files;
    posix_fadvise(fd_.get(), 0, 0, POSIX_FADV_RANDOM);
  }
  ~PosixFile() override { --open_files; }

  // Where the file system allows it.
  void write_directly() { direct_ = DirectWriter::open(path_); }

  [[nodiscard]] uint64_t size() const override { return size_; }

  Status read(uint64_t offset, char* into, size_t size) const override {
    if (last_read_end_.exchange(offset + size, std::memory_order_relaxed) == offset) read_ahead(offset, size);
    for (size_t done = 0; done < size;) {
      const ssize_t got =
          TEMP_FAILURE_RETRY(pread(fd_.get(), into + done, size - done, off_t(offset + done)));
      if (got < 0) return system_failure("read", path_);
      if (got == 0) return fail(Errc::io, "{} ends before byte {}", path_, offset + size);
      done += got;
    }
    return Done{};
  }

  bool read_if_cached(uint64_t offset, char* into, size_t size) const override {
    const iovec buffer{into, size};
    const ssize_t got = preadv2(fd_.get(), &buffer, 1, off_t(offset), RWF_NOWAIT);
    // Not every file system can tell. Of those, only one without a disk is sure not to wait.
    if (got < 0 && errno != EAGAIN && is_in_memory()) return static_cast<bool>(read(offset, into, size));
    if (std::cmp_equal(got, size)) {
      if (forecast) forecast->note(number_, {offset, size});
      return true;
    }
    posix_fadvise(fd_.get(), off_t(offset), off_t(size), POSIX_FADV_WILLNEED);
    return false;
  }

  [[nodiscard]] std::unique_ptr<ReadsUnderWay> begin_reads(std::span<const ByteRange> ranges) const override {
    if (!forecast) return nullptr;
    for (const ByteRange range : ranges) forecast->note(number_, range);
    return forecast->is_worth_using() ? nullptr : read_directly(fd_, ranges);
  }

  Status write(uint64_t offset, BytesView bytes) override {
    if (direct_ && !bytes.empty()) {
      if (direct_->write(offset, bytes)) {
        grow_to(offset + bytes.size());
        return Done{};
      }
      if (errno != EINVAL) {
        const Error error = system_failure("write", path_);
        if (error.code != Errc::disk_full) in_doubt_ = error;
        return error;
      }
      direct_.reset();
    }
    while (!bytes.empty()) {
      const ssize_t put = TEMP_FAILURE_RETRY(pwrite(fd_.get(), bytes.data(), bytes.size(), off_t(offset)));
      if (put < 0) return system_failure("write", path_);
      bytes.remove_prefix(put);
      offset += put;
      grow_to(offset);
    }
    return Done{};
  }

  Status truncate(uint64_t size) override {
    direct_.reset();
    if (ftruncate(fd_.get(), off_t(size)) != 0) return system_failure("truncate", path_);
    size_ = size;
    return Done{};
  }

  [[nodiscard]] bool has_a_name() const override {
    struct stat status{};
    return fstat(fd_.get(), &status) != 0 || status.st_nlink > 0;
  }

  Status sync() override {
    if (in_doubt_) return *in_doubt_;
    if (fdatasync(fd_.get()) != 0) return system_failure("sync", path_);
    return Done{};
  }

 private:
  // The kernel's own would double what a search reads. And for a merge or a copy it may ask for 8 MB at once,
  // behind which searches and the log wait.
  void read_ahead(uint64_t offset, size_t size) const {
    constexpr uint64_t kStep = 256 << 10;
    const uint64_t until = ((offset + size) / kStep + 2) * kStep;
    if (asked_until_.exchange(until, std::memory_order_relaxed) != until)
      posix_fadvise(fd_.get(), off_t(offset), off_t(until - offset), POSIX_FADV_WILLNEED);
  }

  [[nodiscard]] bool is_in_memory() const {
    struct statfs system{};
    return fstatfs(fd_.get(), &system) == 0 && system.f_type == TMPFS_MAGIC;
  }

  void grow_to(uint64_t end) {
    for (uint64_t known = size_; known < end && !size_.compare_exchange_weak(known, end);) {
    }
  }

  Fd fd_;
  const uint64_t number_ = ++files_ever;
  mutable std::atomic<uint64_t> last_read_end_ = 0, asked_until_ = 0;
  std::string path_;
  std::atomic<uint64_t> size_;
  std::unique_ptr<DirectWriter> direct_;
  std::optional<Error> in_doubt_;  // A direct write that fails may spoil the earlier bytes of its block.
};

Result<std::shared_ptr<PosixFile>> open_file(const fs::path& path, int flags) {
  Fd fd(::open(path.c_str(), O_CLOEXEC | flags, 0600));
  struct stat status{};
  if (!fd || fstat(fd.get(), &status) != 0) return system_failure("open", path.native());
  return std::make_shared<PosixFile>(std::move(fd), path, status.st_size);
}

// An existing file is not emptied, since a copy of the folder may share it by a hard link.
Result<std::shared_ptr<PosixFile>> create_file(const fs::path& path) {
  if (unlink(path.c_str()) != 0 && errno != ENOENT) return system_failure("create", path.native());
  return open_file(path, O_RDWR | O_CREAT | O_EXCL);
}

class PosixDisk final : public Disk {
 public:
  PosixDisk(Fd fd, fs::path folder) : fd_(std::move(fd)), folder_(std::move(folder)) {}

  Result<std::shared_ptr<File>> create(const std::string& name) override {
    return TRY(create_file(folder_ / name));
  }
  Result<std::shared_ptr<File>> create_log(const std::string& name) override {
    auto file = TRY(create_file(folder_ / name));
    file->write_directly();
    return file;
  }
  Result<std::shared_ptr<File>> open(const std::string& name) override {
    return TRY(open_file(folder_ / name, O_RDWR));
  }

  Status rename(const std::string& from, const std::string& to) override {
    if (renameat(fd_.get(), from.c_str(), fd_.get(), to.c_str()) != 0) return system_failure("rename", from);
    return Done{};
  }

  Status remove(const std::string& name) override {
    if (unlinkat(fd_.get(), name.c_str(), 0) != 0) return system_failure("remove", name);
    return Done{};
  }

  Result<std::vector<std::string>> list() override {
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator at(folder_, error), end; !error && at != end; at.increment(error)) {
      names.push_back(at->path().filename());
    }
    if (error) return fail(Errc::io, "cannot list {}: {}", folder_.native(), error.message());
    std::ranges::sort(names);
    return names;
  }

  Status sync() override {
    if (fsync(fd_.get()) != 0) return system_failure("sync", folder_.native());
    return Done{};
  }

  [[nodiscard]] uint64_t free_bytes() override {
    struct statvfs status{};
    return fstatvfs(fd_.get(), &status) == 0 ? status.f_bavail * status.f_frsize : 0;
  }

 private:
  Fd fd_;
  fs::path folder_;
};

}  // namespace

int64_t open_data_files() { return open_files; }

void expect_page_cache_of(uint64_t bytes) { forecast.emplace(bytes); }

Result<std::unique_ptr<Disk>> open_disk(const fs::path& folder) {
  if (access(folder.c_str(), F_OK) != 0 && errno == ENOENT) {
    const auto parent = TRY(open_disk(fs::absolute(folder).parent_path()));
    if (mkdir(folder.c_str(), 0700) != 0 && errno != EEXIST) return system_failure("create", folder.native());
    const Status synced = parent->sync();
    if (!synced) rmdir(folder.c_str());  // Or the next attempt would take it for a durable one.
    TRY(synced);
  }
  Fd fd(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!fd) return system_failure("open", folder.native());
  return std::make_unique<PosixDisk>(std::move(fd), folder);
}

Result<Bytes> read_whole_file(const fs::path& path) {
  const auto file = TRY(open_file(path, O_RDONLY));
  Bytes contents(file->size(), '\0');
  TRY(file->read(0, contents.data(), contents.size()));
  return contents;
}

Status replace_file(const fs::path& path, BytesView contents) {
  const auto disk = TRY(open_disk(fs::absolute(path).parent_path()));
  const std::string name = path.filename();
  const auto file = TRY(disk->create(name + ".new"));
  TRY(file->write(0, contents));
  TRY(file->sync());
  TRY(disk->rename(name + ".new", name));
  return disk->sync();
}

}  // namespace varde
