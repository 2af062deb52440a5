// Variants of the read path, which take turns of 20 ms so that all see the same machine.
#pragma once
#include <cstdint>
namespace varde::trial {
enum Mode : uint8_t { kPlain, kNonTemporal, kSpareBuffers, kSendAtOnce, kTouchFirst, kSortAlways, kRehash, kNoPrefetch, kLongLag, kLookAhead, kCompress, kShortLag, kModes };
inline thread_local int mode = kPlain;
inline thread_local long replies = 0;
}
