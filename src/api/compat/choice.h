// The profiles, and what a client's name tells of it.
#pragma once

#include "api/profile.h"

namespace varde::api {

const Profile& qgis_profile();
const Profile& gdal_profile();
const Profile& owslib_profile();
inline constexpr std::string_view kQgisRoot = "/qgis", kGdalRoot = "/gdal", kOwslibRoot = "/owslib";

inline std::string_view name_of_client(const Call& call) { return call.header("user-agent").value_or(""); }
uint32_t release_of_qgis(const Call& call);  // As 34407 for 3.44.7, or 0 under another name.

}  // namespace varde::api
