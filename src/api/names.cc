#include "api/names.h"

#include <algorithm>

#include "base/hash.h"

namespace varde::api {
namespace {

constexpr size_t kMaxCollectionBytes = 128, kMaxWorkspaceBytes = 256, kMaxAccountBytes = 64;

}  // namespace

// GDAL and QGIS put the name in URLs unescaped.
Status check_collection_name(std::string_view name) {
  const auto word = [](char c) {
    return std::isalnum(static_cast<uint8_t>(c)) != 0 || c == '_' || (c & 0x80) != 0;
  };
  const auto allowed = [&](char c) { return word(c) || c == '-' || c == '.' || c == ':'; };
  if (!name.empty() && name.size() <= kMaxCollectionBytes && word(name.front()) &&
      std::ranges::all_of(name, allowed)) {
    return Done{};
  }
  return fail(
      Errc::invalid,
      "'{}' cannot be a collection's id: use letters, digits and '_', and after the first of them also "
      "'-', '.' and ':', up to {} bytes",
      name, kMaxCollectionBytes);
}

Status check_workspace_name(std::string_view name) {
  if (!name.empty() && name.size() <= kMaxWorkspaceBytes) return Done{};
  return fail(Errc::invalid, "a workspace's name has 1 to {} bytes", kMaxWorkspaceBytes);
}

Status check_account_name(std::string_view name) {
  const auto plain = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '.' || c == '_' || c == '-' || c == '@';
  };
  if (name == kRootAccount)
    return Error{Errc::invalid, "the account root is built in, and cannot be changed"};
  if (!name.empty() && name.front() != '.' && name.size() <= kMaxAccountBytes &&
      std::ranges::all_of(name, plain))
    return Done{};
  return fail(Errc::invalid,
              "an account's name has up to {} of A-Z, a-z, 0-9 and . _ - @, and starts with no dot",
              kMaxAccountBytes);
}

Result<uint64_t> parse_batch(std::string_view name) {
  constexpr size_t kLongest = 200;
  if (name.empty() || name.size() > kLongest)
    return fail(Errc::invalid, "a batch's name must have 1 to {} bytes", kLongest);
  return hash128(name)[0] | 1;
}

}  // namespace varde::api
