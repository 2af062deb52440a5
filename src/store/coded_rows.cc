#include "store/coded_rows.h"

#include "base/hash.h"

namespace varde {

BytesView CodedRowsWriter::code(Feature plain) {
  coded_.clear();
  coder_.code(plain, coded_);
  return coded_;
}

void CodedRowsWriter::add(Feature plain) {
  encode_to(rows_, CodedRow{hash64(plain.bytes()), static_cast<uint32_t>(plain.bytes().size()), code(plain)});
}

CodedRowsReader::CodedRowsReader(const CodedRows& rows)
    : dictionary_(std::make_shared<const Dictionary>(rows.dictionary)), decoder_(rows.rows) {}

CodedRow CodedRowsReader::next() {
  const auto row = decoder_.read<CodedRow>();
  VARDE_CHECK(decoder_.ok() && row.plain_bytes > 0);
  return row;
}

}  // namespace varde
