#include "bulk/csv_rows.h"

#include <algorithm>
#include <utility>

namespace varde {
namespace {

constexpr std::string_view kSeparators = ",;\t";
constexpr std::string_view kBeforeValue = ",;\t\r\n\xbf";  // The last ends a byte-order mark.

// Counts values by the header's separator, if it has just one kind. Quoted text must arrive as letters.
class Columns {
 public:
  // False if the character belongs to no column.
  bool add(char next) {
    if (next == '\n' || next == '\r') {
      in_header_ = false;
      passed_ = 0;
    } else if (in_header_) {
      if (kSeparators.find(next) != std::string_view::npos) header_ += next;
    } else if (header_.starts_with(next)) {
      ++passed_;
    } else if (passed_ > header_.size() && next != ' ' && next != '"') {
      return std::cmp_less(std::ranges::count(header_, header_.front()), header_.size());
    }
    return true;
  }

 private:
  std::string header_;  // Its separators.
  bool in_header_ = true;
  size_t passed_ = 0;
};

}  // namespace

Status check_csv_rows(std::FILE* file) {
  Columns columns;
  uint64_t line = 1, opened_in = 0;
  bool quoted = false, stray = false;
  for (int last = '\n', next = 0; (next = getc_unlocked(file)) != EOF; last = next) {
    if (next == '\n' && quoted && stray) break;
    if (next == '\n') ++line;
    if (!columns.add(quoted && next != '"' ? 'a' : static_cast<char>(next)))
      return fail(Errc::invalid, "line {} has more values than the header; quote those that hold a separator",
                  line);
    if (next != '"' || std::exchange(quoted, !quoted) || last == '"') continue;
    opened_in = line;
    stray = kBeforeValue.find(static_cast<char>(last)) == std::string_view::npos;
  }
  if (!quoted) return Done{};
  return fail(Errc::invalid, R"(line {} has a quote that is not closed; write 5" pipe as "5"" pipe")",
              opened_in);
}

}  // namespace varde
