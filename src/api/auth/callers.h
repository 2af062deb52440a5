// From a token to whom it stands for. Each host remembers that until anyone's rights change.
#pragma once

#include "api/auth/room_for_rights.h"
#include "api/auth/sign_on.h"
#include "coordinator/rights.h"

namespace varde::api {

inline constexpr std::string_view kAnonymousGroup =
    "anonymous";  // Everyone is in it, with or without a token.

struct Caller {
  std::string name;
  std::shared_ptr<const Rights> rights;  // These two are as in Session.
  Account::Role role{};
  bool is_guest = false;  // It has only what kAnonymousGroup has.
  Timestamp expires = kForever;
};

class Callers {
 public:
  explicit Callers(const Services& services) : services_(services), sign_on_(services) {}

  // By what this host knows. Null if that is nothing. Do not hold the result across a suspension.
  const Caller* find(std::string_view token);
  // After find() has failed: learns what the catalogue or the issuer knows. Errc::not_found says why it is
  // nothing.
  Task<Status> inquire(std::string token);
  Caller of(std::string_view name, const Account& account);
  RoomForRights& room() { return room_; }

 private:
  void forget_if_due();  // Once rights have changed, or too much is remembered.
  std::optional<Caller> identify(std::string_view token, const TokenDigest& digest);
  Caller holding(std::string_view name, Account::Holdings holdings, Timestamp expires);

  Services services_;
  SignOn sign_on_;
  RoomForRights room_;
  uint64_t edition_ = 0;  // Of the catalogue, that the others rest on.
  ByToken<Caller> known_;
  boost::unordered_flat_map<Bytes, std::shared_ptr<const Rights>> rights_;  // By their holdings.
  boost::unordered_flat_map<std::string, std::shared_ptr<const AccountGrants>> groups_;
  size_t encoded_bytes_ = 0;  // Of those two.
};

}  // namespace varde::api
