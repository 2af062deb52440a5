// What a third or more of this folder's files include. See CMakeLists.txt.
#pragma once

#include "api/read/binary.h"
#include "bulk/export_base.h"
#include "bulk/stream.h"
#include "client/client.h"
#include "coordinator/codecs.h"
