// Node processes on this machine.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <vector>

#include "base/result.h"
#include "base/types.h"

namespace varde {

// Carries a new cluster's secret to its founders, because anyone can read a command line.
inline constexpr const char* kSecretVariable = "VARDE_FOUNDING_SECRET";
std::string new_secret();

// Runs this program again in a session of its own, sharing no descriptor with the caller.
Result<pid_t> spawn_detached(const std::vector<std::string>& arguments, const std::filesystem::path& log);
// Whether the process lives and has this argument, so that a recycled pid is not taken for it.
bool is_running(pid_t pid, std::string_view argument);
// The arguments of each process that this one can see, and whose network it shares.
std::vector<std::vector<std::string>> neighbouring_commands();
// Whether it has let go of all its files and ports.
bool has_ended(pid_t pid);

// Points PROJ at the copy of its database that `make dist` puts beside the program, if there is one.
void use_bundled_data();

// Or the first files that the program opens would get their numbers, and its messages.
void open_standard_streams();

}  // namespace varde
