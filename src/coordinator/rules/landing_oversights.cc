// What a workspace's editors cannot have seen, by the time that it lands: see oversights.h.
#include "coordinator/pieces/fetch_each.h"
#include "coordinator/rules/inspection.h"
#include "shard/protocol/overlay.h"

namespace varde {

void Inspection::note_for_oversights(const Item& item, const std::shared_ptr<const Ruling>& ruling) {
  charge(300ns + per_kilobyte(1us, item.edit->bytes().size()));
  const std::map<std::string, Timestamp> decided_on =
      decode_trusted<Edit>(item.edit->payload()).provenance.decided_on;
  const auto seen = [&](const std::string& field) {
    return decided_on.contains(field) ? decided_on.at(field) : seen_by(item);
  };
  const auto is_confirmed = [&](const std::string& field) {
    return decided_on.contains(field) && decided_on.at(field) >= item.replaced;
  };
  if (!oversights_) oversights_ = std::make_unique<Oversights>(context_);
  oversights_->note({item.key, item.before, item.after, seen, is_confirmed}, ruling);
}

Task<Result<Violations>> Inspection::look_for_oversights(Timestamp at, Leeway leeway) {
  Reader reader(context_, leeway);
  TiesByFeature ties;
  const std::vector<FeatureKey> reshaped = oversights_->reshaped();
  const auto note = [&](size_t place, const Row& row) {
    ties[reshaped[place]] = decode_trusted<Ties>(row.feature().payload());
  };
  if (landing_.has_ties) {
    CO_TRY(co_await fetch_each(reader, reshaped, ties_layer(landing_.space, 0),
                               ReadTime::exactly(landing_.at), note));
  }
  overseen_.clear();
  std::vector<Oversight> found =
      CO_TRY(co_await oversights_->find(reader, {ReadTime::exactly(at)}, ties, overseen_));
  found.resize(std::min(found.size(), kMostViolations));
  std::vector<FeatureKey> own;
  for (const Oversight& one : found) own.push_back(one.own);
  Violations violations;
  if (own.empty()) co_return violations;
  const View draft{ReadTime::exactly(landing_.at), OverlayView{landing_.space, landing_.base}};
  const Reader::Lookups lookups = CO_TRY(co_await reader.look_up(own, draft));
  for (size_t i = 0; i < found.size(); ++i) {
    const std::optional<Row>& row = lookups.found[i].image ? lookups.found[i].image : lookups.found[i].base;
    const CatalogView& view = context_.catalog.view();
    Violation::Culprit referrer = culprit_of(view, own[i], row ? row->feature().client_id() : BytesView());
    Violation::Culprit target = culprit_of(view, found[i].other, found[i].theirs.feature().client_id());
    const bool is_split = found[i].kind == Oversight::Kind::split;
    if (is_split) std::swap(referrer, target);
    std::string detail =
        fmt::format("{}: its {} names {}, {}. Rebase, look at both, and write that field again",
                    describe(referrer), found[i].field, describe(target),
                    is_split ? "which was split here before a colleague wrote it"
                             : "which a colleague has since split, or given that key");
    violations.push_back({Violation::Rule::reference, std::move(referrer), std::move(found[i].field),
                          std::move(target), std::move(detail)});
  }
  co_return violations;
}

}  // namespace varde
