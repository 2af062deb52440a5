#include "host/shares.h"

#include <cmath>

#include "api/http/triage.h"
#include "base/numbers.h"

namespace varde {
namespace {

// In another CRS this is some other place, but the same one for all who look there.
std::optional<Key> corner_of_bbox(std::string_view target) {
  constexpr std::string_view kName = "bbox=";
  const size_t at = target.find(kName);
  if (at == std::string_view::npos) return std::nullopt;
  target.remove_prefix(at + kName.size());
  const auto take = [&]() -> std::optional<uint32_t> {
    const std::string_view text = target.substr(0, target.find_first_of(",%"));
    target.remove_prefix(text.size());
    target.remove_prefix(std::min<size_t>(target.starts_with('%') ? 3 : 1, target.size()));
    const std::optional<double> number = parse_number<double>(text);
    return number && std::isfinite(*number) ? std::optional(to_grid(*number)) : std::nullopt;
  };
  const std::optional<uint32_t> x = take(), y = take();
  return x && y ? std::optional(key_of({*x, *y})) : std::nullopt;
}

}  // namespace

Share share_of(const HttpRequest& request, const ShardMap& map) {
  std::optional<Key> place = parse_hex(find_header(request.headers, "varde-near"));
  if (!place) place = corner_of_bbox(request.target);
  const GroupId shard = place && *place < kEndKey ? map.at(*place).shard.id : 0;
  const bool for_a_fix = find_header(request.headers, "varde-read") == "leader";
  return Share{shard} << 2 | (has_low_priority(request) ? 2 : 0) | (for_a_fix ? 1 : 0);
}

}  // namespace varde
