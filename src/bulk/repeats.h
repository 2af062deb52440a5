// Where the server makes the ids, nothing else stops a second import of a file from adding it all again.
#pragma once

#include "bulk/loader.h"

namespace varde {

// The number of a record of which the collection has an equal feature, if a sample of them shows one.
// `records` have no ids. `workspace` is empty for the live map.
Async<Result<std::optional<uint64_t>>> find_stored_record(Client& client, std::string workspace,
                                                          std::string collection,
                                                          std::span<const LoadRecord> records);

}  // namespace varde
