// What a third or more of this folder's files include. See CMakeLists.txt.
#pragma once

#include "coordinator/codecs.h"
#include "coordinator/commit/plan.h"
#include "coordinator/context.h"
#include "coordinator/search/cells.h"
#include "coordinator/search/reader.h"
#include "coordinator/workspace/draft.h"
