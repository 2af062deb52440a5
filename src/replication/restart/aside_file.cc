#include "replication/restart/aside_file.h"

#include <charconv>

#include "base/codec.h"
#include "base/hash.h"

namespace varde::replica {

std::string AsideFile::name_of(GroupId id) { return std::to_string(id) + ".aside"; }

GroupId AsideFile::id_in(const std::string& name) {
  GroupId id = 0;
  std::from_chars(name.data(), name.data() + name.size(), id);
  return name == name_of(id) ? id : 0;
}

Result<AsideFile> AsideFile::load(Disk& disk, GroupId id) {
  const std::shared_ptr<File> file = TRY(disk.open(name_of(id)));
  Bytes bytes(file->size(), 0);
  if (bytes.size() < sizeof(uint32_t)) return Error{Errc::invalid};
  TRY(file->read(0, bytes.data(), bytes.size()));
  const BytesView body = BytesView(bytes).substr(0, bytes.size() - sizeof(uint32_t));
  if (crc32c(body) != load_fixed<uint32_t>(&bytes[body.size()])) return Error{Errc::invalid};
  return decode<AsideFile>(body);
}

}  // namespace varde::replica
