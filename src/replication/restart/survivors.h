// A node of 0.3.0 or 0.4.0 that is given an override asks for later copies, and takes silence for none.
#pragma once

namespace varde::replica {

class Hub;

void serve_survivors(Hub& hub);

}  // namespace varde::replica
