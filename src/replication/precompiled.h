// What a third or more of this folder's files include. See CMakeLists.txt.
#pragma once

#include "replication/group/hub.h"
