// What users may call things.
#pragma once

#include "base/result.h"

namespace varde::api {

inline constexpr std::string_view kRootAccount = "root";

Status check_collection_name(std::string_view name);
Status check_workspace_name(std::string_view name);
Status check_account_name(std::string_view name);
Result<uint64_t> parse_batch(std::string_view name);

}  // namespace varde::api
