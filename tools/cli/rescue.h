// `varde admin rescue`: what a node's copies that are set aside have, and the cluster lacks, as files to
// import. It changes neither the data folder nor the cluster.
#pragma once

#include <filesystem>

#include "cli/remote.h"

namespace varde {

Status rescue(const Remote& remote, const std::filesystem::path& data, const std::filesystem::path& out);

}  // namespace varde
