// A field tablet: searches, and short transactions that rest on them.
#pragma once

#include "check/user.h"

namespace varde::check {

class Fixer {
 public:
  explicit Fixer(User& user) : user_(user) {}

  Task<> step();
  // True if it is known to have committed.
  Task<bool> commit(Transaction transaction, std::vector<std::string> receipts);
  // Learns the outcomes that are in doubt. Requires that no earlier try can still take effect.
  Task<bool> settle();

 private:
  struct Doubt {
    Transaction transaction;
    HttpRequest request;
    std::optional<uint64_t> mark;
  };

  void record(Transaction transaction, const Reply& reply);
  Task<bool> settle_by_mark(Transaction transaction, uint64_t mark);

  User& user_;
  std::vector<Doubt> doubts_;
  std::vector<Ref> last_written_;
  uint64_t retry_key_ = 0;
};

}  // namespace varde::check
