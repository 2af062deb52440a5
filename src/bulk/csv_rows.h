#pragma once

#include <cstdio>

#include "base/result.h"

namespace varde {

// Fails where GDAL would lose text without a word: after a stray quote, as in 5" pipe, it takes whole rows
// for part of one value, and it drops the values that lie beyond the header's last column.
Status check_csv_rows(std::FILE* file);

}  // namespace varde
