#include "cli/growth_mark.h"

#include <spdlog/spdlog.h>

#include "base/hash.h"
#include "runtime/disk/posix_disk.h"

namespace varde {
namespace {

std::filesystem::path state_folder() {
  // NOLINTBEGIN(concurrency-mt-unsafe): no other thread exists yet.
  if (const char* folder = std::getenv("XDG_STATE_HOME"); folder != nullptr && *folder == '/') return folder;
  const char* home = std::getenv("HOME");
  // NOLINTEND(concurrency-mt-unsafe)
  return home != nullptr && *home == '/' ? std::filesystem::path(home) / ".local/state" : "";
}

}  // namespace

GrowthMark::GrowthMark(const Identity& identity) : path_(state_folder()) {
  if (!path_.empty()) path_ /= fmt::format("varde/{:016x}-{}.grown", hash64(identity.cluster), identity.node);
}

GrowthMark::GrowthMark(const std::filesystem::path& data) : path_(state_folder()) {
  const std::filesystem::path folder = (std::filesystem::absolute(data) / "").lexically_normal();
  if (!path_.empty()) path_ /= fmt::format("varde/{:016x}.founded", hash64(folder.native()));
}

void GrowthMark::clear() const { unlink(path_.c_str()); }

Result<bool> GrowthMark::is_set() const {
  if (access(path_.c_str(), F_OK) == 0) return true;
  // A user who may not look there has never written there.
  if (errno == ENOENT || errno == ENOTDIR || errno == EACCES) return false;
  return system_failure("look for", path_.native());
}

void GrowthMark::set() const {
  const Status written = path_.empty() ? Error{Errc::not_found, "neither XDG_STATE_HOME nor HOME is set"}
                                       : replace_file(path_, "");
  if (written) return;
  spdlog::warn("cannot note outside the data folder that the cluster has grown ({}): give this node --join",
               written.error().detail);
}

}  // namespace varde
