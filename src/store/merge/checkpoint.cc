// Saving and restoring a store.
#include "store/store_impl.h"

namespace varde {

using storage::Part;
using storage::Rewrite;
using storage::Segment;
using storage::Tier;

namespace {

constexpr uint32_t kCheckpointFormat = 1;

struct SavedSegment {
  storage::RunSummary summary;
  Bytes dead;
};

struct SavedStore {
  uint32_t format = kCheckpointFormat;
  storage::Cleaned cleaned;
  std::map<Layer, Store::LayerInfo> layers;
  std::vector<SavedSegment> segments;  // One for each of the checkpoint's files.
};

// A checkpoint on its way: the segments that there were, and a flush for each tier with memtables.
struct Capture {
  SavedStore saved;
  std::vector<FileHandle> files;
  std::vector<Rewrite> flushes;
  Status status = Done{};
  std::optional<Damaged> damage;

  void attempt(FunctionRef<Status()> step) {
    try {
      if (status) status = step();
    } catch (const Damaged& found) {
      damage = found;
      status = Error{Errc::io, found.what()};
    }
  }

  Status add(Tier& tier, FilePool& pool, CheckpointPurpose purpose, bool trim) {
    tier.freeze();
    std::vector<Part> inputs;
    for (const Part& part : tier.parts) {
      if (const Segment* segment = segment_of(part);
          segment != nullptr && !(trim && part.mostly_dead() && segment->is_open())) {
        saved.segments.push_back({segment->summary(), part.dead.pack()});
        files.push_back(segment->file());
      } else {
        inputs.push_back(part);
      }
    }
    if (inputs.empty()) return Done{};
    FileHandle file = TRY(pool.create_for(purpose));
    flushes.emplace_back(std::move(inputs), std::move(file), pool.format(), nullptr);
    return Done{};
  }

  bool write_some(Disk& disk, Duration left) {
    bool ended = true;
    for (Rewrite& flush : flushes) {
      attempt([&]() -> Status {
        ended = TRY(flush.write_some(disk, left));
        return Done{};
      });
      if (!ended) break;
    }
    return ended;
  }

  Result<Checkpoint> finish() {
    TRY(status);
    for (const Rewrite& flush : flushes) {
      saved.segments.push_back({flush.summary()});
      files.push_back(flush.file());
    }
    return Checkpoint{encode(saved), std::move(files)};
  }
};

}  // namespace

Future<Result<Checkpoint>> Store::checkpoint(CheckpointPurpose purpose, IsAwaited is_awaited) {
  VARDE_CHECK(!impl_->checkpointing);
  Env& env = impl_->context.env;
  impl_->drop_spent_runs(nullptr);
  auto capture = std::make_shared<Capture>(Capture{{.cleaned = impl_->cleaned, .layers = impl_->layers}});
  // A disk that is short of room, or failing, must still be able to send its shards away.
  const bool trim = purpose == CheckpointPurpose::send && env.now() >= impl_->next_merge &&
                    env.disk().free_bytes() / 2 > stats().live_bytes + stats().history_bytes;
  for (Tier* tier : impl_->tiers())
    capture->attempt([&] { return capture->add(*tier, impl_->context.files, purpose, trim); });
  const bool wanted = std::exchange(impl_->wants_checkpoint, false) || impl_->replaced_bytes > 0;
  impl_->replaced_bytes = 0;

  const auto install = [capture, wanted, trim](Impl& store) {
    store.checkpointing = false;
    if (!capture->status) {
      store.wants_checkpoint |= wanted;
      if (capture->damage) store.damage = capture->damage;
      if (trim) store.postpone_rewrites(capture->status.error());
      return;
    }
    for (Rewrite& flush : capture->flushes) {
      Tier& tier = flush.summary().history ? store.history : store.live;
      if (!flush.install(tier.parts, store.context.cache)) store.wants_checkpoint = true;
    }
  };
  Future<Result<Checkpoint>> future(env);
  if (!capture->status || capture->flushes.empty()) {
    install(*impl_);
    future.set(capture->finish());
    return future;
  }
  impl_->checkpointing = true;
  storage::rewrite_in_pieces(
      env,
      [=, weak = impl_->weak_from_this()] {
        return purpose != CheckpointPurpose::routine || (is_awaited && !weak.expired() && is_awaited());
      },
      [capture, &disk = env.disk()](Duration left) { return capture->write_some(disk, left); },
      [capture, install, future, weak = impl_->weak_from_this()] {
        if (const auto store = weak.lock()) install(*store);
        future.set(capture->finish());
      });
  return future;
}

Result<std::unique_ptr<Store>> Store::restore(StoreContext context, const Checkpoint& checkpoint) {
  if (const auto format = Decoder(checkpoint.state).read<uint32_t>(); format != kCheckpointFormat) {
    return fail(Errc::invalid, "the store's checkpoint has format {}, and this build reads {}", format,
                kCheckpointFormat);
  }
  SavedStore saved = TRY(decode<SavedStore>(checkpoint.state));
  if (saved.segments.size() != checkpoint.files.size()) {
    return fail(Errc::invalid, "the store's checkpoint describes {} files but has {}", saved.segments.size(),
                checkpoint.files.size());
  }
  auto store = std::make_unique<Store>(std::move(context));
  Impl& impl = *store->impl_;
  impl.cleaned = saved.cleaned;
  impl.set_layers(std::move(saved.layers));
  for (size_t place = 0; place < saved.segments.size(); ++place) {
    const auto& [summary, packed_dead] = saved.segments[place];
    const FileHandle& file = checkpoint.files[place];
    if (file->file->size() != summary.bytes) {
      return fail(Errc::io, "data file {:016x} has {} bytes instead of {}", file->id, file->file->size(),
                  summary.bytes);
    }
    storage::Bitmap dead = TRY(storage::Bitmap::unpack(packed_dead, summary.rows));
    (summary.history ? impl.history : impl.live)
        .parts.push_back({std::make_shared<Segment>(file, summary, impl.context.cache), std::move(dead)});
  }
  impl.claim_files();
  return store;
}

bool Store::wants_checkpoint() const { return impl_->wants_checkpoint; }

}  // namespace varde
