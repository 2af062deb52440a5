#include "store/cache/cached_nodes.h"

namespace varde::storage {

void CachedBranch::unpack(BytesView branch, char* into) {
  const size_t children = branch.size() / sizeof(Child);
  write_bytes(into + head_bytes(children), branch);
  char* end_rows = into + BoxColumns::bytes_for(children);
  for (size_t index = 0; const Child& child : CachedBranch(into, children).entries()) {
    BoxColumns::set(into, index++, child.bounds.box);
    end_rows = write_fixed(end_rows, child.end_row);
  }
}

void CachedLeaf::unpack(BytesView packed, LeafShape shape, char* into) {
  unpack_leaf(packed, into + shape.added_bytes());
  const Leaf leaf(into + shape.added_bytes(), shape.rows, shape.history);
  char* hashes = into + BoxColumns::bytes_for(shape.rows);
  for (uint32_t index = 0; index < shape.rows; ++index) {
    BoxColumns::set(into, index, leaf.feature(index).box());
    hashes = write_fixed(hashes, hash64(leaf.feature(index).bytes()));
  }
}

void CachedLeaf::Builder::add(char* end, const GridBox& box, Timestamp begin, Timestamp ended,
                              uint64_t hash) {
  char* column = block_ + BoxColumns::bytes_for(shape_.rows);
  const auto put = [&](auto value) {
    write_fixed(column + index_ * sizeof value, value);
    column += shape_.rows * sizeof value;
  };
  BoxColumns::set(block_, index_, box);
  put(hash);
  put(static_cast<uint32_t>(end - block_ - shape_.head_bytes()));
  put(begin);
  if (shape_.history) put(ended);
  next_ = end;
  ++index_;
}

}  // namespace varde::storage
