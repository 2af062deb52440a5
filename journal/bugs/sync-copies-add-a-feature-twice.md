# Two copies of a checkout added their shared feature twice

- **Found by** an independent tester (a model), who checked offline sync.
- **It showed** after a field had been dropped or filled in, in one copy.
- **Cause.** The id was made from the row's contents at its first sync.
- **Fix.** A trigger gives each new row a random tag when it is added, and the id follows from that. Copies that differ then clash.
- **Test.** `test_copies_of_a_file_share_a_new_feature_however_they_go_on`.
- **Cost.** A new geometry is in the file twice until the next sync.
- **Left.** Rows that were added before the first sync by this version have no tag, and are named as before.
