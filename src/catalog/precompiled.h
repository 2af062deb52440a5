// What a third or more of this folder's files include. See CMakeLists.txt.
#pragma once

#include "catalog/codecs.h"
#include "catalog/protocol.h"
#include "catalog/state/image.h"
