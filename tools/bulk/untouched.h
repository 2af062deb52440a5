// A program that saves a file respells what nobody has edited. This undoes that, by what the file was given.
#pragma once

#include <map>
#include <set>

#include "map/feature/feature.h"

namespace varde {

using PropertyKeys = std::set<Bytes, std::less<>>;  // With their quotes.

// Each may respell more than the one before. QGIS can save a list as its text. GDAL gives each property of
// GeoJSON one type, so its user never sees the spelling of a date, or a truth value among numbers.
enum class SavedAs : uint8_t { geojson, table, geojson_of_gdal };
SavedAs form_of_geojson(BytesView record);

// Those of its properties that hold words. GDAL reads no dates in a column that has any.
void add_worded_keys(PropertyKeys& keys, Feature feature);

struct FileColumns {
  const PropertyKeys &all, &worded;
};

// `saved`, with each value and vertex as `given` has it wherever they differ only in spelling, in null for
// absent, or by a rounding to the 15 digits that GDAL and spreadsheets write. A property that is not among
// the file's `columns` is put back too.
Bytes with_untouched_as_given(Feature saved, Feature given, FileColumns columns, SavedAs form);
// The key of a property that is text in just one of the two, and null in neither. Empty if there is none.
// If the object `types` has any columns, it is one without a type there, and its text must spell a value.
BytesView first_retyped(Feature saved, Feature given, BytesView types);

// The next three give the key of a property whose change a program may have made by itself, or nothing.

// A spreadsheet takes text such as 0301 in a CSV file for a number, and rounds a long integer.
BytesView first_taken_for_number(Feature saved, Feature given);

// GDAL 3.6 takes text such as 1/2/3 or "8:00 to 16:00" in GeoJSON for a date or a time, unless it is
// `worded`.
BytesView first_taken_for_time(Feature saved, Feature given, const PropertyKeys& worded);

// When QGIS merges features of GeoJSON, it clears values in a field that has several types.
class MixedFields {
 public:
  void add(Feature given);
  [[nodiscard]] BytesView first_cleared(Feature saved, Feature given) const;

 private:
  std::map<Bytes, std::set<char>, std::less<>> types_;
};

}  // namespace varde
