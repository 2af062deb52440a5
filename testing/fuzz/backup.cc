// A backup folder gets a verdict, whether it is damaged behind its checksums or on top of them. The last
// three bytes of the input do the latter.
#include <fstream>

#include "bulk/backup/backup_audit.h"
#include "fuzz/sample_backup.h"

using namespace varde;

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  const fuzz::SampleBackup backup = fuzz::SampleBackup::damaged({data, size});
  const Result<Manifest> manifest = decode<Manifest>(backup.manifest);
  if (!manifest) return 0;
  const auto folder = std::filesystem::temp_directory_path() / fmt::format("varde-fuzz-{}", getpid());
  std::filesystem::create_directory(folder);
  Result<PartWriter> part = PartWriter::create(folder, 0);
  VARDE_CHECK(part->add(backup.page()) && write_index(folder, {*manifest, {0}, {*part->finish()}}));

  bool spoilt = false;
  if (size % 4 == 3) {
    const auto [file, place, bits] = load_fixed<std::array<uint8_t, 3>>(data + size - 3);
    const auto path = folder / (file % 2 == 0 ? "index" : "part-0");
    Bytes bytes = *read_stream(*open_stream(path, "rb"));
    bytes[place % bytes.size()] ^= static_cast<char>(bits);
    std::ofstream(path) << bytes;
    spoilt = bits != 0;
  }
  const Result<BackupIndex> index = read_index(folder);
  const bool sound = index && audit_backup(folder, *index);
  std::filesystem::remove_all(folder);
  VARDE_CHECK(spoilt ? !sound : sound || size >= 4);
  return 0;
}
