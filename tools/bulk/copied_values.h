// A table spells the number 3 and the text "3" alike. Where a column has values of both kinds, only the
// export's base tells what a cell stands for that has been copied, by itself or with its row.
#pragma once

#include "bulk/export_base.h"

namespace varde {

class CopiedValues {
 public:
  explicit CopiedValues(const ExportBase& base);

  // The row, with the value that each such cell was exported for. `entry` is the row's own, if it has one.
  [[nodiscard]] Bytes as_meant(Feature row, const ExportBase::Entry* entry) const;

 private:
  struct Source {
    Feature row;      // As it was exported.
    BytesView value;  // As it was stored.
  };
  struct Spelling {
    std::vector<Source> sources;
    bool is_ambiguous = false;
  };

  [[nodiscard]] BytesView meaning_of(BytesView key, BytesView cell, Feature row,
                                     const ExportBase::Entry* entry) const;

  BytesView column_types_;
  std::map<std::pair<BytesView, BytesView>, Spelling> spellings_;  // By column and cell.
  std::set<BytesView> added_;  // The properties of the rows that earlier imports have added.
};

}  // namespace varde
