// Time for work whose size the client cannot choose, such as a review of what others have changed.
//
// Invariant: a request earns only the time that a step has spent before it got further. So a step that is
// stuck ends as soon as any other, and leaves the later steps their time.
#pragma once

#include "coordinator/context.h"

namespace varde {

// Puts off a request's deadline, for as long as its client waits, but not beyond its host's planned stop.
class Headway {
 public:
  Headway(const Context& context, Session& session, Instant& deadline)
      : context_(context), session_(session), deadline_(deadline) {}

  void stop() { stopped_ = true; }  // It earns no more.

 private:
  friend class Leeway;

  const Context& context_;
  Session& session_;
  Instant& deadline_;
  Instant earned_until_{};
  bool stopped_ = false;
};

// The deadline of one step: fixed, or that of a Headway, which must outlive it.
class Leeway {
 public:
  Leeway(Instant fixed) : instant_(fixed) {}
  explicit Leeway(Headway& headway) : headway_(&headway), instant_(headway.context_.env.now()) {}

  [[nodiscard]] Instant deadline() const { return headway_ != nullptr ? headway_->deadline_ : instant_; }

  // For a step that has done a part of its work, and has more to do.
  void note_progress() const {
    if (headway_ == nullptr || headway_->stopped_) return;
    Session& session = headway_->session_;
    if (session.gone && session.gone()) return;
    const Instant now = headway_->context_.env.now();
    Duration more = now - std::max(instant_, std::exchange(headway_->earned_until_, now));
    if (const std::optional<Instant> end = headway_->context_.stops_work_at)
      more = std::min(more, std::max<Duration>(*end - headway_->deadline_, 0s));
    headway_->deadline_ += more;
    session.headway += more;
    session.allow(more);
    if (session.unkeyed) session.unkeyed->extend(more);
  }

 private:
  Headway* headway_ = nullptr;
  Instant instant_;  // The fixed deadline, or when the step began.
};

}  // namespace varde
