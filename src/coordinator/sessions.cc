// A client's session token.
#include "coordinator/parts.h"
#include "coordinator/tokens.h"

namespace varde {

std::string Database::format_session(const Session& session) {
  const Context& context = parts_->context;
  return sign_session(context.catalog.view().secret, session.token ? *session.token : context.clock.now(),
                      context.catalog.has_grown() ? Signer::grown : Signer::alone);
}

void Database::catch_up(Session& session) { advance(session, parts_->context.clock.now()); }

Result<std::optional<Timestamp>> Database::parse_session(std::string_view text) {
  return verify_session(parts_->context.catalog.view().secret, text);
}

Status Database::check_not_lost(std::string_view session) const {
  const std::optional<Restore>& restore = parts_->context.catalog.view().restore;
  if (!restore || !restore->may_lack(time_of_session(session).value_or(kNever))) return Done{};
  return fail(
      Errc::history_gone,
      "this cluster was restored to {}, and may lack what this session saw or wrote since: go on with "
      "the Varde-Session of this reply",
      format_timestamp(restore->at));
}

}  // namespace varde
