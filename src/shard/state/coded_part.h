// A part with many features goes into the log with their properties coded. The leader then does once what
// each replica's flush would do, and the entry is a third smaller. Votes see only plain parts.
#pragma once

#include "catalog/catalog.h"
#include "shard/protocol/kept.h"

namespace varde {

bool is_worth_coding(const Part& part, const Catalog& catalog);
// Works in slices. If they come too slowly, the rest of the images stay plain.
Task<std::shared_ptr<const Part>> with_coded_images(Env& env, std::shared_ptr<const Part> plain);
std::shared_ptr<const Part> with_plain_images(std::shared_ptr<const Part> part);

// A copy without its list of writes, or of premises.
template <class Element>
Part without(const Part& part) {
  Part rest;
  boost::pfr::for_each_field(rest, [&]<class Field>(Field& field, auto position) {
    if constexpr (!std::is_same_v<Field, std::vector<Element>>) field = boost::pfr::get<position>(part);
  });
  return rest;
}

}  // namespace varde
