// The kinds of request whose latencies are measured apart.
#pragma once

#include <array>

#include "base/env/trace.h"

namespace varde {

enum class RequestKind : uint8_t {
  other,
  search,
  feature,
  count,
  changes,
  sync,
  write,
  workspace_write,
  workspace_commit
};

inline constexpr std::array<std::string_view, 9> kRequestKinds{
    "other", "search", "feature", "count", "changes", "sync", "write", "workspace_write", "workspace_commit"};

inline bool commits_features(RequestKind kind) { return kind >= RequestKind::sync; }

namespace api {

struct Route;
RequestKind kind_of(const Route& route, WorkspaceId workspace);

}  // namespace api
}  // namespace varde
