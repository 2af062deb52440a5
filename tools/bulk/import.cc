#include "bulk/import.h"

#include <fmt/format.h>
#include <unistd.h>

#include <atomic>
#include <boost/algorithm/string/predicate.hpp>
#include <filesystem>
#include <future>

#include "base/hash.h"
#include "bulk/content_ids.h"
#include "bulk/converter.h"
#include "bulk/earlier_rounds.h"
#include "bulk/export_source.h"
#include "bulk/input_file.h"
#include "bulk/input_records.h"
#include "bulk/loader.h"
#include "bulk/logbook.h"
#include "bulk/own_workspace.h"
#include "bulk/prepare.h"
#include "bulk/procession.h"
#include "bulk/progress.h"
#include "bulk/record_reader.h"
#include "bulk/repeats.h"
#include "bulk/stream.h"
#include "map/feature/geojson.h"
#include "map/feature/json.h"
#include "runtime/posix.h"

namespace varde {
namespace {

constexpr size_t kLongInputBytes = 1 << 20;
constexpr const char* kConvertAdvice = "import does not convert coordinates, but ogr2ogr -t_srs does";

std::string spelled(const std::string& crs) { return crs.empty() ? "longitude and latitude" : crs; }

struct Reading : ImportOptions {
  OwnWorkspace* own = nullptr;                // If it is atomic.
  std::optional<FileEdits>* edits = nullptr;  // Filled if the input is an export with edits to store.
  std::vector<std::string> conversion;        // The converter's arguments, if it is used.

  [[nodiscard]] bool seeks_edits() const { return upsert && !overwrite_all; }
  [[nodiscard]] RecordForm form() const { return {id_property, !conversion.empty()}; }
};

class Import {
 public:
  Import(const Reading& options, std::FILE* file, std::unique_ptr<ExportBase> base)
      : options_(options),
        base_(std::move(base)),
        file_(file),
        file_bytes_(size_of(file)),
        reader_(file, /*piped=*/file_bytes_ == 0) {}

  Status run() {
    first_chunk_ = TRY(reader_.next(kChunkBytes));
    if (!reader_.met_crs_member() && !reader_.by_line() && first_chunk_->text.size() >= kChunkBytes) {
      if (options_.conversion.empty()) {
        crs_at_end_ = TRY(crs_named_at_end(file_, options_.path));
      } else {
        const Converter again = TRY(Converter::start(options_.conversion));
        crs_at_end_ = TRY(crs_named_in(again.output()));
      }
    }
    TRY(prepare_cluster());
    // No handler hears of a kill or a power cut.
    if (options_.own == nullptr && first_chunk_->text.size() >= kLongInputBytes)
      progress_.note(how_to_resume());
    // Without this advice, a second try would store the features again.
    print_when_interrupted(
        options_.own == nullptr
            ? (batch().empty() ? "" : how_to_undo() + '\n') + how_to_resume()
            : "nothing was put on the map; to free the space, run: varde workspace discard " + workspace_);
    Status loaded = run_in_threads(options_.threads, [this](unsigned) {
      Status status = load_chunks();
      if (!status) {
        stopped_ = true;
        admission_.call_off();
        procession_.call_off();
      }
      return status;
    });
    if (loaded) loaded = load_splits();
    if (!batch().empty()) progress_.note(how_to_undo());
    progress_.finish();
    tell_of_edits();
    if (passed_over_ > 0)
      progress_.note(
          fmt::format("stored by another import meanwhile, and so not added again: {}", passed_over_.load()));
    const Status noted = note_end_of_edits(/*finished=*/static_cast<bool>(loaded));
    if (!loaded) {
      if (options_.own != nullptr) return loaded;
      if (loaded.is(Errc::outcome_unknown))
        progress_.note("the last requests got no answer, so more may be stored");
      if (resumable_) progress_.note(how_to_resume());
      return loaded;
    }
    TRY(logbook_->end_input(chunks_read_));
    TRY(logbook_->check_collection(options_.collection));
    TRY(noted);
    if (source_ == ExportSource::diverged_node)
      return fail(Errc::unprocessable,
                  "the export has writes that this cluster never had, and they are no edits of the file. {}",
                  kOverwriteAllAdvice);
    if (refused_ > 0)
      return fail(Errc::unprocessable, "{} of the records could not be stored", refused_.load());
    return Done{};
  }

