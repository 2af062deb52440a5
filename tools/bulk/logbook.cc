#include "bulk/logbook.h"

#include <simdjson.h>

#include <random>

#include "api/read/binary.h"
#include "base/hash.h"
#include "base/numbers.h"
#include "bulk/loader.h"

namespace varde {
namespace {

std::chrono::seconds wall_clock() {
  return std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now().time_since_epoch());
}

Error changed_input() {
  return {Errc::unprocessable,
          "the input has changed in the part that the import had begun to store, so no more was stored; "
          "resume with it as it was"};
}

}  // namespace

Logbook::Logbook(const ClientOptions& cluster) : client_(io_, cluster) {}

std::string Logbook::name() const { return fmt::format("import-{:x}", name_); }

std::string Logbook::resume_value() const {
  return fmt::format("{}{:x}-{}", content_ids_ ? "n" : "", name_, raw(opened_));
}

Status Logbook::open(std::string_view resume, std::string_view destination, bool content_ids) {
  content_ids_ = resume.empty() ? content_ids : resume.starts_with('n');
  const std::string purpose = fmt::format("{}into-{:x}", content_ids_ ? "named-" : "", hash64(destination));
  if (resume.empty()) {
    name_ = static_cast<uint64_t>(wall_clock().count()) << 32 | std::random_device()();
    opened_ = TRY(note(purpose));
    starts_ = {opened_};
    return Done{};
  }
  const size_t dash = std::min(resume.find('-'), resume.size() - 1);
  const auto name = parse_hex(resume.substr(0, dash).substr(content_ids_ && dash > 0 ? 1 : 0)),
             opened = parse_number<uint64_t>(resume.substr(dash + 1));
  if (!name || !opened)
    return fail(Errc::invalid, "'{}' is not a value that an import printed for --resume", resume);
  name_ = *name;
  opened_ = TRY(note(purpose));
  if (raw(opened_) != *opened) {
    return Error{
        Errc::unprocessable,
        "the cluster does not know that import, so no more was stored. --resume needs the same "
        "account, --collection, --workspace and --upsert, within the time for which retry keys are "
        "kept. If the cluster was restored from a backup made before the import, run it without --resume"};
  }
  TRY(check_age());
  const Timestamp present = TRY(note(client_.new_retry_key()));
  for (starts_ = {opened_}; starts_.back() < present;)
    starts_.push_back(TRY(note(fmt::format("run-{}", starts_.size()))));
  return Done{};
}

// The cluster must not forget a batch's key before that is repeated.
Status Logbook::check_age() {
  const Bytes settings = TRY(block_on(io_, client_.fetch(json_request("GET", "/cluster/settings"))));
  simdjson::dom::parser parser;
  double window = 0;
  if (parser.parse(settings)["retrySeconds"].get(window) != simdjson::SUCCESS)
    return Error{Errc::invalid, "the cluster's settings have no retrySeconds"};
  const double age = static_cast<double>(wall_clock().count()) - static_cast<double>(name_ >> 32);
  if (age < window - std::min(window / 10, 600.0)) return Done{};
  return fail(Errc::unprocessable,
              "that import began too long ago to be resumed: the cluster keeps retry keys for {} s", window);
}

// A cluster that takes ids from content takes batches too.
Result<bool> Logbook::is_one_batch() {
  if (content_ids_) return true;
  const std::scoped_lock lock(mutex_);
  if (earlier_runs() > 0) return noted_by(0, "batch");
  TRY(note_in(0, "batch"));
  return true;
}

// A write that cannot succeed leaves its refusal under the key, and a successor answers the repeat with 410.
Status Logbook::check_collection(std::string_view collection) {
  const std::scoped_lock lock(mutex_);
  const binary::Write never{.op = binary::Write::Op::erase,
                            .collection = collection,
                            .id = id_for_name(name()),
                            .if_match = Timestamp{1}};
  const HttpResponse reply =
      TRY(block_on(io_, client_.send(transaction_request({}, name() + "-collection", {.writes = {never}}),
                                     {.token = &session_})));
  if (reply.status == 410) {
    return Error{Errc::unprocessable,
                 "the collection has been deleted since the import began, with what it had stored; import "
                 "again, without --resume"};
  }
  if (!was_let_in(reply)) return error_of(reply);
  return Done{};
}

Result<bool> Logbook::begin_chunk(uint64_t index, uint64_t content) {
  const std::scoped_lock lock(mutex_);
  const std::string begun = fmt::format("begun-{}", index),
                    holds = fmt::format("holds-{}-{:x}", index, content);
  // Only the first run to begin a chunk notes it, so a run that died between the two notes binds nobody.
  for (size_t run = 0; run < earlier_runs() && !is_new_ground_; ++run) {
    if (!TRY(noted_by(run, begun))) continue;
    if (!TRY(noted_by(run, holds))) return changed_input();
    if (TRY(noted_earlier(fmt::format("stored-{}", index)))) return true;
    TRY(check_age());
    return false;
  }
  is_new_ground_ = true;
  TRY(note_in(earlier_runs(), holds));
  TRY(note_in(earlier_runs(), begun));
  return false;
}

Status Logbook::finish_chunk(uint64_t index, std::string_view session) {
  const std::scoped_lock lock(mutex_);
  if (session > session_) session_ = session;  // So that no backup has the note without the commits.
  TRY(note_in(earlier_runs(), fmt::format("stored-{}", index)));
  return Done{};
}

Status Logbook::end_input(uint64_t chunks) {
  const std::scoped_lock lock(mutex_);
  if (TRY(noted_earlier(fmt::format("begun-{}", chunks)))) return changed_input();
  return Done{};
}

Result<bool> Logbook::noted_earlier(std::string_view fact) {
  for (size_t run = 0; run < earlier_runs(); ++run) {
    if (TRY(noted_by(run, fact))) return true;
  }
  return false;
}

// The session puts a note that is made by asking after the start of this run.
Result<bool> Logbook::noted_by(size_t run, std::string_view fact) {
  const Timestamp at = TRY(note_in(run, fact));
  return at < starts_[run + 1];
}

Result<Timestamp> Logbook::note_in(size_t run, std::string_view fact) {
  return note(fmt::format("run-{}-{}", run, fact));
}

Result<Timestamp> Logbook::note(std::string_view fact) {
  const Bytes reply =
      TRY(block_on(io_, client_.fetch(transaction_request({}, fmt::format("{}-{}", name(), fact), {}),
                                      {.token = &session_})));
  return TRY(binary::read<binary::Committed>(reply)).commit;
}

}  // namespace varde
