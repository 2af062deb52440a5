#include "runtime/disk/data_folder.h"

#include <fcntl.h>
#include <sys/file.h>

#include <thread>

#include "base/codec.h"
#include "base/hash.h"
#include "replication/log/segment.h"
#include "runtime/disk/posix_disk.h"

namespace varde {
namespace {

// The file is a checksum of the rest, then the magic and the format. Later formats must keep these three.
constexpr std::string_view kMagic = "varde-data";
constexpr size_t kHeadBytes = 4 + kMagic.size() + 4;

}  // namespace

Result<Fd> lock_folder(const std::filesystem::path& path, Duration patience) {
  TRY(open_disk(path));
  Fd fd(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!fd) return system_failure("open", path.native());
  for (Duration waited{}; flock(fd.get(), LOCK_EX | LOCK_NB) != 0; waited += 10ms) {
    if (errno != EWOULDBLOCK) return system_failure("lock", path.native());
    if (waited >= patience) return fail(Errc::exists, "another process is using {}", path.native());
    std::this_thread::sleep_for(10ms);
  }
  return fd;
}

Result<DataFolder> DataFolder::lock(const std::filesystem::path& path) {
  DataFolder folder(path, TRY(lock_folder(path, 2s)));  // A killed process takes a moment to let go.
  for (uint8_t lane = 0; std::filesystem::exists(folder.lane(lane)); ++lane) {
    for (const auto& file : std::filesystem::directory_iterator(folder.lane(lane))) {
      if (access(file.path().c_str(), R_OK | W_OK) != 0 && errno == EACCES)
        return fail(Errc::forbidden, "this user may not use {}; was a node run here as another? Use chown -R",
                    file.path().native());
    }
  }
  return folder;
}

Result<Identity> DataFolder::identity() const { return TRY(format_and_identity()).second; }

Result<Format> DataFolder::raise_format() const {
  const auto [format, identity] = TRY(format_and_identity());
  if (format < kFormat) TRY(set_identity(identity));
  return format;
}

Result<std::pair<uint32_t, Identity>> DataFolder::format_and_identity() const {
  const std::string path = path_ / "identity";
  const Bytes file = TRY(read_whole_file(path));
  const BytesView bytes = file;
  if (bytes.size() < kHeadBytes || load_fixed<uint32_t>(bytes.data()) != crc32c(bytes.substr(4)) ||
      !bytes.substr(4).starts_with(kMagic)) {
    return fail(Errc::invalid, "{} is damaged", path);
  }
  const auto format = load_fixed<uint32_t>(&bytes[kHeadBytes - 4]);
  if (format < kFirstFormat || format > kFormat) {
    return fail(Errc::unprocessable, "{} has data format {}, and this version of Varde reads up to format {}",
                path_.native(), format, kFormat);
  }
  return std::pair(format, TRY(decode<Identity>(bytes.substr(kHeadBytes))));
}

Status DataFolder::set_identity(const Identity& identity) const {
  Bytes rest(kMagic);
  put_fixed(rest, uint32_t{kFormat});
  encode_to(rest, identity);
  Bytes checksum;
  put_fixed(checksum, crc32c(rest));
  return replace_file(path_ / "identity", checksum + rest);
}

Status DataFolder::begin_founding(const std::string& secret) const {
  return replace_file(founding_mark(), secret);
}

Result<std::string> DataFolder::founding_secret() const {
  Result<Bytes> secret = read_whole_file(founding_mark());
  return secret.is(Errc::not_found) ? Bytes() : std::move(secret);
}

Status DataFolder::forget_founding() const {
  const auto disk = TRY(open_disk(path_));
  const Status removed = disk->remove(founding_mark().filename());
  if (removed) return disk->sync();
  return removed.is(Errc::not_found) ? Done{} : removed;
}

bool DataFolder::has_synced_a_log() const {
  return std::filesystem::exists(lane(0)) &&
         std::any_of(std::filesystem::directory_iterator(lane(0)), {}, [](const auto& file) {
           return file.path().filename().native().starts_with(replica::kNewestMark);
         });
}

Status DataFolder::mark_for_founding() const {
  if (!identity().is(Errc::not_found) || std::filesystem::exists(lane(0)))
    return fail(Errc::exists, "{} already holds a node's data", path_.native());
  return replace_file(founding_mark(), "");
}

std::filesystem::path DataFolder::lane(uint8_t lane) const { return path_ / fmt::format("lane-{}", lane); }

}  // namespace varde