 private:
  using Ids = ImportOptions::Ids;
  using Visit = FunctionRef<void(uint64_t number, Feature feature, BytesView text)>;
  struct NumberedChunk {
    uint64_t index = 0;
    RecordChunk chunk;
    double share_read = 0;
  };

  [[nodiscard]] const std::string& declared_crs() const {
    return reader_.crs_name().empty() ? crs_at_end_ : reader_.crs_name();
  }

  Status prepare_cluster() {
    boost::asio::io_context io(1);
    cluster_ = TRY(reach_cluster(options_.cluster));
    Client client(io, cluster_);
    const FirstLook look(*first_chunk_, options_.form());
    if (!look.has_ids && !look.without_id.empty())
      return unknown_id_property(look.without_id, options_.id_property);
    if (options_.upsert && !look.has_ids && look.unread) return *look.unread;
    if (options_.upsert && !look.has_ids && !first_chunk_->records.empty())
      return Error{Errc::invalid,
                   "--upsert matches features by id, and the first ones have none; see --id-property"};
    if (!workspace_.empty())
      TRY(block_on(io, client.fetch(json_request("GET", "/workspaces/" + workspace_))));
    TRY(check_given_crs());
    const CollectionShape wanted{options_.collection,
                                 options_.ids == Ids::as_in_file ? look.has_ids : options_.ids == Ids::client,
                                 short_crs_name(options_.crs.empty() ? declared_crs() : options_.crs)};
    if (wanted.crs.empty() && look.off_earth && !look.on_earth) {
      return fail(Errc::unprocessable,
                  "the coordinates are not longitude and latitude, and the file gives no EPSG code; name one "
                  "with --crs");
    }
    TRY(recognise_export(io, client, look));
    TRY(logbook_.emplace(cluster_).open(
        options_.resume, fmt::format("{} {} {}", options_.collection, workspace_, options_.upsert),
        !options_.duplicates));
    is_one_batch_ = TRY(logbook_->is_one_batch());
    collection_ = TRY(block_on(io, options_.resume.empty() ? ensure_collection(client, wanted)
                                                           : describe_collection(client, wanted.name)));
    TRY(logbook_->check_collection(wanted.name));
    if (wanted.crs != collection_.crs) {
      return fail(Errc::unprocessable, "the collection is stored in {} but the file is in {}; {}",
                  spelled(collection_.crs), spelled(wanted.crs),
                  declared_crs().empty() ? "if it is not, say so with --crs" : kConvertAdvice);
    }
    if (wanted.client_ids && !collection_.client_ids && !options_.upsert) {
      return fail(Errc::unprocessable,
                  "the collection makes its own ids; pass --ids server to drop the file's");
    }
    if (edits_) TRY(survey_edits(io, client));
    TRY(check_not_stored(io, client));
    const uint64_t features = file_bytes_ * first_chunk_->records.size() / (first_chunk_->text.size() + 1);
    const LoadEstimate estimate{sample_keys(file_), features, file_bytes_ / 2};
    shards_ready_ = std::async(std::launch::async, [this, estimate] { prepare_shards(estimate); });
    if (options_.own != nullptr) {
      shards_ready_.wait();
      TRY(options_.own->open(cluster_, "import into " + options_.collection));
      workspace_ = options_.own->id();
    }
    return Done{};
  }

  void prepare_shards(const LoadEstimate& estimate) {
    boost::asio::io_context io(1);
    Client client(io, cluster_);
    const Status spread = block_on(io, spread_shards(client, estimate, true));
    if (!spread) progress_.note("shards will split as the data arrives: " + spread.error().detail);
  }

