# Dating the catalogue's changes for the archive

**The problem.** Rows have timestamps, but the catalogue has only editions, and an archive copied it once for each link. A restore inside a link guessed from the two copies.
[Two patches](bugs/restore-between-two-definitions.md) later, a tester still got [a collection without its rules](bugs/restore-inside-a-link-guessed-the-catalogue.md). An outage makes one link last for hours.

| Option | Why not, or why |
| --- | --- |
| Guess better | Two copies say nothing of a change that was made and undone between them |
| A time in each collection and account | It dates only the last change, and no removal. One change of rules is up to three commands |
| The archiver watches its own cache | A new leader knows nothing |
| Each change waits for a link | Nothing may wait for the archive |
| **The catalogue lists its changes until a link has them** | Chosen. It is replicated, and costs nothing without an archive |

Only the last was built, so there are no numbers to compare.

**Which time.** That of the command's ticket, which lies inside its request. A rule's end takes the time of its `Ending` instead, since a write that breaks the rule may commit just after that.
A commit can also take effect before its collection was made, so a restore keeps a collection that has a row by then.

**Using the list.** Definitions are undone from the later copy, since their commands carry what they replace. Accounts, groups and pins are redone on the earlier copy, by the catalogue's own code.

**The bound.** A link may list 16 MB. The archiver begins a link early at an eighth of that. Beyond the bound, and in links of format 4, a restore guesses as before.
