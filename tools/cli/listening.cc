#include "cli/listening.h"

#include <ifaddrs.h>
#include <net/if.h>
#include <spdlog/spdlog.h>

#include <boost/algorithm/string/predicate.hpp>
#include <climits>
#include <set>

#include "runtime/net/socket.h"

namespace varde {
namespace {

std::string_view first_label(std::string_view name) { return name.substr(0, name.find('.')); }

bool means_loopback_everywhere(const HostPort& wanted) {
  return Endpoint::resolve(wanted.text(), false) || boost::icontains(wanted.host, "localhost");
}

bool names_this_machine(const HostPort& wanted, const Endpoint& found) {
  std::array<char, HOST_NAME_MAX + 1> own{};
  gethostname(own.data(), HOST_NAME_MAX);
  const Result<Endpoint> debians = Endpoint::resolve(HostPort{"127.0.1.1", wanted.port}.text(), false);
  return found == *debians || boost::iequals(first_label(wanted.host), first_label(own.data()));
}

Result<std::set<std::string>> outward_interfaces() {
  ifaddrs* all = nullptr;
  if (getifaddrs(&all) != 0) return system_failure("list", "the network interfaces");
  std::set<std::string> names;
  for (const ifaddrs* one = all; one != nullptr; one = one->ifa_next) {
    const int family = one->ifa_addr != nullptr ? one->ifa_addr->sa_family : AF_UNSPEC;
    if ((family == AF_INET || family == AF_INET6) && (one->ifa_flags & IFF_LOOPBACK) == 0)
      names.insert(one->ifa_name);
  }
  freeifaddrs(all);
  return names;
}

// Without accounts, a name that was meant for a private network must not open a public one too.
Status check_one_network(const HostPort& wanted) {
  const std::set<std::string> interfaces = TRY(outward_interfaces());
  if (interfaces.size() <= 1) return Done{};
  return fail(Errc::invalid,
              "{0} is a loopback address on this machine, which has several networks ({1}): listen on "
              "ADDRESS:{2} of the one that --insecure is meant for, and give --advertise {0}",
              wanted.host, fmt::join(interfaces, ", "), wanted.port);
}

}  // namespace

Result<Fd> claim_address(const NodeOptions& options, const std::string& address) {
  const HostPort wanted = TRY(HostPort::parse(address));
  const Endpoint found = TRY(Endpoint::resolve(address));
  const bool may_be_reached = !options.tls.empty() || options.insecure;
  if (!found.loopback() && !may_be_reached) {
    return fail(Errc::invalid,
                "{} is not a loopback address: give --tls (see `varde certs`), or --insecure to let anyone "
                "who can reach it read and change everything",
                address);
  }
  if (!found.loopback() || means_loopback_everywhere(wanted)) return bind_socket(address);
  if (!may_be_reached || !names_this_machine(wanted, found)) {
    spdlog::warn("{} is a loopback address here, so no other machine can reach it", address);
    return bind_socket(address);
  }
  if (options.insecure) TRY(check_one_network(wanted));
  spdlog::info("{} names this machine: listening on port {} of all its addresses", wanted.host, wanted.port);
  return bind_everywhere(wanted.port);
}

}  // namespace varde
