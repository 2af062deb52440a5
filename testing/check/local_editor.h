// An account that may write only in a small area, while an admin moves its feature out of there.
#pragma once

#include "check/user.h"

namespace varde::check {

class LocalEditor {
 public:
  explicit LocalEditor(User& admin) : admin_(admin), local_(admin.stranger()) {}

  Task<> step();  // It needs format 4, and the collection kSketches.

 private:
  Task<bool> hire();
  Task<Reply> write(User& user, const std::string& root, std::string write, std::vector<int> expected);
  Task<Reply> change(const std::string& root, const std::string& id);
  Task<> move_away(std::string id, Reply& moved);

  User& admin_;
  User local_;
};

}  // namespace varde::check