  Status recognise_export(boost::asio::io_context& io, Client& client, const FirstLook& look) {
    if (!options_.seeks_edits() || (!base_ && !look.has_etags)) return Done{};
    if (!base_ && !options_.conversion.empty()) {
      return fail(
          Errc::unprocessable,
          "the input is an export, but {} is missing, so edits cannot be told from what the format has "
          "changed. Copy the export's .varde file to that name. {}",
          base_path_of(options_.path), kOverwriteAllAdvice);
    }
    if (block_on(io, describe_collection(client, options_.collection)).is(Errc::not_found))
      return fail(Errc::unprocessable,
                  "the input is an export, but there is no such collection to store its edits in. {}",
                  kOverwriteAllAdvice);
    if (base_) TRY(follow_earlier_rounds(io, client));
    const bool is_plain_text =
        boost::iends_with(options_.path, ".csv") || boost::iends_with(options_.path, ".tsv");
    edits_.emplace(std::move(base_),
                   FileEdits::Options{options_.duplicates, !options_.conversion.empty(), options_.overwrite,
                                      is_plain_text},
                   gone_addition_);
    return Done{};
  }

  Status follow_earlier_rounds(boost::asio::io_context& io, Client& client) {
    const std::string& collection = options_.collection;
    const bool is_resumed = !options_.resume.empty();
    source_ = TRY(block_on(io, source_of(*base_, client, cluster_.cluster, options_)));
    TRY(block_on(io, follow_workspaces(*base_, client)));
    if (const bool has_returned = source_ == ExportSource::before_a_return;
        has_returned || source_ == ExportSource::before_a_restore) {
      TRY(block_on(io, follow_restore(*base_, client, collection, has_returned)));
    } else if (!is_resumed) {
      gone_addition_ = TRY(block_on(io, follow_undos(*base_, client, collection)));
    }
    return block_on(io, follow_additions(*base_, client, collection, is_resumed));
  }

  Status survey_edits(boost::asio::io_context& io, Client& client) {
    uint64_t last = 0;
    const auto survey = [&](uint64_t number, Feature feature, BytesView text) {
      last = number;
      edits_->survey(number, feature, text);
    };
    visit_features(*first_chunk_, survey);
    TRY(visit_later_features(survey));
    TRY(edits_->end_survey(logbook_->opened(),
                           collection_.has_joints && !options_.atomic && workspace_.empty()));
    for (uint64_t number = 0; number <= last && !has_splits_; ++number)
      has_splits_ = edits_->splits().split_of(number).has_value();
    return block_on(io, follow_absences(*edits_, client, options_.collection));
  }

  Status note_end_of_edits(bool finished) {
    if (!edits_ || options_.own != nullptr) return Done{};
    // Without ids from content, a resumed run must find the same edits, to send the same requests.
    const bool is_final = workspace_.empty() && (finished || logbook_->has_content_ids());
    return edits_->note_end(is_final ? Landed::yes : Landed::perhaps, finished, workspace_);
  }

  void tell_of_edits() {
    if (!edits_) return;
    if (const PropertyKeys dropped = edits_->dropped_columns(); !dropped.empty())
      progress_.note(
          fmt::format("fields that the file no longer has stay on the map; null would clear them: {}",
                      fmt::join(dropped, ", ")));
    if (const PropertyKeys mixed = edits_->columns_retyped_by_gdal(); !mixed.empty())
      progress_.note(fmt::format(
          "GDAL changes types in fields that have several, so a value that has only become text or a list "
          "stays as the map has it: {}",
          fmt::join(mixed, ", ")));
    if (edits_->unedited() > 0)
      progress_.note(
          fmt::format("not edited since the export or the last import, and so left as the map has them: {}",
                      edits_->unedited()));
    if (edits_->imported_before() > 0)
      progress_.note(fmt::format("of those, stored by an earlier import: {}", edits_->imported_before()));
    if (edits_->lacks_last_addition()) {
      progress_.note(
          "the map lacks the one feature that the last import added, as after an undo or a colleague's "
          "deletion. --overwrite adds it again");
    }
    if (!clashed_) return;
    progress_.note(
        edits_->has_base()
            ? "to let the file's edits win the clashes, import it again with --overwrite"
            : "the export's .varde file is not beside the input, so all its features count as edited. "
              "--overwrite would undo the changes of every clash");
  }

