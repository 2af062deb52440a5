#include "bulk/stream.h"

#include <unistd.h>

#include <array>
#include <cstring>
#include <filesystem>

namespace varde {

Result<Stream> open_stream(const std::string& path, const char* mode) {
  if (path == "-") return Stream(mode[0] == 'r' ? stdin : stdout, [](std::FILE*) { return 0; });
  Stream stream(std::fopen(path.c_str(), mode), std::fclose);
  if (!stream) return fail(Errc::io, "cannot open {}: {}", path, std::strerror(errno));
  return stream;
}

Status write_stream(const Stream& stream, BytesView bytes) {
  if (std::fwrite(bytes.data(), 1, bytes.size(), stream.get()) != bytes.size() ||
      std::fflush(stream.get()) != 0) {
    return fail(Errc::io, "cannot write the output: {}", std::strerror(errno));
  }
  return Done{};
}

Result<Stream> copy_to_temporary_file(std::FILE* input) {
  std::error_code error;
  std::string path = std::filesystem::temp_directory_path(error) / "varde-XXXXXX";
  const auto failure = [&] {
    return fail(Errc::io, "cannot copy the input to a temporary file: {}; TMPDIR names its folder",
                error ? error.message() : std::strerror(errno));
  };
  const int descriptor = error ? -1 : mkstemp(path.data());
  if (descriptor < 0) return failure();
  unlink(path.c_str());
  Stream copy(fdopen(descriptor, "w+"), std::fclose);
  if (!copy) return failure();
  std::array<char, 64 << 10> block{};
  while (std::feof(input) == 0 && std::ferror(input) == 0) {
    const size_t read = std::fread(block.data(), 1, block.size(), input);
    if (std::fwrite(block.data(), 1, read, copy.get()) != read) return failure();
  }
  if (std::ferror(input) != 0 || std::fseek(copy.get(), 0, SEEK_SET) != 0) return failure();
  return copy;
}

Status check_first_bytes(BytesView start) {
  if (start.starts_with("\xff\xfe") || start.starts_with("\xfe\xff"))
    return Error{Errc::invalid, "the input is text in UTF-16: save it as UTF-8, or convert it with iconv"};
  if (start.starts_with("\x1f\x8b"))
    return Error{Errc::invalid, "the input is compressed: unpack it with gunzip"};
  return Done{};
}

Result<Bytes> read_stream(const Stream& stream) {
  Bytes bytes;
  std::array<char, 16 << 10> block{};
  while (const size_t read = std::fread(block.data(), 1, block.size(), stream.get()))
    bytes.append(block.data(), read);
  if (std::ferror(stream.get()) != 0)
    return fail(Errc::io, "cannot read the input: {}", std::strerror(errno));
  return bytes;
}

}  // namespace varde
