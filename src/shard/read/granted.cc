#include "shard/read/granted.h"

#include "base/rules.h"

namespace varde {
namespace {

Timestamp covered_up_to(Timestamp wanted, const Grant& grant, const GridBox& area) {
  Timestamp at = enforced("grant-limit") ? std::min(wanted, grant.until) : wanted;
  for (const Grant::Unsettled& part : grant.unsettled) {
    if (part.bounds.touches(area) && enforced("grant-unsettled")) at = std::min(at, part.earliest - 1ns);
  }
  return at;
}

}  // namespace

Timestamp newest_covered(const Grant& grant, Key key, const GridBox& area, Timestamp oldest) {
  if (!grant.keys.contains(key)) return kNever;
  const Timestamp at = covered_up_to(grant.until, grant, area);
  return at < oldest ? kNever : at;
}

std::optional<Timestamp> time_beneath(const Grant& grant, const SearchRequest& request, const GridBox& area,
                                      Timestamp floor, Timestamp oldest) {
  if (!grant.keys.contains(request.key)) return std::nullopt;
  const bool exact = request.time.mode == ReadTime::Mode::exact;
  const Timestamp at =
      exact ? covered_up_to(request.time.at, grant, area) : newest_covered(grant, request.key, area, oldest);
  if (at == kNever || at < floor || (at < request.time.at && (exact || enforced("grant-covers-session"))))
    return std::nullopt;
  return at;
}

}  // namespace varde
