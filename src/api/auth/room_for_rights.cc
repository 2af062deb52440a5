#include "api/auth/room_for_rights.h"

#include "base/effort.h"

namespace varde::api {
namespace {

constexpr size_t kShortBytes = 1 << 10, kMostBytes = 256 << 20;
constexpr size_t kMostBytesPerEdition = 512 << 10;  // 16 KB of the shortest grants count for less.
constexpr size_t kBytesPerName = 32, kBytesPerGrant = 80;

size_t bytes_of(const std::vector<std::string>& names) {
  size_t bytes = 0;
  for (const std::string& name : names) bytes += kBytesPerName + name.size();
  return bytes;
}

size_t counted_bytes(const AccountGrants& grants, size_t more = 0) {
  for (const Account::Grant& grant : grants)
    more += kBytesPerGrant + (grant.collections ? bytes_of(*grant.collections) : 0);
  return more > kShortBytes ? more : 0;
}

size_t counted_bytes(const Account& account) {
  return account.holdings ? counted_bytes(account.holdings->grants, bytes_of(account.holdings->groups)) : 0;
}

template <class Holders>
size_t counted_bytes_of(const Holders& holders, const std::string& name) {
  const auto found = holders.find(name);
  return found == holders.end() ? 0 : counted_bytes(found->second);
}

}  // namespace

Status RoomForRights::check_account(const CatalogView& view, const std::string& name,
                                    const Account& account) {
  return check_growth(view, counted_bytes_of(view.accounts, name), counted_bytes(account));
}

Status RoomForRights::check_group(const CatalogView& view, const std::string& name,
                                  const AccountGrants& grants) {
  return check_growth(view, counted_bytes_of(view.access.groups, name), counted_bytes(grants));
}

Status RoomForRights::check_growth(const CatalogView& view, size_t before, size_t after) {
  if (after <= before) return Done{};
  const size_t more = after - before;
  if (edition_ != 0 && edition_ <= view.edition &&
      bytes_ + (view.edition - edition_) * kMostBytesPerEdition + more <= kMostBytes)
    return Done{};
  edition_ = view.edition;
  bytes_ = 0;
  for (const auto& [name, account] : view.accounts) bytes_ += counted_bytes(account);
  for (const auto& [name, grants] : view.access.groups) bytes_ += counted_bytes(grants);
  charge(per_kilobyte(50ns, bytes_) + Duration(10ns) * view.accounts.size());
  if (bytes_ + more <= kMostBytes) return Done{};
  return fail(
      Errc::too_large,
      "the long lists of all accounts and groups may take {} MiB together: let accounts share a group",
      kMostBytes >> 20);
}

}  // namespace varde::api
