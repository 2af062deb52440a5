# Open bugs from the testing of 0.5.0

These are not fixed. Each cause is suspected from reading the source or the requests, and no fix has confirmed it.
Each test is a strict expected failure.

## The core

Found by an independent tester (a model) of the core.

- **A landing's repeat is judged by present rights.** A demoted admin's keyed repeat gets a final 403 though it has landed, and a refused one lands once its sender is an editor.
  `Lander::land` (`src/coordinator/workspace/landing.cc`) checks rights before the key's record, and does not record that refusal.
  Tests: `test_a_demoted_admins_repeat_of_a_landing_gets_no_final_refusal`, `test_a_landing_that_got_a_final_refusal_does_not_land_later`.
- **The committer of an approved workspace is not credited,** and his message goes under the owner's name.
  `Lander::plan_landing` (`src/coordinator/workspace/landing.cc`) makes the owner the author, and does not add the session's user.
  Test: `test_the_committer_of_an_approved_workspace_is_credited`.
- **A commit with a used key and another body gets the old 409,** after a rebase has answered the clash.
  `commit_workspace` (`src/api/write/landing.cc`) records the refusal under the key without the body.
  Test: `test_a_used_key_with_another_body_makes_a_new_commit`.
- **An admin can approve someone else's workspace that he has handed over.** The guide says he cannot, and may be what is wrong.
  `Workspaces::share` (`src/coordinator/workspace/workspaces.cc`) bars the former owner, and not the session's user.
  Test: `test_an_admin_cannot_approve_what_he_has_handed_over`.
- **A revert clashes over a change that is taken back after the revert was opened.**
  `Reverter::write_back` (`src/coordinator/history/revert.cc`) marks the edit at the opening, whatever the map has later.
  Test: `test_a_revert_does_not_clash_over_a_change_that_was_taken_back`.
- **A colleague's save that changes nothing is credited to the committer.**
  `Authorship` (`src/coordinator/workspace/authorship.cc`) records no writer, so the version gets the whole commit's people.
  Test: `test_a_save_that_changes_nothing_is_not_credited_to_the_committer`.
- **With one replica, nodes that crash in turn, a second or two apart, date commits up to 1.3 s late.**
  `ClusterClock::hear_majority` (`src/base/rpc/clock.cc`) follows a time that is still ahead from the last restart, without counting that debt.
  No test: it is a race that takes some of 40 restarts.

## The operator's tools

Found by an independent tester (a model) of the operator's tools.

- **A collection without `historySeconds` that `restore --collection` has loaded has a false history:** commits are missing, and a deletion never happened.
  The start of its arrival (`src/catalog/state/safekeeping_commands.cc`) sets a horizon before the moment from which the copy is whole.
  Test: `test_a_restored_collection_has_a_true_history_back_to_its_since`.
- **A batch that spans an upgrade from 0.3.0 is reverted in part.**
  0.3.0 ignores `Varde-Batch`, and `Reverter::choose` (`src/coordinator/history/revert.cc`) does not refuse a timestamp from before format 4.
  Test: `test_a_batch_across_an_upgrade_is_reverted_whole_or_not_at_all`.

## The clients

Found by an independent tester (a model) of the clients.

- **A split in QGIS across the border of an editor's area loses the outer piece.**
  The shortened road touches her area and is stored first. The piece does not, and is refused (`src/coordinator/rights.cc`).
  Test: `test_a_split_across_an_editors_border_loses_no_piece`.
- **A merge in QGIS that keeps the other feature's unique key stays half done.**
  QGIS sends the shape, the values and the deletion apart, and stops when the values get 422.
  Test: `test_a_merge_that_keeps_the_others_key_is_not_left_half_done`.
- **A 401 names a node and a shard's borders,** if the request has `Varde-Near`.
  `correct_routes` (`src/api/corrections.cc`) checks neither the status nor the caller.
  Test: `test_a_request_without_a_token_is_told_no_route`.
- **A guest who opens a public layer as GDAL or QGIS makes every replica store notes,** with no quota.
  `record_step` (`src/api/compat/gdal.cc`) and its like for QGIS write for any caller.
  Test: `test_a_guests_reads_store_nothing`.
- **Commands exit with 0 when a short output meets a full disk.**
  `tools/cli/main.cc` does not flush and check standard output.
  Test: `test_a_command_fails_if_its_output_is_lost`.
- **A QGIS layer whose node restarts between two pages keeps only the first pages,** and "Save as" succeeds with them.
  QGIS's own cache takes a failed download for a finished one.
  Test: `test_a_layer_that_lost_a_page_is_saved_whole_or_not_at_all`.
- **QGIS counts 1,000 features in any larger layer.**
  Pages have no `numberMatched`, so QGIS counts by itself, and stops there.
  Test: `test_a_large_layer_has_its_true_count`.

## Left by the testers of the fixes

Independent testers (models) found these. None has a test yet.

- **`archive start` can go back to an earlier `--keep`.** Only the archiver writes `standing`, after a link, so `claim` in `coordinator/archive/archives.cc` may read stale terms.
- **A second lost part of an archive is not noticed.** `Upkeep::merge_some` stops at the first damaged link until that has expired.
- **A `PATCH` that drops a key gets 422 for another request's key.** `change_rules` joins the proposal unless the request's rules equal the standing ones.
- **A commit that waits for a lost area lands in part after `accept-loss`.** `plan_landing` looks for losses before it waits, and not afterwards. By reading, `record_loss` also skips deleted collections.
- **With one disk nearly full during merges, idle nodes exchange 1 to 2 GB a second.** 0.4.0 does too. The cause is unknown.
- **Deletions wait while QGIS has two layers open.** The file stays in WAL mode after editing has stopped. 0.4.0 brought them in, and could overwrite a colleague.

Seen, and not traced:

- Three of 95 random runs of overrides on real processes failed before the fix to merged shards: two stayed stuck, and one lost ten features. Those three passed afterwards. One of 21 later runs left a merged shard with a majority and no leader; it was not tried on 0.4.0.
- `varde-sim --zones --seed 65` at 60629c38: a pin at a node that had just started took over 4.5 s. Later commits change that seed's schedule.
- A commit on many shards failed in little memory after unrelated changes. It now tries again after an overload.
- By reading: a slow check of a count has no session to earn time through, so the deadline may always end it. The limit on patterns may block updates of long texts that 0.4.0 took.

Checks that are weaker than they should be:

- `Unheard.AChangeIsNotAcknowledged*` passes without its fix.
- `TornInAnUpgrade.*` and two cases of `RecoveryInAnUpgrade` ask a simulated old node that runs the new override, which no release does. No test of real processes mends in mixed versions.
- `tests/browser.py` ignores every 404 of a workspace's polls.
- `test_no_row_goes_and_no_type_changes_beneath_*` takes its two clashes in two refusals, where it once demanded one.
