// The build puts this before every file. The stable algorithms of libstdc++ 12 call a function that the same
// library deprecates, and Clang 19 warns of that in their callers. Our own uses of such functions still warn.
#pragma once

#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wdeprecated-declarations"
#include <memory>
#pragma GCC diagnostic pop