  Status check_not_stored(boost::asio::io_context& io, Client& client) {
    if (collection_.client_ids || !options_.resume.empty() || options_.duplicates) return Done{};
    RepeatFinder finder(client, workspace_, options_.collection, collection_.filler);
    if (TRY(block_on(io, finder.is_collection_empty()))) return Done{};
    const auto add_if_new = [&](uint64_t number, Feature feature, BytesView /*text*/) {
      if (is_new(feature) && !(edits_ && edits_->was_added(number)))
        finder.add(number, feature, /*has_own_uuid=*/!edits_);
    };
    visit_features(*first_chunk_, add_if_new);
    TRY(refuse_repeat(TRY(block_on(io, finder.find()))));
    if (first_chunk_->text.size() < kChunkBytes) return Done{};
    TRY(visit_later_features(add_if_new));
    return refuse_repeat(TRY(block_on(io, finder.find())));
  }

  [[nodiscard]] Status refuse_repeat(RepeatFinder::Found stored) const {
    if (!stored) return Done{};
    return fail(
        Errc::exists,
        "the collection already has a feature exactly like {} {}, so nothing was stored. To finish an "
        "import that stopped, pass the --resume that it printed; to add them again, --allow-duplicates",
        reader_.by_line() ? "line" : "feature", *stored);
  }

  // Whether the server is to make its id.
  [[nodiscard]] bool is_new(Feature feature) const {
    return !collection_.client_ids && feature.id() == FeatureId{};
  }

  void visit_features(const RecordChunk& chunk, Visit visit) const {
    for (const RecordChunk::Record& record : chunk.records) {
      const Result<Bytes> feature = parse_record(chunk.text_of(record));
      if (feature) visit(record.number, Feature(*feature), chunk.text_of(record));
    }
  }

  // It reads the input once more, and so keeps a copy of a pipe. The import itself tells of any damage.
  Status visit_later_features(Visit visit) {
    if (first_chunk_->text.size() < kChunkBytes) return Done{};
    const auto add_rest = [&](RecordReader reader) {
      for (Result<RecordChunk> chunk = reader.next(kChunkBytes); chunk && !chunk->records.empty();
           chunk = reader.next(kChunkBytes))
        visit_features(*chunk, visit);
    };
    if (!options_.conversion.empty()) {
      const Converter again = TRY(Converter::start(options_.conversion));
      RecordReader reader(again.output());
      std::ignore = reader.next(kChunkBytes);
      add_rest(std::move(reader));
      return Done{};
    }
    if (file_bytes_ == 0 && !rest_of_pipe_) {
      if (!edits_)
        print_note("copying the input to check that its features are new, which --allow-duplicates skips");
      rest_of_pipe_ = TRY(copy_to_temporary_file(file_));
      reader_.go_on_in(rest_of_pipe_->get());
    }
    std::FILE* const rest = rest_of_pipe_ ? rest_of_pipe_->get() : file_;
    const off_t position = ftello(rest);
    add_rest(reader_);
    if (fseeko(rest, position, SEEK_SET) != 0) return system_failure("read", "the input again");
    return Done{};
  }

  // --crs may only say what the file leaves unsaid. A `crs` member that is no name, such as a link, says
  // nothing.
  [[nodiscard]] Status check_given_crs() const {
    const std::string& declared = declared_crs();
    if (options_.crs.empty() || declared.empty() || declared.starts_with('{') ||
        short_crs_name(declared) == short_crs_name(options_.crs))
      return Done{};
    return fail(Errc::unprocessable, "the file says that it is in {}, but --crs says {}; {}",
                spelled(short_crs_name(declared)), options_.crs, kConvertAdvice);
  }

