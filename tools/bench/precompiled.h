// What a third or more of this folder's files include. See CMakeLists.txt.
#pragma once

#include "bench/record.h"
#include "bench/target.h"
#include "client/client.h"
