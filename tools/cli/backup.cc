// varde backup and varde restore.
#include "bulk/backup/backup.h"

#include "cli/archive.h"

namespace varde {

void add_backup_commands(CLI::App& app) {
  auto options = std::make_shared<BackupOptions>();
  auto remote = std::make_shared<Remote>();
  const auto run = [options, remote](Status (*action)(const BackupOptions&)) {
    options->cluster = {.urls = {remote->url}, .http = remote->http};
    const Result<Destination> place = completed(options->place);
    if (place) options->place = *place;
    exit_on_error(place ? action(*options) : place.error());
  };

  CLI::App* backup = app.add_subcommand("backup", "Copy one moment of a running cluster into a new folder");
  remote->add_options(*backup);
  add_destination(*backup, options->place);
  backup->add_option("--threads", options->threads, "How many shards are read at once")
      ->capture_default_str()
      ->check(CLI::Range(1U, kMostParts));
  CLI::App* verify = backup->add_subcommand("verify", "Read a whole backup, and say what it holds");
  const auto add_moment = [&](CLI::App& command) {
    add_destination(command, options->place)->required();
    command.add_option("--threads", options->threads, "How many parts this machine reads at once")
        ->capture_default_str()
        ->check(CLI::Range(1U, kMostParts));
    command.add_option("--at", options->at, "A timestamp or a date in an archive, instead of its latest");
  };
  add_moment(*verify);
  backup->callback([=] {
    if (options->place.location.empty()) throw CLI::RequiredError("folder");
    run(verify->parsed() ? verify_backup : take_backup);
  });

  CLI::App* restore = app.add_subcommand(
      "restore", "Load a backup or an archive into a new cluster, or one collection into any");
  remote->add_options(*restore);
  add_moment(*restore);
  const CLI::Validator named([](const std::string& name) { return name.empty() ? "it needs a name" : ""; },
                             "");
  CLI::Option* one = restore
                         ->add_option("--collection", options->collection,
                                      "Only this one, into a cluster that may be in use")
                         ->check(named);
  one->needs(
      restore->add_option("--as", options->name, "The name that it gets there")->check(named)->needs(one));
  restore->add_flag("--accept-repeats", options->accepts_repeats,
                    "Restore a backup of 0.2.0 although a repeated write may then apply twice");
  restore->callback([=] { run(restore_backup); });
  add_archive_command(app);
}

}  // namespace varde