  LoadMode load_mode() {
    Headers headers;
    const auto about = [&](std::string_view member) {
      const BytesView value = edits_ && edits_->has_base() ? edits_->base()->about(member) : BytesView();
      return value.empty() ? std::string() : json::unquote(value);
    };
    if (!about("snapshot").empty()) headers.emplace_back("varde-seen", about("snapshot"));
    if (!about("workspace").empty())
      headers.emplace_back("varde-drawn-in", about("workspace") + ":" + about("base"));
    if (!options_.part_ends.empty() && !options_.atomic)
      headers.emplace_back("varde-parts", options_.part_ends);
    // In an edited export, a copy or a piece has the UUID of its original, and is to get another.
    if (!edits_ && !options_.duplicates) headers.emplace_back("varde-uuids", "own");
    return {workspace_,
            options_.upsert,
            logbook_->earlier_runs(),
            options_.upsert && !options_.resume.empty() ? &late_ : nullptr,
            options_.overwrite ? OnClash::overwrite : OnClash::refuse,
            &passed_over_,
            batch(),
            logbook_->session(),
            edits_ ? &*edits_ : nullptr,
            options_.overwrite_all,
            std::move(headers),
            collection_.filler};
  }

  Status load_splits() {
    const auto on_refusal = [&](uint64_t number, const Error& reason) {
      if (reason.code == Errc::stale) clashed_ = true;
      return refuse(number, reason);
    };
    std::vector<std::vector<LoadRecord>> whole;
    for (auto& [split, records] : splits_) {
      for (LoadRecord& record : records) {
        if (broken_splits_.contains(split))
          TRY(refuse(record.number,
                     {Errc::unprocessable,
                      "it is part of a split or a junction, of which another part was refused"}));
        if (const Feature feature(record.feature); is_new(feature) && record.new_id == FeatureId{})
          record.new_id = content_ids_.next(feature);
      }
      if (!broken_splits_.contains(split)) whole.push_back(std::move(records));
    }
    if (whole.empty() && after_splits_.empty()) return Done{};
    Loader loader(
        cluster_, options_.collection, on_refusal, [&](uint64_t count) { progress_.add(count, 1); },
        load_mode());
    TRY(loader.store_splits(whole));
    if (after_splits_.empty()) return Done{};
    std::ranges::sort(after_splits_, {}, &LoadRecord::number);
    uint64_t content = 0;
    for (const LoadRecord& record : after_splits_) content = hash64(record.feature, content);
    return loader.store(fmt::format("{}-after-{:x}", logbook_->name(), content), std::move(after_splits_));
  }

