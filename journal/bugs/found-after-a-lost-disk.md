# `--found` made a second cluster after a lost disk

- **Found by** the list of known bugs; an independent tester (a model), on disks, showed it on real processes.
- **How it showed.** The founder answered 404 and took writes, while its old peers kept calling.
- **Cause.** An empty folder was enough.
- **Fix.** It listens at its peer port for 2 s first, and refuses if a node calls.
- **Test.** `test_found_starts_no_second_cluster_where_the_first_calls`.
- **Cost.** A first start with `--found` takes 2 s longer.
- **What failed, or is left.** If no peer reaches it in that time, it still founds.

A founder now also leaves a mark outside its folder that names the folder, and `--found` refuses an empty one with that mark: `test_found_starts_no_second_cluster_in_the_folder_of_the_first`.
A new machine that nobody calls has the options, files and messages of a first start, and `--found` names no address to ask. That is an expected failure in `test_open_old_disks.py`.
