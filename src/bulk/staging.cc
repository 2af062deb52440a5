#include "bulk/staging.h"

#include <fcntl.h>

#include <algorithm>
#include <csignal>

#include "bulk/stream.h"
#include "runtime/posix.h"

namespace varde {
namespace {

namespace fs = std::filesystem;

Status sync_path(const fs::path& path) {
  const Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file || fsync(file.get()) != 0) return system_failure("sync", path.string());
  return Done{};
}

// A Shapefile and a CSV file of one name share their .prj file.
Status check_replaceable(const fs::path& made, const fs::path& place) {
  if (place.extension() != ".prj" || !fs::exists(place) ||
      TRY(read_stream(TRY(open_stream(made, "r")))) == TRY(read_stream(TRY(open_stream(place, "r")))))
    return Done{};
  return fail(Errc::exists, "{} exists and names another CRS; remove it or choose another name",
              place.string());
}

}  // namespace

HiddenFolder::~HiddenFolder() {
  watcher_.stop();
  watcher_.join();
  discard();
}

void HiddenFolder::discard() {
  std::error_code error;
  // Another thread or the converter may still be adding files.
  do fs::remove_all(folder_, error);
  while (error == std::errc::directory_not_empty);
}

Result<fs::path> HiddenFolder::open() {
  const std::scoped_lock lock(mutex_);
  std::ignore = std::signal(SIGXFSZ, SIG_IGN);  // The write then fails like any other.
  for (const int number : {SIGINT, SIGTERM, SIGHUP, SIGPIPE}) {
    if (std::signal(number, SIG_IGN) != SIG_IGN) signals_.add(number);
  }
  signals_.async_wait([this](const boost::system::error_code& cancelled, int number) {
    if (cancelled) return;
    const std::scoped_lock unmoved(mutex_);
    discard();
    std::ignore = std::signal(number, SIG_DFL);
    std::ignore = std::raise(number);
  });
  std::string name = target_.parent_path() / ".varde-export-XXXXXX";
  if (mkdtemp(name.data()) == nullptr) return system_failure("write", target_.string());
  folder_ = name;
  if (mkdir((folder_ / "made").c_str(), 0700) != 0) return system_failure("write", target_.string());
  return folder_ / "made" / target_.filename();
}

Status HiddenFolder::publish() {
  const fs::path made = folder_ / "made", home = target_.parent_path();
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(made)) TRY(sync_path(entry));
  std::vector<fs::path> names;
  for (const fs::directory_entry& entry : fs::directory_iterator(made))
    names.push_back(entry.path().filename());
  std::ranges::partition(names, [&](const fs::path& name) { return name != target_.filename(); });
  for (const fs::path& name : names) TRY(check_replaceable(made / name, home / name));

  const std::scoped_lock lock(mutex_);
  for (auto name = names.begin(); name != names.end(); ++name) {
    if (std::rename((made / *name).c_str(), (home / *name).c_str()) == 0) continue;
    const Error error = system_failure("write", (home / *name).string());
    std::error_code ignored;
    std::for_each(names.begin(), name, [&](const fs::path& moved) { fs::remove_all(home / moved, ignored); });
    return error;
  }
  return sync_path(home);
}

}  // namespace varde
