#include "catalog/state/dated_changes.h"

#include "base/codec.h"

namespace varde::catalog {
namespace {

using namespace command;

// Deletions and arrivals of collections have times of their own.
bool needs_a_date(const Command& command) {
  if (const auto* add = std::get_if<AddPin>(&command)) return add->pin.kind == Pin::Kind::snapshot;
  if (const auto* renew = std::get_if<RenewPins>(&command)) return renew->kind == Pin::Kind::snapshot;
  if (const auto* release = std::get_if<ReleasePins>(&command)) return release->kind == Pin::Kind::snapshot;
  return std::holds_alternative<CreateCollection>(command) ||
         std::holds_alternative<DescribeCollection>(command) ||
         std::holds_alternative<RedefineCollection>(command) || std::holds_alternative<SetAccount>(command) ||
         std::holds_alternative<AccessChange>(command);
}

}  // namespace

std::optional<Command> note_for(const CatalogView& view, const Command& command, uint64_t made,
                                const std::optional<KeyedRequest>& request, Timestamp sent) {
  if (view.format < kDatedArchiveFormat || !view.archive || view.archive->progress.until == kNever ||
      !needs_a_date(command))
    return std::nullopt;
  // A write that is free of a rule may commit just after its Ending.
  if (const auto* redefine = std::get_if<RedefineCollection>(&command);
      redefine != nullptr && !redefine->wanted.ending.fenced &&
      redefine->wanted.ending != redefine->was.ending)
    sent = redefine->wanted.ending.at + 1ns;
  return Safekeep{DatedChange{view.edition, sent, encode(ChangeMade{command, made, request})}};
}

}  // namespace varde::catalog
