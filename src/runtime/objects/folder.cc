// Objects as files in a folder, which other machines may be writing to as well.
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>

#include "runtime/objects/object_stores.h"
#include "runtime/posix.h"

namespace varde {
namespace {

namespace fs = std::filesystem;

Status sync_folder(const fs::path& path) {
  const Fd folder(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder || ::fsync(folder.get()) != 0) return system_failure("sync", path.native());
  return Done{};
}

Status make_folder(const fs::path& path, mode_t mode) {
  if (::access(path.c_str(), F_OK) == 0) return Done{};
  TRY(make_folder(path.parent_path(), mode));
  if (::mkdir(path.c_str(), mode) != 0 && errno != EEXIST) return system_failure("create", path.native());
  Status synced = sync_folder(path.parent_path());
  if (!synced) ::rmdir(path.c_str());  // Or the next attempt would take it for a durable one.
  return synced;
}

// Another writer may have made the folders on the way, and have failed to sync them, or not have done so yet.
Status sync_way_to(const fs::path& root, fs::path name) {
  while (name.has_relative_path()) {
    name = name.parent_path();
    TRY(sync_folder(root / name));
  }
  return Done{};
}

Status write_all(const Fd& file, BytesView content, const fs::path& path) {
  while (!content.empty()) {
    const ssize_t written = TEMP_FAILURE_RETRY(::write(file.get(), content.data(), content.size()));
    if (written < 0) return system_failure("write", path.native());
    content.remove_prefix(written);
  }
  if (::fsync(file.get()) != 0) return system_failure("sync", path.native());
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  return Done{};
}

class Folder final : public ObjectStore {
 public:
  explicit Folder(const std::string& path) : root_(fs::absolute(path)) {}

  Status put(const std::string& name, BytesView content) override {
    // The top folder decides who may read. One that is made here is for its owner alone.
    TRY(make_folder(root_, S_IRWXU));
    struct stat top{};
    if (::stat(root_.c_str(), &top) != 0) return system_failure("open", root_.native());
    const fs::path path = root_ / name;
    TRY(make_folder(path.parent_path(), top.st_mode & ACCESSPERMS));
    std::string draft = path.native() + ".draft-XXXXXX";
    const Fd file(::mkostemp(draft.data(), O_CLOEXEC));
    if (!file) return system_failure("create", path.native());
    ::fchmod(file.get(), top.st_mode & (S_IRUSR | S_IWUSR | S_IRGRP | S_IROTH));
    Status written = write_all(file, content, path);
    if (written && ::rename(draft.c_str(), path.c_str()) != 0)
      written = system_failure("name", path.native());
    if (written) return sync_way_to(root_, name);
    ::unlink(draft.c_str());
    return written;
  }

  Result<Bytes> get(const std::string& name) override {
    const std::string path = root_ / name;
    const Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
    struct stat about{};
    if (!file || ::fstat(file.get(), &about) != 0) return system_failure("open", path);
    Bytes content(about.st_size, '\0');
    for (size_t done = 0; done < content.size();) {
      const ssize_t got = TEMP_FAILURE_RETRY(::read(file.get(), &content[done], content.size() - done));
      if (got < 0) return system_failure("read", path);
      if (got == 0) content.resize(done);
      done += got;
    }
    return content;
  }

  Result<std::vector<std::string>> list(const std::string& folder) override {
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entry(root_ / folder, error); !error && entry != end(entry);
         entry.increment(error))
      names.push_back(entry->path().filename());
    if (error && error != std::errc::no_such_file_or_directory)
      return fail(Errc::io, "cannot list {}: {}", (root_ / folder).native(), error.message());
    std::ranges::sort(names);
    return names;
  }

  Status remove(const std::string& name) override {
    const fs::path path = root_ / name;
    if (::unlink(path.c_str()) != 0 && errno != ENOENT) return system_failure("remove", path.native());
    if (fs::path(name).has_parent_path()) ::rmdir(path.parent_path().c_str());  // If it is empty now.
    return Done{};
  }

 private:
  fs::path root_;
};

}  // namespace

std::shared_ptr<ObjectStore> open_folder(const std::string& path) { return std::make_shared<Folder>(path); }

}  // namespace varde
