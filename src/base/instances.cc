// Templates that are compiled here for all files.
#include "base/codec.h"
#include "base/libraries.h"

template void fmt::detail::vformat_to(fmt::detail::buffer<char>&, fmt::string_view, fmt::format_args,
                                      fmt::detail::locale_ref);

namespace varde {

VARDE_CODEC(, Error);

}  // namespace varde
