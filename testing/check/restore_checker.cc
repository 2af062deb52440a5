#include "check/restore_checker.h"

#include <fmt/core.h>

#include "check/edit_checker.h"

namespace varde::check {
namespace {

// How many steps the edit had taken when the backup found it on this base.
size_t steps_taken(const Edit& edit, Timestamp at, Timestamp base) {
  auto written_at = edit.written_at.begin();
  size_t taken = 0;
  for (const Edit::Step& step : edit.steps) {
    const auto* rebase = std::get_if<Edit::Rebase>(&step);
    if (std::holds_alternative<Write>(step) ? *written_at++ > at : rebase != nullptr && rebase->base > base)
      break;
    ++taken;
  }
  return taken;
}

bool was_surely_open(const Edit& edit, Timestamp at) {
  return !edit.written_at.empty() && edit.written_at.front() <= at &&
         edit.commit.value_or(edit.written_at.back()) > at;
}

}  // namespace

void check_workspaces(const Restored& restored, std::span<const Edit> edits, const Timeline& timeline,
                      std::vector<Violation>& found) {
  for (const Edit& edit : edits) {
    const auto report = [&](std::string_view what) {
      found.push_back({"backup", fmt::format("workspace {} {} at {}", edit.id, what, describe(restored.at))});
    };
    const auto copy = restored.workspaces.find(edit.id);
    if (copy == restored.workspaces.end()) {
      if (was_surely_open(edit, restored.at)) report("is missing, though it was open");
      continue;
    }
    if (edit.commit && edit.commit <= restored.at) report("is open, though it had committed");

    Edit then = edit;
    then.steps.resize(steps_taken(edit, restored.at, copy->second.base));
    if (edit.abandoned && then.steps.size() == edit.steps.size()) continue;
    then.steps.emplace_back(Edit::Rebase{.base = copy->second.base});
    for (const Read& read : copy->second.reads) then.steps.emplace_back(Edit::Search{read, false});
    std::vector<Violation> wrong;
    check_steps(then, timeline, wrong);
    for (const Violation& violation : wrong) found.push_back({"backup", violation.detail});
  }
}

}  // namespace varde::check
