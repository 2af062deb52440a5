// `varde-formats [FORMAT]` prints the facts of every format that Varde stores or sends, for scripts/formats.
#include <fmt/format.h>

#include <span>

#include "base/numbers.h"
#include "formats/handwritten.h"

// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming,cert-*,*-avoid-c-arrays)
extern "C" const varde::codec::Lister __start_varde_formats[], __stop_varde_formats[];

int main(int argc, char** argv) {
  using namespace varde;
  // By default it shows even a field that claims a format to come.
  const std::optional<Format> as_of = argc > 1 ? parse_number<Format>(argv[1]) : UINT8_MAX;
  if (!as_of) return 2;
  codec::Listing listing(*as_of);
  for (const codec::Lister list : std::span(__start_varde_formats, __stop_varde_formats)) list(listing);
  list_handwritten(listing);
  fmt::print("Format {} of Varde {}\n{}\n", kFormat, VARDE_VERSION, fmt::join(listing.facts(), "\n"));
}
