// Formats other than GeoJSON, through the Python program in converter/, which uses GDAL. `varde` carries its
// source, so the two always match, and runs it as a separate process.
#pragma once

#include <sys/types.h>

#include <vector>

#include "bulk/stream.h"

namespace varde {

class Converter {
 public:
  // By the name's ending: any but those of GeoJSON.
  static bool is_needed_for(const std::string& path);

  // bulk/converter/__main__.py lists the arguments.
  static Result<Converter> start(const std::vector<std::string>& arguments);
  Converter(Converter&& other) noexcept;
  ~Converter();  // Ends the process, unless it has finished.

  [[nodiscard]] std::FILE* output() const { return output_.get(); }
  Status finish();  // Waits for it. Requires that its output has been read.

 private:
  Converter(pid_t pid, Stream output, Stream reason);

  pid_t pid_;
  Stream output_, reason_;
};

}  // namespace varde
