// Pieces of an image in a file: a magic word and their number, and then each with its size and checksum.
// These calls block, and hold no more than one piece's bytes of their own at a time.
#pragma once

#include "catalog/state/image.h"

namespace varde::catalog {

// And syncs it. It lets go of each piece once that is written, since it may have been replaced meanwhile.
Status write_pieces(File& file, Pieces pieces);
bool holds_pieces(const File& file);  // Going by its first bytes.
// Errc::invalid if the file is damaged, and Errc::io if it cannot be read.
Status read_pieces(const File& file, Pieces& onto);
Status verify_pieces(const File& file);

}  // namespace varde::catalog
