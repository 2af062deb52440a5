# Review and approval

## The problem

Nobody but its owner could look at a long edit, an admin who did became its dependencies, and nothing told how it differed from the map.
An agency needs a second person's approval, and needs to know that what lands is what that person saw.

The options that were not built were ruled out by argument, and have no figures. [past-figures.md](past-figures.md#review-020) has those of what was built.

## Listing

A workspace already has a note for each written feature, over the box of its base. Shards report the notes in the order of the map, and the
coordinator fetches both versions from their homes. Order by collection would make each page ask every shard of the workspace.
Order by place lets a page go from shard to shard and stop when it is full.

Writes that changed nothing are left out, or the yearly upsert of a whole register would bury its few real changes. They still cost their
look-up, so 20,000 of them end a page, which may then be empty.

## What an approval is tied to

| Option | |
| --- | --- |
| A digest of the listing | The commit would have to list everything again, or every write keep the digest up |
| The version of the workspace's record | Every tracked read and every hold rewrites it |
| The record's edition | Every rebase raises it, so in a busy town no approval would last until the commit |
| The edition, less the rebases that touched no change | Built. It costs one number |

The approver's name lies in the record, and the one function that finishes a change removes it when that number moves. The landing already expects the
record's version, so no new race exists. The token that an approval needs comes only with the last page, and only for the account that turned the pages.

## Holes that the first sketch had

- An admin could write in someone's workspace and then approve it. The record now names such co-authors.
- An admin who approved and then committed would have been both people on record. An approved commit names the owner.
- A collection that requires approval from its start changes no definition, so no fence tells a node that has never heard of it. The record
  keeps the newest collection that it has written to, and a node that does not know it asks the catalogue first.
- A try of a commit that got 403 could land later, once the approval came. That refusal is now recorded under its key, like one for clashes.

An admin who is not named as a reviewer still adds dependencies. Dropping them would silently weaken the isolation of an admin who takes over an edit.

## Upserts in order

An import stores several chunks of a file at once, so of two features with one id either could win. Remembering every id takes memory in proportion to the
file, and one chunk at a time gives up the threads. Instead each chunk goes by rising key of its ids, and never overtakes an earlier one.
With that switched off, `test_of_features_with_one_id_the_last_wins` fails.
