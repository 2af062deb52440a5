#pragma once

#include "bench/verdict.h"

namespace varde::bench {

// For a person. If the servers' processor time is known, the last line is "N ops per CPU-second".
std::string text_report(const Record& record, const Verdict& verdict);
// The same for a program, on one line, with the latencies of every second.
std::string json_report(const Record& record, const Verdict& verdict);

}  // namespace varde::bench
