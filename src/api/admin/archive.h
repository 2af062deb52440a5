#pragma once

#include "api/routes.h"

namespace varde::api {

// How far the latest restorable time trails the present. Nothing before the first base is whole.
std::optional<Duration> lag_of_archive(const Call& call);
JsonText describe_archive(const Call& call);  // Absent if there is none.

Result<uint64_t> named_restore(const Call& call);

Reply get_archive(Call& call);
Reply start_archive(Call& call);
Reply stop_archive(Call& call);
Reply restore_part(Call& call);
Reply get_restore(Call& call);
Reply note_restore(Call& call);
Reply restore_instalment(Call& call);  // backups.cc

// arrivals.cc
Reply begin_arrival(Call& call);
Reply finish_arrival(Call& call);
Reply list_deleted_collections(Call& call);
Reply undelete_collection(Call& call);
Reply purge_collection(Call& call);

}  // namespace varde::api
