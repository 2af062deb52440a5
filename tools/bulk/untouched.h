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

// The fields of GeoJSON that have several types, of which GDAL makes one. A list's elements count too.
class MixedFields {
 public:
  void add(Feature given);
  [[nodiscard]] bool has(BytesView key) const;

  // These give the key of a property whose change a program may have made by itself, or nothing.
  // When QGIS merges features, it clears values in such a field.
  [[nodiscard]] BytesView first_cleared(Feature saved, Feature given) const;
  // GDAL 3.6 keeps only as much of a text there as is JSON, such as 12 of 12A.
  [[nodiscard]] BytesView first_cut(Feature saved, Feature given) const;
  // QGIS hands GDAL a text there as JSON, and GDAL keeps the quotes. A new feature was given no properties.
  [[nodiscard]] BytesView first_quoted(Feature saved, BytesView given_properties) const;

 private:
  [[nodiscard]] bool is_json_to_gdal(BytesView key) const;

  struct Types {
    std::set<char> outer, inner;
    bool has_dates = false, has_times = false;  // Or text that begins like them. To GDAL these are two types.
  };
  std::map<Bytes, Types, std::less<>> types_;
};

struct FileColumns {
  const PropertyKeys &all, &worded;
  const MixedFields& mixed;
};

// `saved`, with each value and vertex as `given` has it wherever they differ only in spelling, in null for
// absent, or by a rounding to the 15 digits that GDAL and spreadsheets write. A property that is not among
// the file's `columns` is put back too.
Bytes with_untouched_as_given(Feature saved, Feature given, FileColumns columns, SavedAs form);
// The key of a property that is text in just one of the two, and null in neither. Empty if there is none.
// If the object `types` has any columns, it is one without a type there, and its text must spell a value.
// In a column of text that has other values `spelt` in it, only text that has become that value counts.
BytesView first_retyped(Feature saved, Feature given, BytesView types, BytesView spelt);

// The next two give the key of a property whose change a program may have made by itself, or nothing.

// A spreadsheet takes text such as 0301 in a CSV file for a number, and rounds a long integer.
BytesView first_taken_for_number(Feature saved, Feature given);

// GDAL 3.6 takes text such as 1/2/3 or "8:00 to 16:00" in GeoJSON for a date or a time, unless it is
// `worded`.
BytesView first_taken_for_time(Feature saved, Feature given, const PropertyKeys& worded);

}  // namespace varde