  Status load_chunks() {
    double share_read = 0;
    bool whole = true;  // Whether the cluster took all of the chunk's features.
    const auto on_refusal = [&](uint64_t number, const Error& reason) {
      whole = false;
      if (edits_ && reason.code == Errc::stale) clashed_ = true;
      return refuse(number, reason);
    };
    Loader loader(
        cluster_, options_.collection, on_refusal, [&](uint64_t count) { progress_.add(count, share_read); },
        load_mode());
    while (!stopped_) {
      const NumberedChunk taken = TRY(take_chunk());
      if (taken.chunk.records.empty()) break;
      std::string name = fmt::format("{}-{}", logbook_->name(), taken.index);
      share_read = taken.share_read;
      std::vector<LoadRecord> records = TRY(parse(taken.chunk));
      uint64_t content = 0;
      for (const LoadRecord& record : records) content = hash64(record.feature, content);
      if (edits_ && logbook_->has_content_ids()) {
        // Once a run has ended, the same input has fewer edits, and so makes other requests.
        name += fmt::format("-{:x}", std::exchange(content, 0));
        for (const auto& record : taken.chunk.records) content = hash64(taken.chunk.text_of(record), content);
      }
      if (!admission_.advance(taken.index, 0, kEndKey)) break;
      const bool stored_before = TRY(logbook_->begin_chunk(taken.index, content));
      for (LoadRecord& record : records) {
        if (const Feature feature(record.feature);
            logbook_->has_content_ids() && is_new(feature) && record.new_id == FeatureId{})
          record.new_id = content_ids_.next(feature);
      }
      admission_.leave(taken.index);
      if (stored_before) {
        progress_.add(records.size(), share_read);
        procession_.leave(taken.index);
        continue;
      }
      // A workspace takes one change at a time. Of two upserts of a feature, the later must win.
      const auto await_turn = [&](Key first, Key last) {
        if (workspace_.empty() && !options_.upsert) return true;
        return procession_.advance(taken.index, first, workspace_.empty() ? last : kEndKey);
      };
      whole = true;
      shards_ready_.wait();
      if (!TRY(loader.store_in_turn(name, std::move(records), await_turn))) break;
      procession_.leave(taken.index);
      // No run may skip a chunk of upserts, which an earlier one that is stored late can undo.
      if (whole && !options_.upsert) TRY(logbook_->finish_chunk(taken.index, loader.session()));
    }
    return Done{};
  }

  Result<NumberedChunk> take_chunk() {
    const std::scoped_lock lock(mutex_);
    if (stopped_) return NumberedChunk{};
    Result<RecordChunk> chunk = first_chunk_ ? *std::exchange(first_chunk_, {}) : reader_.next(kChunkBytes);
    if (options_.crs.empty() ? short_crs_name(declared_crs()) != collection_.crs : !check_given_crs()) {
      chunk = fail(Errc::unprocessable,
                   "only after its features does the file say that they are in {0}. Those counted as "
                   "imported are stored in the wrong CRS, and the rest are not stored. Import it into a new "
                   "collection with --crs {0}",
                   short_crs_name(declared_crs()));
      resumable_ = false;
    }
    if (!chunk) stopped_ = true;
    if (!chunk) return chunk.error();
    if (chunk->records.empty()) return NumberedChunk{};
    const uint64_t index = chunks_read_++;
    admission_.join(index);
    procession_.join(index);
    const double share = file_bytes_ > 0 ? static_cast<double>(reader_.bytes_read()) / file_bytes_ : 0;
    return NumberedChunk{index, *std::move(chunk), share};
  }

  Result<std::vector<LoadRecord>> parse(const RecordChunk& chunk) {
    std::vector<LoadRecord> records;
    records.reserve(chunk.records.size());
    for (const RecordChunk::Record& record : chunk.records) {
      const size_t earlier = records.size();
      const Status added = add_record(record.number, chunk.text_of(record), records);
      if (!added) TRY(refuse(record.number, added.error()));
      const std::optional<uint64_t> split = edits_ ? edits_->splits().split_of(record.number) : std::nullopt;
      if (!split && has_splits_ && options_.overwrite && records.size() > earlier) {
        if (!records.back().origin || !records.back().origin->version) continue;
        const std::scoped_lock lock(mutex_);
        after_splits_.push_back(std::move(records.back()));
        records.pop_back();
      }
      if (!split) continue;
      const std::scoped_lock lock(mutex_);
      if (!added) broken_splits_.insert(*split);
      if (records.size() == earlier) continue;
      splits_[*split].push_back(std::move(records.back()));
      records.pop_back();
    }
    if (edits_) TRY(edits_->note_sending(logbook_->opened(), workspace_));
    return records;
  }

  Status add_record(uint64_t number, BytesView text, std::vector<LoadRecord>& records) {
    Bytes feature = TRY(parse_record(text));
    if (!edits_) {
      records.push_back({number, std::move(feature)});
    } else if (std::optional<FileEdit> edit = TRY(edits_->edit_of(number, Feature(feature), text))) {
      LoadRecord& record = records.emplace_back(number, std::move(edit->feature));
      record.new_id = edit->new_id;
      if (!is_new(Feature(feature))) record.origin = std::make_shared<EditOrigin>(std::move(edit->origin));
    }
    return Done{};
  }

