#pragma once
#include <cstdlib>
inline int knob_round = 0;
#define KNOB(name, usual) ([] { static int r = -1; static double v; if (r != knob_round) r = knob_round, v = getenv(#name) ? atof(getenv(#name)) : (usual); return v; }())
