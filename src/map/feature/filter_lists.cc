// Long lists in a filter become sets, with the same answers.
#include <algorithm>
#include <functional>
#include <map>

#include "map/feature/filter.h"

namespace varde::cql {
namespace {

constexpr size_t kShortList = 8;

bool is_listable(const Operand& operand) {
  return operand.kind == Operand::Kind::literal && Literals::takes(operand.literal);
}

bool lists_a_property(const Condition& term) {
  const bool equality = term.kind == Condition::Kind::compare && term.orders == Condition::kEqual;
  return (equality || term.kind == Condition::Kind::in) && term.operands[0].kind == Operand::Kind::property &&
         std::all_of(term.operands.begin() + 1, term.operands.end(), is_listable);
}

void join_alternatives(Condition& any) {
  std::vector<Condition> terms;
  std::map<size_t, size_t> lists;  // Their places in `terms`, by the property's slot.
  for (Condition& term : any.terms) {
    if (lists_a_property(term)) {
      term.kind = Condition::Kind::in;
      if (const auto [list, is_first] = lists.emplace(term.operands[0].slot, terms.size()); !is_first) {
        std::move(term.operands.begin() + 1, term.operands.end(),
                  std::back_inserter(terms[list->second].operands));
        continue;
      }
    }
    terms.push_back(std::move(term));
  }
  any.terms = std::move(terms);
}

void index_list(Condition& in) {
  // Only a literal can be a time, which is compared with text in a way of its own.
  if (in.operands.size() <= kShortList || std::holds_alternative<Moment>(in.operands[0].literal)) return;
  const auto listable = std::partition(in.operands.begin() + 1, in.operands.end(), std::not_fn(is_listable));
  std::vector<Value> literals;
  literals.reserve(in.operands.end() - listable);
  for (auto each = listable; each != in.operands.end(); ++each) literals.push_back(std::move(each->literal));
  in.operands.erase(listable, in.operands.end());
  in.operands.shrink_to_fit();
  in.literals = std::make_shared<const Literals>(std::move(literals));
}

}  // namespace

void index_lists(Condition& condition) {
  if (condition.kind == Condition::Kind::any && condition.terms.size() > kShortList)
    join_alternatives(condition);
  if (condition.kind == Condition::Kind::in) index_list(condition);
  for (Condition& term : condition.terms) index_lists(term);
}

}  // namespace varde::cql
