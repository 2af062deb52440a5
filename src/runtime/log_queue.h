// A sink for the log that never makes a thread wait for whoever reads it. Lines that find no room are
// dropped, and a later line says how many.
#pragma once

#include <spdlog/sinks/sink.h>

#include <memory>

namespace varde {

// Its thread takes no signals, and lasts as long as the process. flush() waits for a second at most.
std::shared_ptr<spdlog::sinks::sink> make_log_queue(int descriptor);

}  // namespace varde
