// Throwaway: VARIANTS lists one letter for each second, in turn.
#pragma once
#include <cstdlib>
#include <ctime>
#include <string>
inline char variant() {
  static const std::string all = getenv("VARIANTS") ? getenv("VARIANTS") : "0";
  return all[time(nullptr) % all.size()];
}
