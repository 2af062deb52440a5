#pragma once

#include <array>
#include <filesystem>
#include <set>
#include <vector>

#include "base/result.h"

namespace varde {

struct HttpOptions;

inline constexpr int kCertificateDays = 5 * 365;

// Makes `folder`/`node`/, with all that a node known by those host names or addresses needs for --tls.
// The first call also makes the cluster's authority (ca.crt and ca.key) and root.token in `folder`.
Status issue_certificate(const std::filesystem::path& folder, const std::string& node,
                         const std::vector<std::string>& names, int days);

// From the authority's folder. A node's folder has only its digest, so a removed node keeps no rights.
Result<std::string> read_root_token(const std::filesystem::path& folder);
Result<std::array<uint64_t, 2>> read_root_digest(const std::filesystem::path& node_folder);

// Asks those nodes, and gives a sentence for each that answers and has under 30 days left.
std::vector<std::string> warnings_of_expiry(const std::set<std::string>& urls, HttpOptions options);

}  // namespace varde
