// Snapshots for hosts that are no members. No entries are kept for them, and they get only spare time.
#include "replication/group/hub.h"

namespace varde::replica {
namespace {

constexpr Duration kPatience = 3s, kPoll = 20ms;

}  // namespace

struct BorrowSnapshot {
  static constexpr Verb kVerb = 223;
  using Reply = OpenSnapshot::Reply;
  GroupId group = 0;
  uint64_t transfer = 0;
};

void Snapshots::serve_loans() {
  hub_.rpc.serve<BorrowSnapshot>(
      [this](HostId /*from*/, BorrowSnapshot request) { return lend(request.group, request.transfer); });
}

Task<Result<OpenSnapshot::Reply>> Snapshots::lend(GroupId group, uint64_t transfer) {
  const Instant deadline = hub_.env.now() + kPatience / 2;
  // Members come first.
  for (; hub_.env.now() < deadline && outgoing_.size() < kMostOutgoing / 16;
       co_await checkpointed_.wait_until(hub_.env.now() + kPoll)) {
    Replica* replica = hub_.find(group);
    if (replica == nullptr || !replica->serving() || replica->has_dependants()) break;
    Outgoing& outgoing =
        outgoing_[transfer] = {.group = group, .expires_at = hub_.env.now() + kLease, .can_wait = true};
    const Replica::Base& base = replica->base();
    if (base.checkpoint && base.at.index >= replica->core().log().start().index) {
      outgoing.files = base.checkpoint->files;
      OpenSnapshot::Reply offer{.at = base.at, .state = base.checkpoint->state, .can_wait = true};
      for (const FileHandle& each : outgoing.files) offer.files.push_back({each->id, each->file->size()});
      co_return offer;
    }
    if (!replica->checkpointing()) replica->request_checkpoint();
  }
  co_return fail(Errc::unavailable, "no snapshot of shard {} can be lent now", group);
}

Task<Result<Loan>> Snapshots::borrow(GroupId group, HostId leader) {
  const uint64_t transfer = hub_.env.random().next();
  Result<Loan> loan = co_await take_loan(group, leader, transfer);
  hub_.rpc.send(leader, CloseSnapshot{transfer});
  co_return loan;
}

Task<Result<Loan>> Snapshots::take_loan(GroupId group, HostId leader, uint64_t transfer) {
  Source source{leader, transfer,
                CO_TRY(co_await hub_.rpc.call(leader, BorrowSnapshot{group, transfer}, kPatience))};
  Loan loan{source.offer.at, {std::move(source.offer.state)}};
  while (loan.checkpoint.files.size() < source.offer.files.size()) {
    FileHandle file =
        CO_TRY(co_await copy(group, source, loan.checkpoint.files.size(), 4 * hub_.options.reserve_bytes));
    loan.checkpoint.files.push_back(std::move(file));
  }
  co_return loan;
}

}  // namespace varde::replica
