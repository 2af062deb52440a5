#include "coordinator/commit/row_lines.h"

namespace varde {
namespace {

constexpr size_t kMostAtTheHome = 16, kShortLine = 64;
constexpr Duration kLongWait = 500ms, kStandstill = 1s;

}  // namespace

bool RowLines::is_crowded(const RowKey& row) const {
  const auto line = lines_.find(row);
  return line != lines_.end() && line->second.passed > 1;
}

bool RowLines::Line::is_too_long(Instant now) const {
  return waiting.size() > kShortLine && now > waiting.begin()->second->since_ + kLongWait;
}

RowLines::Ticket::Ticket(RowLines& lines, const RowKey& row, Timestamp first_tried)
    : lines_(lines),
      line_(lines.lines_.try_emplace(row).first),
      since_(lines.env_.now()),
      passed_(lines.env_) {
  Line& line = line_->second;
  if (line.passed < kMostAtTheHome) {
    ++line.passed;
  } else {
    place_ = line.waiting.emplace_hint(line.waiting.end(), first_tried, this);
  }
}

RowLines::Ticket::~Ticket() {
  Waiting& waiting = line_->second.waiting;
  if (place_) {
    waiting.erase(*place_);
  } else if (!waiting.empty()) {
    const bool too_long = line_->second.is_too_long(lines_.env_.now());
    Ticket& next = *(too_long ? std::prev(waiting.end()) : waiting.begin())->second;
    waiting.erase(*std::exchange(next.place_, std::nullopt));
    next.passed_.notify();
  } else if (--line_->second.passed == 0) {
    lines_.lines_.erase(line_);
  }
}

Task<> RowLines::Ticket::wait(Instant until) { co_await passed_.wait_until(until); }

bool RowLines::Ticket::is_passed_over() const {
  return line_->second.is_too_long(lines_.env_.now()) && line_moves();
}

bool RowLines::Ticket::line_moves() const {
  return line_->second.last_commit > lines_.env_.now() - kStandstill;
}

}  // namespace varde
