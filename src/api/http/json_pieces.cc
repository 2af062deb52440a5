#include "api/http/json_pieces.h"

#include <fmt/format.h>

namespace varde::api {
namespace {

constexpr size_t kScannedAtOnce = 32 << 10;

// It follows only strings and the depth of brackets.
class Cutter {
 public:
  Cutter(std::string_view text, size_t run_bytes, size_t most_arrays)
      : text_(text), run_bytes_(run_bytes), most_arrays_(most_arrays) {}

  [[nodiscard]] bool done() const { return at_ >= text_.size(); }

  Status scan_some() {
    charge(per_kilobyte(1500ns, kScannedAtOnce));
    for (const size_t end = std::min(text_.size(), at_ + kScannedAtOnce); at_ < end; ++at_) {
      const char c = text_[at_];
      if (in_string_) {
        in_string_ = c != '"';
        if (c == '\\') ++at_;
      } else if (c == '"') {
        in_string_ = true;
      } else if (c == '[' || c == '{') {
        if (++depth_ == 2 && c == '[' && pieces_.arrays.size() < most_arrays_) open_array();
      } else if (c == ']' || c == '}') {
        if (depth_-- == 2 && in_array_) TRY(close_array());
      } else if (depth_ == 2 && in_array_ && c == ',' && at_ - from_ >= run_bytes_) {
        TRY(end_run(/*may_be_empty=*/false));
        from_ = at_ + 1;
      } else if (depth_ == 2 && c != ' ' && c != '\n' && c != '\r' && c != '\t') {
        blank_ = false;
      }
      if (in_string_ || depth_ > 2) blank_ = false;
    }
    if (!in_array_) keep();
    return Done{};
  }

  JsonPieces finish() && { return std::move(pieces_); }

 private:
  void keep() {
    const size_t end = std::min(at_, text_.size());
    pieces_.skeleton += text_.substr(from_, end - from_);
    from_ = end;
  }

  void open_array() {
    keep();
    pieces_.skeleton += fmt::format("[{}", pieces_.arrays.size());
    pieces_.arrays.emplace_back();
    from_ = at_ + 1;
    in_array_ = blank_ = true;
  }

  Status close_array() {
    TRY(end_run(/*may_be_empty=*/pieces_.arrays.back().empty()));
    from_ = at_;
    in_array_ = false;
    return Done{};
  }

  Status end_run(bool may_be_empty) {
    if (!std::exchange(blank_, true)) {
      pieces_.arrays.back().push_back(text_.substr(from_, at_ - from_));
    } else if (!may_be_empty) {
      return Error{Errc::invalid, "malformed JSON: an array has a comma too many"};
    }
    return Done{};
  }

  std::string_view text_;
  size_t run_bytes_, most_arrays_;
  JsonPieces pieces_;
  size_t at_ = 0, from_ = 0;  // All before `from_` is in the pieces.
  int64_t depth_ = 0;
  bool in_string_ = false, in_array_ = false;
  bool blank_ = true;  // The run has only spaces so far.
};

}  // namespace

Task<Result<JsonPieces>> JsonPieces::cut(Meter& meter, std::string_view text, size_t run_bytes,
                                         size_t most_arrays) {
  Cutter cutter(text, run_bytes, most_arrays);
  while (!cutter.done()) {
    co_await meter.pace();
    CO_TRY(cutter.scan_some());
  }
  co_return std::move(cutter).finish();
}

}  // namespace varde::api
