# A founder's folder from its days alone served the old map

- **Found by** the list of known bugs; an independent tester (a model), on disks, showed it on real processes.
- **How it showed.** After a reboot, with its peers paused, it acknowledged writes that the cluster never got.
- **Cause.** Only the folder, the options and shared memory could say that the cluster had grown.
- **Fix.** A founder without `--join` leaves a mark outside its folder when it meets another node. With the mark it waits for a call, and so takes no joiners.
- **Test.** `test_a_founders_folder_from_its_days_alone_waits_after_a_reboot`; the seeds play it with clients.
- **Cost.** One empty file in the user's state folder.
- **What failed, or is left.** An image of the whole machine, or a folder taken to a new one, has no mark: `test_open_old_disks.py`. An option that says "alone" was not built. Every existing single node would wait after its next reboot, and a whole image brings its options back too. Session tokens do not expose it.

**Session tokens** now do expose it. From format 3 a cluster that has had a second node signs them with another tag. A node whose confirmed catalogue has had none diverges on such a token:
`test_a_session_from_after_the_growth_stops_a_founders_old_machine`. It costs a single node one more hash for each request. The timestamp alone would not do, since an idle founder gives out times that its disk
never records. An image that has since gained joiners of its own has grown too, and is not exposed.
