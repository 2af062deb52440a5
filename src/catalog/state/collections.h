// The catalogue's commands on collections and keyed requests. state.cc runs them.
#pragma once

#include "catalog/state/state.h"

namespace varde::catalog {

Result<uint64_t> run(CatalogState& state, const command::CreateCollection& create);
Result<uint64_t> run(CatalogState& state, const command::DescribeCollection& describe);
Result<uint64_t> run(CatalogState& state, const command::RedefineCollection& redefine);
Result<uint64_t> run(CatalogState& state, const command::DeleteCollection& remove);
Result<uint64_t> run(CatalogState& state, const command::ConfirmFence& confirm);
Result<uint64_t> run(CatalogState& state, const command::Remember& remember);
Result<uint64_t> run(CatalogState& state, const command::RememberUnlessRevised& guarded);
Result<uint64_t> run(CatalogState& state, const command::DropStoredRequests& drop);
// Whether this is the first try of its request for certain, and there is room for its record.
Status check_recordable(const CatalogView& view, const KeyedRequest& request);

// The key of a reference must be unique before, during and after any check of its target's rules.
Status check_key(const Reference& reference, const Collection& target);
Status check_name_is_free(const CatalogView& view, const std::string& name);
Status enter(CatalogState& state, Collection made);  // Gives a collection with an id its name.
void mark_deleted(Definitions& definitions, CollectionId id);

}  // namespace varde::catalog
