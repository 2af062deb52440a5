#include "store/summary/survey.h"

#include <thread>

#include "base/env/meter.h"
#include "store/merge/extract.h"
#include "store/summary/examples.h"

namespace varde {

using storage::Examples;
using storage::Extract;
using storage::IdSet;
using storage::Memtable;
using storage::Row;
using storage::Run;
using storage::Sight;

namespace {

constexpr size_t kRowsPerSlice = 256;

template <class Job>
Task<> read_aside(Env& env, Job job) {
  auto guarded = [job = std::move(job)]() -> std::optional<Damaged> {
    try {
      job();
    } catch (const Damaged& damage) {
      return damage;
    }
    return std::nullopt;
  };
  const std::optional<Damaged> damage = co_await offload(env, Work::background, std::move(guarded));
  if (damage) throw Damaged(*damage);
}

// Of a memtable, it visits the slots from `next` on, and advances that. `visit` must own what it touches.
Task<> walk(Env& env, const Extract& extract, size_t& next, std::function<void(const Row&)> visit) {
  if (const Memtable* table = extract.memtable()) {
    while (next < extract.slots) {
      const size_t end = std::min(extract.slots, next + kRowsPerSlice);
      table->visit_slots(extract.layer, std::exchange(next, end), end, extract.part.dead, visit);
      if (next < extract.slots) co_await give_way(env);
    }
    co_return;
  }
  auto job = [extract, visit = std::move(visit)] {
    const auto cursor = extract.part.run->cursor(extract.layer, extract.part.dead);
    for (size_t count = 1; const std::optional<Row> row = cursor->next(); ++count) {
      visit(*row);
      if (count % kRowsPerSlice == 0) std::this_thread::yield();
    }
  };
  co_await read_aside(env, std::move(job));
}

// What is known of one layer of one run. It leaves out rows that were dead, and those stay dead.
struct Record {
  std::shared_ptr<Examples> examples;
  size_t slots = 0;
};

Task<> extend(Env& env, const Extract& extract, const Sight& sight, Record& record) {
  auto add = [examples = record.examples, sight](const Row& row) { examples->add(row, sight); };
  co_await walk(env, extract, record.slots, std::move(add));
}

Task<> load_if_stored(Env& env, const Extract& extract, Record& record) {
  const storage::Segment* segment = segment_of(extract.part);
  constexpr uint64_t kQuickToRead = 32 << 10;
  if (segment == nullptr || segment->summary().bytes < kQuickToRead) co_return;
  const auto loaded = std::make_shared<Record>();
  auto job = [loaded, file = segment->file(), layer = extract.layer] {
    const storage::Directory directory = storage::read_directory(*file->file);
    if (!directory.examples.contains(layer)) return;
    Bytes buffer;
    Result<Examples> examples =
        Examples::unpack(read_block(*file->file, directory.examples.at(layer), buffer));
    if (!examples) throw Damaged("a data file has a malformed summary");
    loaded->examples = std::make_shared<Examples>(*std::move(examples));
  };
  co_await read_aside(env, std::move(job));
  record = *loaded;
}

// The record is replaced only when the new one is whole, since the task may be cancelled.
Task<> renew(Env& env, const Extract& extract, const Sight& sight, Record& record) {
  Record fresh{std::make_shared<Examples>()};
  co_await extend(env, extract, sight, fresh);
  record = std::move(fresh);
}

}  // namespace

struct Surveyor::Source {
  std::vector<Extract> extracts;
  Sight sight;
};

struct Surveyor::Memory {
  std::map<std::weak_ptr<const Run>, std::map<Layer, Record>, std::owner_less<>> runs;

  Record& of(const Extract& extract) { return runs[extract.part.run][extract.layer]; }
};

Surveyor::Surveyor(Env& env) : env_(env), memory_(std::make_unique<Memory>()) {}
Surveyor::~Surveyor() = default;

Task<Result<Traits>> Surveyor::survey(const Store& store, View view) {
  std::erase_if(memory_->runs, [](const auto& run) { return run.first.expired(); });
  const auto source_of = [&](const std::optional<Level>& level) {
    if (!level) return Source{};
    return Source{storage::extracts_of({&store.impl_->live, &store.impl_->history}, level->layer, level->at),
                  {level->at}};
  };
  Source base = source_of(view.base);
  const Source edits = source_of(view.edits), images = source_of(view.images);

  const auto hidden = std::make_shared<IdSet>();
  for (const Extract& extract : edits.extracts) {
    auto hide = [hidden, visible = Lifetimes::visible_at(edits.sight.at)](const Row& row) {
      if (visible.admits(row.version.begin, row.version.end)) hidden->insert(row.version.feature.id());
    };
    size_t next = 0;
    co_await walk(env_, extract, next, std::move(hide));
  }
  base.sight.hidden = hidden;

  Traits traits;
  CO_TRY(co_await add_traits(images, traits));
  CO_TRY(co_await add_traits(base, traits));
  co_return traits;
}

Task<Status> Surveyor::add_traits(const Source& source, Traits& traits) {
  // A doubt about one run is mostly settled by another, so all are heard before any is read again.
  std::vector<const Extract*> doubtful;
  Meter meter(env_);
  for (const Extract& extract : source.extracts) {
    Record& record = memory_->of(extract);
    if (!record.examples) co_await load_if_stored(env_, extract, record);
    const bool unread = !record.examples || record.examples->overflowed();
    if (unread) {
      co_await renew(env_, extract, source.sight, record);
    } else if (extract.memtable() != nullptr) {
      co_await extend(env_, extract, source.sight, record);
    }
    if (record.examples->overflowed()) co_return too_many_fields();
    if (!record.examples->testify(source.sight, extract.part.dead, traits) && !unread)
      doubtful.push_back(&extract);
    CO_TRY(traits.check_size());
    co_await meter.pace();
  }
  for (const Extract* extract : doubtful) {
    Record& record = memory_->of(*extract);
    if (record.examples->testify(source.sight, extract->part.dead, traits)) continue;
    co_await renew(env_, *extract, source.sight, record);
    record.examples->testify(source.sight, extract->part.dead, traits);
  }
  co_return traits.check_size();
}

}  // namespace varde
