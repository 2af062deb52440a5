// One host's part in OpenID Connect. The issuer's keys are in the catalogue: its leader fetches them every
// minute, and any host does when a token names an unknown one.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "api/api.h"
#include "api/auth/jwt.h"

namespace varde::api {

using TokenDigest = std::array<uint64_t, 2>;
template <class T>
using ByToken = boost::unordered_flat_map<TokenDigest, T>;
inline constexpr size_t kMostCachedTokens = 200'000;

// By the issuer's discovery document, on another thread.
Task<Result<std::string>> fetch_keys(Env& env, const Access& access, Issuer issuer);

class SignOn {
 public:
  explicit SignOn(const Services& services);

  // Of a token that verify() has accepted, if its issuer and key still stand. It may have expired.
  const Claims* known(const TokenDigest& digest);
  Task<Status> verify(std::string token);

 private:
  void follow_catalogue();
  Task<Status> verify_by_cached_keys(const std::string& token);
  Task<Status> renew_keys();
  Task<> keep_keys();

  Services services_;
  uint64_t edition_ = 0;                       // The catalogue's rights_edition,
  std::shared_ptr<const ReadyIssuer> issuer_;  // and its issuer then.
  ByToken<Claims> verified_;
  size_t verifying_ = 0;
  bool resting_ = false;  // After a fetch, so that made-up key ids cannot flood the issuer.
  Signal wanted_{services_.env}, fetched_{services_.env};
  Scope chores_;
};

}  // namespace varde::api
