#include "bulk/converter.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <csignal>
#include <cstring>
#include <filesystem>
#include <set>

#include "client/http_client.h"
#include "runtime/posix.h"

namespace varde {
namespace {

// A zip archive, which Python can run.
constexpr std::initializer_list<unsigned char> kProgram{
#include "bulk/converter.inc"
};

constexpr int kReasonFd = 3, kProgramFd = 4, kNotRun = 127;

std::string python() {
  std::string named = environment_variable("VARDE_PYTHON");
  if (!named.empty()) return named;
  return access("/usr/bin/python3", X_OK) == 0 ? "/usr/bin/python3" : "python3";
}

Result<Stream> stream_of(int descriptor, const char* mode) {
  Stream stream(descriptor < 0 ? nullptr : fdopen(descriptor, mode), std::fclose);
  if (!stream) return system_failure("start", "the converter");
  return stream;
}

std::vector<char*> environment_for_gdal() {
  std::vector<char*> kept;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    // The PROJ database that `make dist` bundles may not suit the machine's own GDAL.
    if (!std::string_view(*entry).ends_with("/share/varde/proj")) kept.push_back(*entry);
  }
  kept.push_back(nullptr);
  return kept;
}

}  // namespace

bool Converter::is_needed_for(const std::string& path) {
  static const std::set<std::string> kGeoJson{"",      ".geojson", ".geojsonl", ".geojsons", ".geojsonseq",
                                              ".json", ".jsonl",   ".ndjson"};
  return !kGeoJson.contains(boost::to_lower_copy(std::filesystem::path(path).extension().string()));
}

Result<Converter> Converter::start(const std::vector<std::string>& arguments) {
  const Stream program = TRY(stream_of(memfd_create("converter", MFD_CLOEXEC), "w"));
  TRY(write_stream(program, {reinterpret_cast<const char*>(kProgram.begin()), kProgram.size()}));
  Stream reason = TRY(stream_of(memfd_create("reason", MFD_CLOEXEC), "r"));
  std::array<int, 2> ends{-1, -1};
  std::ignore = pipe2(ends.data(), O_CLOEXEC);
  const Fd sink(ends[1]);
  Stream output = TRY(stream_of(ends[0], "r"));

  // -I keeps the modules of the current folder and of PYTHONPATH out.
  std::vector<std::string> words{python(), "-I", fmt::format("/proc/self/fd/{}", kProgramFd)};
  words.insert(words.end(), arguments.begin(), arguments.end());
  std::vector<char*> argv(words.size() + 1);
  std::ranges::transform(words, argv.begin(), [](std::string& word) { return word.data(); });
  const std::vector<char*> environment = environment_for_gdal();
  const pid_t pid = fork();
  if (pid < 0) return system_failure("start", "the converter");
  if (pid == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    dup2(sink.get(), STDOUT_FILENO);
    // Either may have the number that the other is to get.
    const int reason_copy = fcntl(fileno(reason.get()), F_DUPFD_CLOEXEC, kProgramFd + 1);
    dup2(fcntl(fileno(program.get()), F_DUPFD_CLOEXEC, kProgramFd + 1), kProgramFd);
    dup2(reason_copy, kReasonFd);
    execvpe(argv.front(), argv.data(), environment.data());
    _exit(kNotRun);
  }
  return Converter(pid, std::move(output), std::move(reason));
}

Converter::Converter(pid_t pid, Stream output, Stream reason)
    : pid_(pid), output_(std::move(output)), reason_(std::move(reason)) {}

Converter::Converter(Converter&& other) noexcept
    : Converter(std::exchange(other.pid_, 0), std::move(other.output_), std::move(other.reason_)) {}

Converter::~Converter() {
  if (pid_ == 0) return;
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

Status Converter::finish() {
  int status = 0;
  while (waitpid(pid_, &status, 0) < 0) {
    if (errno != EINTR) return system_failure("wait for", "the converter");
  }
  pid_ = 0;
  if (status == 0) return Done{};
  if (WIFSIGNALED(status)) return fail(Errc::io, "the converter was ended by signal {}", WTERMSIG(status));
  if (WEXITSTATUS(status) == kNotRun) {
    return fail(
        Errc::io,
        "this needs Python, with GDAL for an import or export, but {} cannot be run. Install Debian's "
        "python3-gdal, or name another Python in VARDE_PYTHON",
        python());
  }
  if (std::fseek(reason_.get(), 0, SEEK_SET) != 0) return system_failure("hear from", "the converter");
  const Bytes reason = TRY(read_stream(reason_));
  return Error{Errc::invalid,
               reason.empty() ? "the converter failed; it needs Python 3.11 and GDAL 3.6, or later" : reason};
}

}  // namespace varde
