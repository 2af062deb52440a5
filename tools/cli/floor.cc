// varde floor: a server with no database, which shows what the machine, its network and HTTP alone cost.
#include <fcntl.h>

#include "base/numbers.h"
#include "cli/commands.h"
#include "runtime/disk/direct_reader.h"
#include "runtime/net/socket.h"
#include "runtime/node.h"

namespace varde {
namespace {

constexpr size_t kLargestReply = 64 << 20;

struct FloorOptions {
  std::string listen = "127.0.0.1:7402", folder, tls, stock;
  unsigned threads = 1;
};

// Large files, from any place of which the replies are read.
class Stock {
 public:
  static Result<std::shared_ptr<const Stock>> in(const std::filesystem::path& folder) {
    auto stock = std::make_shared<Stock>();
    std::error_code error;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(folder, error)) {
      if (!entry.is_regular_file() || entry.file_size() < kSmallestFile) continue;
      Fd file(::open(entry.path().c_str(), O_RDONLY | O_CLOEXEC));
      if (!file) return system_failure("open", entry.path().native());
      stock->files_.emplace_back(std::move(file), entry.file_size());
    }
    if (stock->files_.empty()) return fail(Errc::invalid, "{} has no file of 16 MB or more", folder.native());
    return std::shared_ptr<const Stock>(std::move(stock));
  }

  // In a few long reads at once, past the page cache. It blocks.
  [[nodiscard]] std::optional<Bytes> read(size_t size, Random random) const {
    constexpr size_t kPiece = 768 << 10, kPiecesAtOnce = 4;
    Bytes bytes;
    bytes.reserve(size);
    std::deque<std::unique_ptr<ReadsUnderWay>> pieces;
    for (size_t asked = 0; bytes.size() < size; pieces.pop_front()) {
      for (; asked < size && pieces.size() < kPiecesAtOnce; asked += kPiece) {
        const auto& [file, end] = files_[random.below(files_.size())];
        const ByteRange range{random.below(end - kPiece), std::min(kPiece, size - asked)};
        pieces.push_back(read_directly(file, {&range, 1}));
      }
      const std::optional<BytesView> piece = pieces.front() ? pieces.front()->take(0) : std::nullopt;
      if (!piece) return std::nullopt;
      bytes += *piece;
    }
    return bytes;
  }

 private:
  static constexpr uint64_t kSmallestFile = 16 << 20;
  std::vector<std::pair<Fd, uint64_t>> files_;
};

Task<HttpResponse> answer(Env& env, const Stock* stock, const HttpRequest& request) {
  const std::optional<size_t> size = parse_number<size_t>(std::string_view(request.target).substr(1));
  if (!size || *size > kLargestReply) co_return HttpResponse{.status = 404};
  std::optional<Bytes> bytes;
  if (stock == nullptr || request.method != "GET") {
    bytes.emplace(*size, 'x');
  } else {
    bytes = co_await offload(env, Work::read, [stock, size, seed = env.random().next()] {
      return stock->read(*size, Random(seed));
    });
  }
  if (!bytes) co_return HttpResponse{.status = 500, .body = "cannot read past the page cache"};
  co_return HttpResponse{.headers = {{"Content-Type", "application/octet-stream"}},
                         .tail = *std::move(bytes)};
}

Task<> retire() { co_return; }

Error serve(const FloorOptions& options) {
  raise_file_limit();
  std::shared_ptr<const Stock> stock;
  if (!options.stock.empty()) stock = TRY(Stock::in(options.stock));
  const auto open = [stock](Env& env, uint8_t /*lane*/) -> Result<Service> {
    return Service{[&env, stock](const HttpRequest& request) { return answer(env, stock.get(), request); },
                   retire};
  };
  NodeSetup setup{.lane_folders = std::vector<std::filesystem::path>(options.threads, options.folder),
                  .http_socket = TRY(bind_socket(options.listen)),
                  .peer_socket = TRY(bind_socket("127.0.0.1:0")),
                  .open = open};
  if (!options.tls.empty()) setup.peers.tls = TRY(Tls::load(options.tls));
  return run_node(std::move(setup));
}

}  // namespace

void add_floor_command(CLI::App& app) {
  auto options = std::make_shared<FloorOptions>();
  CLI::App& command = *app.add_subcommand("floor", "Answer /N with N bytes, for varde bench --floor");
  command.add_option("--listen", options->listen)->capture_default_str();
  command.add_option("--scratch", options->folder, "A folder, which stays empty")->required();
  command.add_option("--read", options->stock, "Read each reply from the large files beneath this folder")
      ->check(CLI::ExistingDirectory);
  command.add_option("--threads", options->threads)->check(CLI::Range(1, 64))->capture_default_str();
  command.add_option("--tls", options->tls, "A node's folder of certificates");
  command.callback([options] { exit_with(serve(*options)); });
}

}  // namespace varde
