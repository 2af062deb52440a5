#pragma once

#include "base/env/objects.h"
#include "cli/remote.h"

namespace varde {

// Adds the argument that names a folder or a bucket, and the options for the latter.
CLI::Option* add_destination(CLI::App& command, Destination& destination);
// Makes a path absolute, and gives a bucket the keys in the environment.
Result<Destination> completed(Destination destination);

void add_archive_command(CLI::App& app);

// Of an archive as GET /cluster/archive describes it.
void print_archive(simdjson::dom::element archive);
std::optional<std::string> problem_of_archive(simdjson::dom::element archive);

}  // namespace varde
