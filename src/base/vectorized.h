#pragma once

// Compiles a function once for any processor and once for those with wider vectors. The loader picks one.
// Use it on functions with internal linkage.
#ifdef __x86_64__
#define VARDE_VECTORIZED __attribute__((target_clones("avx2", "default")))
#else
#define VARDE_VECTORIZED
#endif
