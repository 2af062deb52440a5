#include "cli/commands.h"
#include "cli/option_values.h"
#include "cli/process.h"

// jemalloc's settings.
extern "C" {
const char* malloc_conf =
    // Giving memory back to the system can take 20 ms, which no event loop may spend.
    "background_thread:true,max_background_threads:1,"
    // What is freed counts against --memory until then. The default is ten seconds.
    "dirty_decay_ms:2000,"
    // A buffer above this is given back at once, or each thread would keep its own. The default is 8 MB, and
    // the successor of every large page would then fault in all its memory.
    "oversize_threshold:41943040,"
    // Requests begin and end in bursts, which overflow the default caches of free blocks.
    "tcache_nslots_small_min:128,tcache_nslots_small_max:512,tcache_nslots_large:64,"
    "tcache_gc_incr_bytes:4194304";
}

int main(int argc, char** argv) try {
  varde::open_standard_streams();
  varde::use_bundled_data();
  CLI::App app("Varde: a sharded, replicated, serializable map database.", "varde");
  app.set_version_flag("--version", "varde " VARDE_VERSION);
  app.require_subcommand(1);
  varde::add_cluster_command(app);
  varde::add_init_command(app);
  varde::add_node_command(app);
  varde::add_status_command(app);
  varde::add_collection_command(app);
  varde::add_query_commands(app);
  varde::add_workspace_command(app);
  varde::add_history_commands(app);
  varde::add_import_command(app);
  varde::add_export_command(app);
  varde::add_offline_commands(app);
  varde::add_backup_commands(app);
  varde::add_generate_command(app);
  varde::add_bench_command(app);
  varde::add_floor_command(app);
  varde::add_probe_command(app);
  varde::add_admin_command(app);
  varde::add_account_command(app);
  varde::add_certs_command(app);
  varde::add_check_command(app);
  varde::read_values_strictly(app);
  app.failure_message([](const CLI::App* failed, const CLI::Error& error) {
    const bool lacks_command = std::string_view(error.what()) == CLI::RequiredError::Subcommand(1).what();
    return lacks_command ? failed->help() : CLI::FailureMessage::simple(failed, error);
  });
  int status = 0;
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    status = app.exit(error);
  }
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)
    varde::exit_with({varde::Errc::io, "the command has done its work, but its output could not be written"});
  return status;
} catch (const std::exception& error) {
  varde::exit_with({varde::Errc::io, error.what()});
}
