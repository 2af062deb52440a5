// What a third or more of this folder's files include. See CMakeLists.txt.
#pragma once

#include "replication/tests/test_cluster.h"
