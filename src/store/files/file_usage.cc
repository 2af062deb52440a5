#include "store/files/file_usage.h"

#include "store/files/segment.h"

namespace varde::storage {

void FileUsage::add_claims(const std::vector<Part>& parts, Claims& claims) {
  for (const Part& part : parts) {
    const Segment* segment = segment_of(part);
    if (segment != nullptr && part.rows() > 0) claims.emplace_back(segment->file()->id, part.rows());
  }
}

void FileUsage::replace(Claims& held, Claims claims) {
  for (const auto& [file, rows] : claims) rows_[file] += rows;
  for (const auto& [file, rows] : std::exchange(held, std::move(claims))) {
    if ((rows_.at(file) -= rows) == 0) rows_.erase(file);
  }
}

double FileUsage::wasted_share(const Part& part) const {
  const Segment* segment = segment_of(part);
  if (segment == nullptr) return 0;
  const auto needed = rows_.find(segment->file()->id);
  if (needed == rows_.end()) return 1;
  return std::max(0.0, 1 - static_cast<double>(needed->second) / segment->summary().rows);
}

}  // namespace varde::storage
