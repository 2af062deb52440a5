// Which addresses a node listens on.
#pragma once

#include "cli/node_options.h"
#include "runtime/posix.h"

namespace varde {

// Binds HOST:PORT, if the options allow a node to be reached there.
//
// Debian's hosts file gives a machine's own name a loopback address, while other machines know that name by
// an address that this one cannot look up. Such a name therefore stands for every address of the machine.
Result<Fd> claim_address(const NodeOptions& options, const std::string& address);

}  // namespace varde
