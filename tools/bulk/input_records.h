// From the text of an import's records to features.
#pragma once

#include "bulk/record_reader.h"

namespace varde {

struct RecordForm {
  std::string_view id_property;  // Empty unless a property holds the id.
  bool is_converted = false;
};

Result<Bytes> read_feature(BytesView text, RecordForm form);

// What the first records suggest about the file.
struct FirstLook {
  FirstLook(const RecordChunk& chunk, RecordForm form);
  bool has_ids = false, has_etags = false, on_earth = false, off_earth = false;
  BytesView without_id;         // A record that lacks the property that should hold its id.
  std::optional<Error> unread;  // The first record that cannot be read.
};

Error unknown_id_property(BytesView record, const std::string& name);

}  // namespace varde
