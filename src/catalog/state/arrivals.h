// A collection arrives by an undeletion, or by a restore of it alone. Each try fills a shelved copy of its
// own. See "One collection" in coordinator/archive/README.md.
//
// Invariants, from kArrivalsFormat on:
// - A copy's Shelved::restore is its number, which no other try ever has.
// - Its Collection::request tells who asked, and its Shelved::revision after which overrides it began.
// - A try that could not finish now has ended, and the keyed requests for it have that as their refusal.
// - An original outlives its copy's arrival. Its Shelved::original is then that heir, until an override.
// - The rules of a copy name only collections that are in use.
#pragma once

#include "base/function_ref.h"
#include "catalog/state/safekeeping_commands.h"

namespace varde::catalog {

inline constexpr Format kArrivalsFormat = 5;

// The collection that a deleted one has come back as, or zero.
inline CollectionId heir_of(const Shelved& shelved) { return shelved.is_arriving() ? 0 : shelved.original; }
// Errc::not_found unless that collection can be undeleted.
Result<const Shelved*> find_deleted(const CatalogView& view, CollectionId id);
const Shelved* arrival_for(const CatalogView& view, uint64_t request);
Error try_has_ended();
// The name that a collection in the rules of a deleted one had. Empty if format 4 left no trace of it.
std::string name_of_lines(const CatalogView& view, const Shelved& deleted, CollectionId lines);
// Whether the missing collection `lines` can itself come back only after `polygons`, so that one of their
// rules has to give way. `awaited_by` names the missing lines of a missing collection.
bool waits_for(const std::string& lines, const std::string& polygons,
               FunctionRef<std::vector<std::string>(const std::string&)> awaited_by);
std::set<CollectionId> lines_in(const Collection& collection);  // Those that its binding rules name.

Status begin_arrival(CatalogState& state, const command::BeginArrival& begin);
Status finish_arrival(CatalogState& state, const command::FinishArrival& finish);
Status abandon_arrival(CatalogState& state, const command::AbandonArrival& abandon);
Status purge(CatalogState& state, CollectionId id);

// Restores the invariants, after a name is taken, time has passed, or the like.
void settle_arrivals(CatalogState& state);

}  // namespace varde::catalog
