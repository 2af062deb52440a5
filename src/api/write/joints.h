// What a writer tells the rule of joints, in the headers Varde-Seen, Varde-Dropped and Varde-Parts.
#pragma once

#include "api/routes.h"

namespace varde::api {

Status read_joint_headers(Call& call, const Route& route);  // Into the session.
bool takes_parting(const Route& route);

}  // namespace varde::api
