#include "cli/commands.h"
#include "cli/process.h"

// jemalloc's settings. Giving memory back to the system can take 20 ms, which no event loop may spend.
// Without the last, each buffer above 8 MB would be given back at once, and its successor fault in every
// page.
extern "C" {
const char* malloc_conf = "background_thread:true,max_background_threads:1,oversize_threshold:0";
}

int main(int argc, char** argv) try {
  varde::use_bundled_data();
  CLI::App app("Varde: a sharded, replicated, serializable map database.", "varde");
  app.set_version_flag("--version", "varde " VARDE_VERSION);
  app.require_subcommand(1);
  varde::add_cluster_command(app);
  varde::add_node_command(app);
  varde::add_status_command(app);
  varde::add_workspace_command(app);
  varde::add_import_command(app);
  varde::add_export_command(app);
  varde::add_backup_commands(app);
  varde::add_generate_command(app);
  varde::add_bench_command(app);
  varde::add_probe_command(app);
  varde::add_admin_command(app);
  varde::add_account_command(app);
  varde::add_certs_command(app);
  varde::add_check_command(app);
  CLI11_PARSE(app, argc, argv);
  return 0;
} catch (const std::exception& error) {
  varde::exit_with({varde::Errc::io, error.what()});
}
