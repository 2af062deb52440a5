#include "api/auth/room_for_rights.h"

#include "base/effort.h"

namespace varde::api {
namespace {

constexpr size_t kShortBytes = 1 << 10, kMostBytes = 32 << 20;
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

template <class Holders, class Holder>
Status check_room(const CatalogView& view, const Holders& holders, const std::string& name,
                  const Holder& wanted) {
  const auto found = holders.find(name);
  const size_t before = found == holders.end() ? 0 : counted_bytes(found->second),
               after = counted_bytes(wanted);
  if (after <= before) return Done{};
  size_t all = after - before;
  for (const auto& [each, account] : view.accounts) all += counted_bytes(account);
  for (const auto& [each, grants] : view.access.groups) all += counted_bytes(grants);
  charge(per_kilobyte(50ns, all) + Duration(10ns) * view.accounts.size());
  if (all <= kMostBytes) return Done{};
  return fail(
      Errc::too_large,
      "the long lists of all accounts and groups may take {} MiB together: let accounts share a group",
      kMostBytes >> 20);
}

}  // namespace

Status check_room_for_account(const CatalogView& view, const std::string& name, const Account& account) {
  return check_room(view, view.accounts, name, account);
}

Status check_room_for_group(const CatalogView& view, const std::string& name, const AccountGrants& grants) {
  return check_room(view, view.access.groups, name, grants);
}

}  // namespace varde::api
