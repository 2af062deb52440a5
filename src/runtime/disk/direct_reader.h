#pragma once

#include "base/env/direct_reads.h"
#include "runtime/posix.h"

namespace varde {

// Hands the ranges to the disk in one call, with the kernel's asynchronous I/O: containers mostly forbid
// io_uring. Null if the file system or the kernel's limits do not allow it.
std::unique_ptr<ReadsUnderWay> read_directly(const Fd& file, std::span<const ByteRange> ranges);

}  // namespace varde
