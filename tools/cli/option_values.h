#pragma once

#include <CLI/CLI.hpp>

namespace varde {

// Makes every option of `app` and its commands read its value as the user meant it, or refuse it. Call it
// once all are added. By itself CLI11 takes 010 for eight, -1 for the largest number, an empty value for zero
// or for none, and a space after a comma for part of a name, and it rounds fractions twice.
void read_values_strictly(CLI::App& app);

}  // namespace varde
