// What a third or more of this folder's files include. See CMakeLists.txt.
#pragma once

#include "cli/commands.h"
#include "cli/remote.h"
