// GEOS, with a context for each thread. A call into it fails once the step's allowance is spent: see
// allowance.h.
#pragma once

#define GEOS_USE_ONLY_R_API
#include <geos_c.h>

#include "base/allowance.h"
#include "map/geo/geometry.h"

namespace varde::geos {

class Geos {
 public:
  static GEOSContextHandle_t handle() { return of_this_thread().handle_; }
  static const std::string& last_error() { return of_this_thread().error_; }

  Geos(const Geos&) = delete;
  Geos& operator=(const Geos&) = delete;

 private:
  Geos() {
    const auto note = [](const char* message, void* error) { *static_cast<std::string*>(error) = message; };
    GEOSContext_setErrorMessageHandler_r(handle_, note, &error_);
    // GEOS catches what this throws and reports a failure, so the next spend() has to throw it again.
    [[maybe_unused]] static GEOSInterruptCallback* const earlier =
        GEOS_interruptRegisterCallback([] { spend({}); });
  }
  ~Geos() { GEOS_finish_r(handle_); }
  static Geos& of_this_thread() {
    thread_local Geos geos;
    return geos;
  }

  GEOSContextHandle_t handle_ = GEOS_init_r();
  std::string error_;
};

struct Destroy {
  void operator()(GEOSGeometry* geometry) const { GEOSGeom_destroy_r(Geos::handle(), geometry); }
  void operator()(const GEOSPreparedGeometry* index) const {
    GEOSPreparedGeom_destroy_r(Geos::handle(), index);
  }
  void operator()(char* text) const { GEOSFree_r(Geos::handle(), text); }
  void operator()(GEOSMakeValidParams* method) const {
    GEOSMakeValidParams_destroy_r(Geos::handle(), method);
  }
};
template <class T>
using Owned = std::unique_ptr<T, Destroy>;

// GEOS builds whatever check_shape() accepts. The caller owns the result.
GEOSGeometry* build(const Geometry& geometry);
// Appends its points, lines and polygons, without heights.
void append_primitives(const GEOSGeometry* geometry, std::vector<Geometry>& primitives);

}  // namespace varde::geos
