// What a third or more of this folder's files include. See CMakeLists.txt.
#pragma once

#include "api/collection/dataset.h"
#include "api/http/call.h"
#include "api/routes.h"
#include "catalog/cache/view.h"
#include "coordinator/codecs.h"
