#include "cli/process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spawn.h>

#include <fstream>

#include "runtime/lane.h"
#include "runtime/posix.h"

namespace varde {
namespace {

std::string read_proc(pid_t pid, std::string_view name) {
  std::ifstream file(fmt::format("/proc/{}/{}", pid, name));
  std::string contents;
  std::getline(file, contents, '\xff');
  return contents;
}

}  // namespace

std::string new_secret() {
  const Bytes bytes = random_bytes(24);
  return fmt::format("{:02x}", fmt::join(std::vector<uint8_t>(bytes.begin(), bytes.end()), ""));
}

Result<pid_t> spawn_detached(const std::vector<std::string>& arguments, const std::filesystem::path& log) {
  std::string program = std::filesystem::read_symlink("/proc/self/exe");
  std::vector<char*> argv{program.data()};
  for (const std::string& argument : arguments) argv.push_back(const_cast<char*>(argument.c_str()));
  argv.push_back(nullptr);

  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, log.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644);
  posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  pid_t pid = 0;
  const int error = posix_spawn(&pid, program.c_str(), &files, &attributes, argv.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  errno = error;
  if (error != 0) return system_failure("run", program);
  return pid;
}

bool is_running(pid_t pid, std::string_view argument) {
  return read_proc(pid, "cmdline").find(fmt::format("{0}{1}{0}", '\0', argument)) != std::string::npos;
}

std::vector<std::vector<std::string>> neighbouring_commands() {
  namespace fs = std::filesystem;
  const fs::path network = fs::read_symlink("/proc/self/ns/net");
  std::vector<std::vector<std::string>> commands;
  for (const fs::directory_entry& process : fs::directory_iterator("/proc")) {
    // Another user's does not say which network it has.
    std::error_code hidden;
    if (fs::read_symlink(process.path() / "ns/net", hidden) != network && !hidden) continue;
    std::ifstream file(process.path() / "cmdline");
    std::vector<std::string>& arguments = commands.emplace_back();
    for (std::string argument; std::getline(file, argument, '\0');) arguments.push_back(argument);
  }
  return commands;
}

bool has_ended(pid_t pid) {
  const std::string status = read_proc(pid, "status");
  return status.empty() ||
         (status.find("State:\tZ") != std::string::npos && status.find("Threads:\t1\n") != std::string::npos);
}

void open_standard_streams() {
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    // Results that were meant for a closed output must still fail to be written.
    if (fcntl(stream, F_GETFD) < 0) open("/dev/null", stream == STDERR_FILENO ? O_WRONLY : O_RDONLY);
  }
}

void use_bundled_data() {
  const auto bundled = std::filesystem::read_symlink("/proc/self/exe").parent_path() / "../share/varde/proj";
  if (std::filesystem::exists(bundled)) setenv("PROJ_DATA", bundled.c_str(), 0);
}

}  // namespace varde
