// Who may use the cluster, and for what.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "base/format.h"
#include "base/types.h"
#include "map/geo/grid.h"

namespace varde {

inline constexpr Format kRightsFormat = 4;  // Also of groups, the issuer, expiry and pins' holders.

struct Account {
  enum class Role : uint8_t { reader, editor, admin };  // Each may do all that those before it may.
  struct Grant {
    Role role{};
    std::optional<std::vector<std::string>> collections;  // Their names, sorted. All if absent.
    std::optional<Box> area;                              // Where an editor may write, in degrees.
  };
  struct Holdings {
    std::vector<Grant> grants;
    std::vector<std::string> groups;
  };

  Role role{};                       // On everything, but only if it has no `holdings`.
  std::array<uint64_t, 2> digest{};  // Of its token.
  std::optional<Holdings> holdings;
  std::optional<Timestamp> expires;  // By the wall clock.
  static constexpr std::tuple kAdded{Added{4, &Account::holdings}};
};

using AccountGrants = std::vector<Account::Grant>;

// The OpenID Connect provider whose tokens are accepted.
struct Issuer {
  std::string url, audience, user_claim, groups_claim;
  std::string authority;  // Certificates to trust for `url` in place of the system's, as PEM.
  std::string keys;  // Its JSON Web Key Set as last fetched, so that no token's check needs the provider.
  bool operator==(const Issuer&) const = default;
};

struct AccessPolicy {
  std::map<std::string, AccountGrants, std::less<>> groups;
  std::optional<Issuer> issuer;
};

}  // namespace varde