  Result<Bytes> parse_record(BytesView text) const {
    Bytes bytes = TRY(read_feature(text, options_.form()));
    for (const std::string& name : crs_names_in(text)) {
      const std::string crs = short_crs_name(name);
      if (crs == collection_.crs || (name.starts_with('{') && !options_.crs.empty())) continue;
      return fail(
          Errc::unprocessable,
          "it says that it is in {}, but the collection is stored in {}; --crs sets that of a new one",
          spelled(crs), spelled(collection_.crs));
    }
    const Feature feature(bytes);
    if (collection_.client_ids == !feature.client_id().empty()) return bytes;
    if (collection_.client_ids)
      return fail(Errc::unprocessable, "it has no id, which this collection requires");
    if (options_.upsert) {
      if (const auto id = parse_id(name_of_client_id(feature.client_id()))) return with_id(feature, *id, {});
      return fail(Errc::unprocessable, "the collection makes its own ids, and {} is not one of them",
                  feature.client_id());
    }
    if (options_.ids == Ids::server) return with_id(feature, {}, {});
    return fail(Errc::unprocessable,
                "it has an id, which this collection would drop; --ids server allows that");
  }

  Status refuse(uint64_t number, const Error& reason) {
    progress_.note(fmt::format("{} {}: {}", reader_.by_line() ? "line" : "feature", number, reason.detail));
    if (++refused_ <= options_.max_refused) return Done{};
    return fail(Errc::unprocessable, "stopped after more than {} records were refused (--max-refused)",
                options_.max_refused);
  }

  // A workspace is reverted as the one commit that it makes.
  [[nodiscard]] std::string batch() const {
    return workspace_.empty() && is_one_batch_ ? logbook_->name() : "";
  }

  [[nodiscard]] std::string how_to_undo() const {
    return fmt::format("to undo this import: varde revert {:016x} --batch {}", raw(logbook_->opened()),
                       batch());
  }

  [[nodiscard]] std::string how_to_resume() const {
    return "to finish this import if it stops, run it again on the unchanged file with --resume " +
           logbook_->resume_value();
  }

  const Reading& options_;
  std::unique_ptr<ExportBase> base_;  // Until `edits_` has it.
  std::optional<ExportBase::Landing> gone_addition_;
  ExportSource source_ = ExportSource::this_collection;
  std::FILE* file_;
  uint64_t file_bytes_;
  CollectionShape collection_;
  std::string workspace_ = options_.workspace;
  ClientOptions cluster_;
  bool is_one_batch_ = false, has_splits_ = false;
  std::optional<Logbook> logbook_;
  Procession admission_, procession_;  // To the logbook, and to the cluster.
  LateUpserts late_;
  Progress progress_{"imported"};
  ContentIds content_ids_;  // Only for the chunk that is being admitted.
  std::atomic<uint64_t> refused_ = 0, passed_over_ = 0;
  std::optional<FileEdits>& edits_ = *options_.edits;
  std::atomic<bool> stopped_ = false, clashed_ = false;

  std::mutex mutex_;  // Guards the rest.
  std::optional<Stream> rest_of_pipe_;
  RecordReader reader_;
  std::optional<RecordChunk> first_chunk_;
  std::string crs_at_end_;
  bool resumable_ = true;
  uint64_t chunks_read_ = 0;
  std::map<uint64_t, std::vector<LoadRecord>> splits_;  // They wait until all their records have been read.
  std::set<uint64_t> broken_splits_;
  // A split that wins undoes a colleague's join. An edit that went before it would spread over that join.
  std::vector<LoadRecord> after_splits_;

