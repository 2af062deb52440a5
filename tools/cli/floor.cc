// varde floor: a server with no database, which shows what the machine, its network and HTTP alone cost.
#include "base/numbers.h"
#include "cli/commands.h"
#include "runtime/net/socket.h"
#include "runtime/node.h"

namespace varde {
namespace {

constexpr size_t kLargestReply = 16 << 20;

struct FloorOptions {
  std::string listen = "127.0.0.1:7402", folder, tls;
};

Task<HttpResponse> answer(const HttpRequest& request) {
  const std::optional<size_t> size = parse_number<size_t>(std::string_view(request.target).substr(1));
  if (!size || *size > kLargestReply) co_return HttpResponse{.status = 404};
  co_return HttpResponse{.headers = {{"Content-Type", "application/octet-stream"}},
                         .tail = Bytes(*size, 'x')};
}

Task<> retire() { co_return; }

Error serve(const FloorOptions& options) {
  NodeSetup setup{.lane_folders = {options.folder},
                  .http_socket = TRY(bind_socket(options.listen)),
                  .peer_socket = TRY(bind_socket("127.0.0.1:0")),
                  .open = [](Env&, uint8_t) -> Result<Service> { return Service{answer, retire}; }};
  if (!options.tls.empty()) setup.peers.tls = TRY(Tls::load(options.tls));
  raise_file_limit();
  return run_node(std::move(setup));
}

}  // namespace

void add_floor_command(CLI::App& app) {
  auto options = std::make_shared<FloorOptions>();
  CLI::App& command = *app.add_subcommand("floor", "Answer /N with N bytes, for varde bench --floor");
  command.add_option("--listen", options->listen)->capture_default_str();
  command.add_option("--scratch", options->folder, "A folder, which stays empty")->required();
  command.add_option("--tls", options->tls, "A node's folder of certificates");
  command.callback([options] { exit_with(serve(*options)); });
}

}  // namespace varde
