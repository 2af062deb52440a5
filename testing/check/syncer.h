// Syncs an offline copy that has no edits, and holds each reply against a search of the same snapshot.
#pragma once

#include "check/user.h"

namespace varde::check {

class Syncer {
 public:
  Syncer(User& user, Query query) : user_(user), query_(std::move(query)) {}

  // Claims `surplus` more features than it has, which calls for a wider sketch. False if it had no answer.
  Task<bool> sync(size_t surplus = 0);

 private:
  void check(const Document& sync, const Document& found);

  User& user_;
  Query query_;
  std::string resume_;
  Timestamp since_ = kNever;
  size_t held_ = 0;
};

// A few syncs of one of the districts that all users share.
Task<> sync_a_district(User& user);

}  // namespace varde::check
