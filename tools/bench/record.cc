#include "bench/record.h"

#include "base/codec.h"
#include "base/hash.h"
#include "bulk/stream.h"
#include "map/feature/json.h"

namespace varde::bench {
namespace {

// A file is this line, a CRC-32C of the rest, and the encoded Record.
constexpr std::string_view kHeading = "varde bench record 5\n";

void add_second(Second& sum, const Second& other) {
  for (const auto& [operation, histogram] : other.microseconds) sum.microseconds[operation].add(histogram);
  sum.failed += other.failed;
}

template <class T>
void append(std::vector<T>& to, std::vector<T>& from) {
  to.insert(to.end(), std::make_move_iterator(from.begin()), std::make_move_iterator(from.end()));
}

}  // namespace

// Without its numbers, a cause is the same for every node and shard.
void Record::note_resend(const Error& cause) {
  constexpr size_t kMostCauses = 32;
  std::string kind;
  for (const char c : cause.detail) {
    if (c < '0' || c > '9') {
      kind += c;
    } else if (!kind.ends_with('N')) {
      kind += 'N';
    }
  }
  ++resends[resends.size() < kMostCauses || resends.contains(kind) ? kind : "other causes"];
}

void Record::add(Record other) {
  append(writers, other.writers);
  offered_rate += other.offered_rate;
  seconds = std::max(seconds, other.seconds);
  completed += other.completed;
  server_cpu_seconds += other.server_cpu_seconds;
  own_cpu_seconds += other.own_cpu_seconds;
  open_edits += other.open_edits;
  for (const auto& [time, second] : other.timeline) add_second(timeline[time], second);
  result_sizes.add(other.result_sizes);
  fix_conflicts += other.fix_conflicts;
  office_failures += other.office_failures;
  for (const auto& [cause, count] : other.resends) resends[cause] += count;
  for (const auto& [cause, count] : other.failures) failures[cause] += count;
  append(changes, other.changes);
  append(samples, other.samples);
  append(first_pages, other.first_pages);
  append(wrong, other.wrong);
  append(edits, other.edits);
  stale_answers += other.stale_answers;
  lateness_microseconds.add(other.lateness_microseconds);
  staleness_microseconds.add(other.staleness_microseconds);
  reply_bytes.add(other.reply_bytes);
}

Second Record::total() const {
  Second sum;
  for (const auto& [time, second] : timeline) add_second(sum, second);
  return sum;
}

uint64_t digest_of(const Geometry& geometry, BytesView properties) {
  Bytes coordinates;
  for_each_vertex(geometry, [&](const Vertex& vertex) {
    put_fixed(coordinates, vertex.x);
    put_fixed(coordinates, vertex.y);
  });
  uint64_t digest = hash64(coordinates, static_cast<uint64_t>(geometry.type));
  for (const json::Member& member : json::members(properties))
    digest += hash64(member.value, hash64(member.key));
  return digest;
}

std::string record_path(const std::string& folder, uint64_t run) {
  return fmt::format("{}/{:013x}.run", folder, run);
}

Status save_record(const Record& record, const std::string& path) {
  const Bytes body = encode(record);
  Bytes head(kHeading);
  put_fixed(head, crc32c(body));
  const Stream file = TRY(open_stream(path, "w"));
  TRY(write_stream(file, head));
  return write_stream(file, body);
}

Result<Record> load_record(const std::string& path) {
  const Bytes file = TRY(read_stream(TRY(open_stream(path, "r"))));
  if (!file.starts_with(kHeading) || file.size() < kHeading.size() + sizeof(uint32_t)) {
    return fail(Errc::invalid, "{} is not a record of this version of varde bench", path);
  }
  const BytesView body = BytesView(file).substr(kHeading.size() + sizeof(uint32_t));
  if (crc32c(body) != load_fixed<uint32_t>(file.data() + kHeading.size()))
    return fail(Errc::io, "{} is damaged", path);
  return decode<Record>(body);
}

}  // namespace varde::bench
