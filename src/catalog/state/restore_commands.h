// The catalogue's commands that begin and end a restore. state.cc runs them.
#pragma once

#include "catalog/state/state.h"

namespace varde::catalog {

// For a member of the cluster that is restored to. The error names it, and the remedy.
Status check_not_revoked(const NodeInfo& node, const std::set<CertificateId>& revoked);

Result<uint64_t> run(CatalogState& state, const command::BeginRestore& begin);
Result<uint64_t> run(CatalogState& state, const command::FinishRestore& finish);

}  // namespace varde::catalog
