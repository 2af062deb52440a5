// A leader's pending parts, indexed by what they write and read. A question costs in proportion to the parts
// that it concerns, so that a backlog makes no request dearer.
#pragma once

#include <list>

#include "shard/vote/pending.h"

namespace varde {

// Some of the pending parts: those that write to `place` and pass `test`.
struct Blocks {
  using Test = FunctionRef<bool(const Pending&)>;
  using Rows = std::span<const FetchRequest::Wanted>;
  // The first stands for all parts, whether they write or not.
  using Place = std::variant<std::monostate, Region, Rows, WorkspaceId, GridBox>;

  template <std::predicate<const Pending&> F>
  Blocks(const F& test) : test(test) {}
  explicit Blocks(Place place, std::optional<Test> test = {}) : place(place), test(test) {}
  static Blocks nothing() { return Blocks(Rows()); }

  Place place;
  std::optional<Test> test;
};

class PendingParts {
 public:
  PendingParts();
  ~PendingParts();

  void add(Pending part);  // Its serial is the highest yet.
  void remove(TxnId txn);
  Pending* find(TxnId txn) const;  // NOLINT(modernize-use-nodiscard)
  void set_trouble(Pending& part, std::string trouble);

  // By serial.
  [[nodiscard]] auto begin() const { return parts_.begin(); }
  [[nodiscard]] auto end() const { return parts_.end(); }
  [[nodiscard]] bool empty() const { return parts_.empty(); }
  [[nodiscard]] size_t untroubled() const { return parts_.size() - troubled_; }
  [[nodiscard]] bool all_alone() const { return accompanied_ == 0; }

  [[nodiscard]] const Pending* first(const Blocks& blocks) const;
  // Tests, by serial, at least every part that shares a row with `mine`, writes what it reads, reads what it
  // writes, lands or has staged rows. If `mine` lands or has staged rows, those are all.
  const Pending* first_rival(const Pending& mine,
                             Blocks::Test test) const;  // NOLINT(modernize-use-nodiscard)

 private:
  class Index;
  using List = std::list<Pending>;
  using Found = std::vector<const Pending*>;

  // Among those that the index found, and then those that it does not cover.
  [[nodiscard]] const Pending* first_of(Found found, Blocks::Test test) const;
  [[nodiscard]] const Pending* first_from(List::const_iterator part, Blocks::Test test) const;

  List parts_;
  std::map<TxnId, List::iterator> by_txn_;
  // The newest few are not in the index, since most parts are gone before that would pay.
  List::iterator first_loose_ = parts_.end();
  size_t loose_ = 0;
  std::unique_ptr<Index> index_;  // Null while all are loose.
  size_t troubled_ = 0, accompanied_ = 0;
};

}  // namespace varde
