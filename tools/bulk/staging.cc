#include "bulk/staging.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <csignal>
#include <map>
#include <set>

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

// A Shapefile and a table of one name share their .prj file.
Result<bool> is_shared(const fs::path& made, const fs::path& place) {
  if (place.extension() != ".prj" && place.extension() != ".csvt" && place.extension() != ".cpg")
    return false;
  return TRY(read_stream(TRY(open_stream(made, "r")))) == TRY(read_stream(TRY(open_stream(place, "r"))));
}

// Indexes, journals and schemas that readers would take for the new file's own.
std::vector<std::string> leftovers_of(const fs::path& file) {
  static const std::map<std::string, std::vector<std::string>> kEndings{
      {".shp", {".qix", ".sbn", ".sbx", ".qpj", ".idm", ".ind", ".QIX", ".SBN", ".SBX"}},
      {".tab", {".ind", ".IND"}},
      {".gml", {".gfs", ".resolved.gml"}}};
  std::vector<std::string> names;
  for (const char* journal : {"-wal", "-shm", "-journal"}) names.push_back(file.string() + journal);
  const auto found = kEndings.find(boost::to_lower_copy(file.extension().string()));
  if (found == kEndings.end()) return names;
  for (const std::string& ending : found->second) names.push_back(file.stem().string() + ending);
  return names;
}

bool is_taken(const fs::path& place) {
  std::error_code ignored;
  return fs::exists(fs::symlink_status(place, ignored));
}

// Those of the files that are not yet there.
Result<std::vector<fs::path>> check_places(const std::vector<fs::path>& names, const fs::path& made,
                                           const fs::path& home) {
  std::vector<fs::path> missing;
  std::set<std::string> in_the_way;
  for (const fs::path& name : names) {
    // The base of an export that is gone is of no more use under this name.
    if (!is_taken(home / name) || name.extension() == ".varde") {
      missing.push_back(name);
    } else if (!TRY(is_shared(made / name, home / name))) {
      in_the_way.insert(name);
    }
    for (const std::string& leftover : leftovers_of(name)) {
      if (is_taken(home / leftover)) in_the_way.insert(leftover);
    }
  }
  if (in_the_way.empty()) return missing;
  return fail(
      Errc::exists,
      "{} already has {}, which the export would replace or be read with; remove that or choose another name",
      home.string(), fmt::join(in_the_way, ", "));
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

Status HiddenFolder::publish(Existing existing) {
  const fs::path made = folder_ / "made", home = target_.parent_path();
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(made)) TRY(sync_path(entry));
  std::vector<fs::path> names;
  for (const fs::directory_entry& entry : fs::directory_iterator(made))
    names.push_back(entry.path().filename());
  std::ranges::partition(names, [&](const fs::path& name) { return name != target_.filename(); });
  if (existing == Existing::keep) names = TRY(check_places(names, made, home));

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
