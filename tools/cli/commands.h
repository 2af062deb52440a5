// The subcommands of `varde`, and what they share.
#pragma once

#include <CLI/CLI.hpp>

#include "base/result.h"
#include "base/types.h"

namespace varde {

inline constexpr const char* kPartEndsHelp = "Under the rule of joints: all, or the tokens from a refusal";

void add_check_command(CLI::App& app);
void add_account_command(CLI::App& app);
void add_admin_command(CLI::App& app);
void add_certs_command(CLI::App& app);
void add_cluster_command(CLI::App& app);
void add_collection_command(CLI::App& app);
void add_init_command(CLI::App& app);
void add_node_command(CLI::App& app);
void add_status_command(CLI::App& app);
void add_query_commands(CLI::App& app);
void add_workspace_command(CLI::App& app);
void add_history_commands(CLI::App& app);
void add_import_command(CLI::App& app);
void add_export_command(CLI::App& app);
void add_offline_commands(CLI::App& app);
void add_backup_commands(CLI::App& app);
void add_generate_command(CLI::App& app);
void add_bench_command(CLI::App& app);
void add_floor_command(CLI::App& app);
void add_probe_command(CLI::App& app);

// Prints the error, and ends the program with status 1.
[[noreturn]] void exit_with(const Error& error);

template <class T>
T exit_on_error(Result<T> result) {
  if (!result) exit_with(result.error());
  return *std::move(result);
}

// Makes an option take "90s", "5m", "12h" or "7d", and gives the number of seconds.
CLI::Validator as_seconds();
CLI::Validator as_bytes();  // Likewise for "64KB" or "2GB".

}  // namespace varde
