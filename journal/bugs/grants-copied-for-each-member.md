# A node kept a group's grants once for each member

- **Found by** an independent tester (a model), who strained the limits.
- **It showed** as 1.9 GB after 40,000 accounts had each made one search.
- **Cause.** A caller's rights were a copy of its own grants and its groups', and the cache was bounded only by count.
- **Fix.** Members share their groups' grants, and the cache is also bounded by bytes. The same node now has 93 MB.
- **Test.** `test_the_members_of_a_group_share_its_grants`.
- **Cost.** None known.
