// Features that are coded once, ahead of the stores that will hold them. A store keeps them so in memory,
// and its flush copies them instead of coding them.
#pragma once

#include "map/feature/dictionary.h"

namespace varde {

struct CodedRow {
  uint64_t hash = 0;  // These two are of the plain feature.
  uint32_t plain_bytes = 0;
  BytesView feature;
};

struct CodedRows {
  Dictionary::Entries dictionary;
  Bytes rows;  // Each an encoded CodedRow.
};

class CodedRowsWriter {
 public:
  // Only learns from it. A member gets its code after a few sightings, too late for the rows before.
  void preview(Feature plain) { code(plain); }
  void add(Feature plain);
  CodedRows finish() && { return {coder_.dictionaries().back().entries(), std::move(rows_)}; }
  void reserve(size_t bytes) { rows_.reserve(bytes); }

 private:
  BytesView code(Feature plain);

  Coder coder_;
  Bytes coded_, rows_;
};

class CodedRowsReader {
 public:
  explicit CodedRowsReader(const CodedRows& rows);

  CodedRow next();  // There must be one.
  [[nodiscard]] const std::shared_ptr<const Dictionary>& dictionary() const { return dictionary_; }

 private:
  std::shared_ptr<const Dictionary> dictionary_;
  Decoder decoder_;
};

}  // namespace varde
