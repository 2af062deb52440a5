#include "bulk/input_file.h"

#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <charconv>

#include "bulk/record_reader.h"
#include "bulk/stream.h"

namespace varde {
namespace {

// The key of the first position that follows the word "coordinates".
std::optional<Key> first_key_in_text(std::string_view text) {
  size_t at = text.find(R"("coordinates")");
  std::array<double, 2> position{};
  for (double& value : position) {
    at = text.find_first_of("-0123456789", at);
    if (at == std::string_view::npos) return std::nullopt;
    at = std::from_chars(text.data() + at, text.data() + text.size(), value).ptr - text.data();
  }
  return key_of({to_grid(position[0]), to_grid(position[1])});
}

}  // namespace

uint64_t size_of(std::FILE* file) {
  struct stat status{};
  return fstat(fileno(file), &status) == 0 && S_ISREG(status.st_mode) ? status.st_size : 0;
}

std::vector<Key> sample_keys(std::FILE* file) {
  const uint64_t size = size_of(file), glances = std::min<uint64_t>(size >> 16, 400'000);
  std::vector<Key> sample;
  std::array<char, 16 << 10> window{};
  for (uint64_t glance = 0; glance < glances; ++glance) {
    const ssize_t read =
        pread(fileno(file), window.data(), window.size(), static_cast<off_t>(size / glances * glance));
    if (read <= 0) break;
    if (const auto key = first_key_in_text({window.data(), static_cast<size_t>(read)}))
      sample.push_back(*key);
  }
  return sample;
}

Result<std::string> crs_named_in(std::FILE* file) {
  RecordReader reader(file);
  for (bool more = true; more;) more = !TRY(reader.next(kChunkBytes)).records.empty();
  return reader.crs_name();
}

Result<std::string> crs_named_at_end(std::FILE* file, const std::string& path) {
  const uint64_t size = size_of(file);
  Bytes end(std::min<uint64_t>(size, kChunkBytes), '\0');
  if (pread(fileno(file), end.data(), end.size(), static_cast<off_t>(size - end.size())) <= 0 ||
      end.find(R"("crs")") == Bytes::npos || path == "-")
    return std::string();
  const Stream again = TRY(open_stream(path, "r"));
  return crs_named_in(again.get());
}

}  // namespace varde
