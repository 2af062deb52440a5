// Dates are read by the eras in this host's cached catalogue, which may lack the latest.
#pragma once

#include "api/routes.h"

namespace varde::api {

std::string format_date(Timestamp date);  // RFC 3339, rounded up to a microsecond.

bool depends_on_dates(const Call& call, const Route& route);

// The present date by a majority's clocks, whatever this node's says.
Task<Result<Timestamp>> agreed_date(Call& call);

// Runs a read once the eras fit the clocks. A history goes without dates if no majority of them agrees.
Reply read_by_dates(Call& call, const Route& route);

Reply get_undated_history(Call& call);

}  // namespace varde::api