  // The first chunks are parsed meanwhile. It needs no guard, and comes last so that it ends first.
  std::shared_future<void> shards_ready_;
};

// Null if the input has none.
Result<std::unique_ptr<ExportBase>> base_of(const Reading& options) {
  std::error_code error;
  const std::string path = base_path_of(std::filesystem::canonical(options.path, error));
  if (!options.seeks_edits() || error || !std::filesystem::exists(path, error))
    return std::unique_ptr<ExportBase>();
  return ExportBase::open(path);
}

// As a JSON list.
Result<Bytes> fields_with_defaults(const Reading& options) {
  boost::asio::io_context io(1);
  Client client(io, TRY(reach_cluster(options.cluster)));
  const Result<CollectionShape> shape = block_on(io, describe_collection(client, options.collection));
  if (shape.is(Errc::not_found)) return Bytes("[]");
  if (!shape) return shape.error();
  std::vector<Bytes> names;
  for (const Filling& one : shape->filler.fillings()) {
    if (one.kind == Filling::Kind::by_default) names.push_back(json::quote(one.field));
  }
  return fmt::format("[{}]", fmt::join(names, ","));
}

Status read_and_store(Reading options) {
  if (options.ids == ImportOptions::Ids::server && !options.id_property.empty())
    return fail(Errc::invalid, "--ids server would drop the values of --id-property; pass only one of them");
  if (options.ids == ImportOptions::Ids::server && options.upsert)
    return fail(Errc::invalid,
                "--ids server would drop the ids that --upsert goes by; pass only one of them");
  const Stream file = TRY(open_stream(options.path, "r"));
  std::error_code ignored;
  if (options.path.ends_with("json") && !options.path.ends_with(".ndjson") &&
      std::filesystem::file_size(options.path, ignored) == 0)
    return fail(Errc::invalid, "{} is empty, and so is no GeoJSON document", options.path);
  std::unique_ptr<ExportBase> base = TRY(base_of(options));
  if (!Converter::is_needed_for(options.path) && !std::filesystem::is_directory(options.path, ignored))
    return Import(options, file.get(), std::move(base)).run();

  Bytes head(2, '\0');
  if (pread(fileno(file.get()), head.data(), head.size(), 0) > 0) TRY(check_first_bytes(head));
  const std::string crs = short_crs_name(options.crs);
  options.conversion = {"read",
                        options.path,
                        options.layer,
                        crs.empty() && !options.crs.empty() ? "EPSG:4326" : crs,
                        options.id_property,
                        TRY(fields_with_defaults(options))};
  if (base) {
    options.conversion.emplace_back("export");
    options.conversion.emplace_back(base->about("spelt"));
    for (const auto& [name, type] : json::members(base->about("columns")))
      options.conversion.push_back(fmt::format("[{},{}]", name, type));
  }
  Converter converter = TRY(Converter::start(options.conversion));
  // An empty input would be valid, and create the collection.
  if (std::ungetc(std::getc(converter.output()), converter.output()) == EOF) return converter.finish();
  Status imported = Import(options, converter.output(), std::move(base)).run();
  // If the converter failed, the import saw only that its input ended early.
  if (std::feof(converter.output()) != 0) TRY(converter.finish());
  return imported;
}

}  // namespace

Status import_features(const ImportOptions& options) {
  std::optional<FileEdits> edits;
  if (!options.atomic) return read_and_store({options, nullptr, &edits});
  OwnWorkspace own;
  Status stored = read_and_store({options, &own, &edits});
  if (!stored) {
    own.discard();
    if (edits)
      std::ignore = edits->note_end(Landed::no, /*finished=*/false);  // If that fails, they stay in doubt.
    return stored;
  }
  if (own.id().empty()) return stored;
  print_when_interrupted("the import may have landed; to be sure that it has, run: varde workspace commit " +
                         own.id());
  if (Status committed = own.commit(options.part_ends); !committed) {
    if (edits) std::ignore = edits->note_end(Landed::perhaps, /*finished=*/true, own.id());
    return committed;
  }
  return edits ? edits->note_end(Landed::yes, /*finished=*/true) : Done{};
}

}  // namespace varde
