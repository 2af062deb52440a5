#pragma once

#include <openssl/types.h>

#include "base/result.h"

namespace varde {

// Lets a client resume its TLS 1.3 session wherever the context's private key is in use: after a restart, and
// at every node that shows the same certificate. So the tickets trust nobody who could not pose as the server
// already, and a new key ends them.
//
// Resuming in TLS 1.3 exchanges new keys. A ticket of TLS 1.2 holds those of its session, so its own key
// lasts only as long as the process.
Status share_tickets(SSL_CTX* context);

}  // namespace varde
