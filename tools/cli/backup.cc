// varde backup and varde restore.
#include "bulk/backup/backup.h"

#include "cli/remote.h"

namespace varde {

void add_backup_commands(CLI::App& app) {
  auto options = std::make_shared<BackupOptions>();
  auto remote = std::make_shared<Remote>();
  const auto run = [options, remote](Status (*action)(const BackupOptions&)) {
    options->cluster = {.urls = {remote->url}, .http = remote->http};
    exit_on_error(action(*options));
  };

  CLI::App* backup = app.add_subcommand("backup", "Copy one moment of a running cluster into a new folder");
  remote->add_options(*backup);
  backup->add_option("folder", options->folder);
  backup->add_option("--threads", options->threads, "A restore uses as many")
      ->capture_default_str()
      ->check(CLI::Range(1U, kMostParts));
  CLI::App* verify = backup->add_subcommand("verify", "Read a whole backup, and say what it holds");
  verify->add_option("folder", options->folder)->required();
  backup->callback([=] {
    if (options->folder.empty()) throw CLI::RequiredError("folder");
    run(verify->parsed() ? verify_backup : take_backup);
  });

  CLI::App* restore = app.add_subcommand("restore", "Load a backup into a cluster that has no collections");
  remote->add_options(*restore);
  restore->add_option("folder", options->folder)->required();
  restore->add_flag("--accept-repeats", options->accepts_repeats,
                    "Restore a backup of 0.2.0 although a repeated write may then apply twice");
  restore->callback([=] { run(restore_backup); });
}

}  // namespace varde
