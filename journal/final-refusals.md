# A refusal of a keyed write is final

## How we knew

On 120 machines the oracle rejected five answers among 2.8 million writes. All came from one fix. The change feed showed a commit
that no client knew of, with the same stamps as one that a client did record 190 ms later. The client had been told that its
fix was refused, had read again, and had made it a second time.

We had known of the gap and written it down as a limit: "a status speaks for one try". A try that went unanswered could commit after
its repeat was refused. We thought it remote, since the repeat reads the retry record afresh and leaves a lock on it. The first try must then
commit above that lock, where it meets the same conflict. It gets through only if the conflict is undone in between. The checker allowed it.

Then the client learnt to give up on a silent node after 400 ms instead of 15 s, and overlapping tries became common. In that block one building was
reshaped twice in the half second before the unknown commit, which can take it into a search box and out again. That fits, but the
records do not prove it. Without its allowance, and with late tries, the checker failed the old code in 9 of 718 seeds.

No client can work round this: a refusal after silence would have to count as an unknown outcome, for 10 s at least. Both of ours got it wrong.

## Options

- **Bar only the tries that began before the refusal.** A later repeat could then still succeed. But a try may wait in a slow node's socket and begin after it. Not built.
- **Record that it was refused, and work out the refusal again for each repeat.** Built first, and not committed. When the conflict has been undone there is nothing
  to list, and the checker rightly rejected a 409 without a cause. It also answered 504 when the record met back-pressure: 13 of 600 seeds failed.
- **Record the refusal itself, in the retry record's place.** Chosen. Only one try can write that row, so exactly one outcome exists, and
  every repeat gets it. If the record cannot be written the answer is that error, which invites a retry. 0 of 1,200 seeds failed.

It costs one small commit for each refused keyed write. In a calm run of the mix, under one fix in 1,000 is refused.

## The same race in a workspace

After that change, a run of 120 overloaded processes had 34 answers rejected, and our script threw the details away. Two more runs of that shape had none. We guessed
at a workspace's commit, which had no such record: an abandoned try could land after its repeat was refused and the edit rebased. That was
serializable and happened once, but the benchmark took the 404 that followed for a failure, and never told its oracle of the landing.

To test the guess we froze nodes in turn under 120 short contested edits. The old benchmark rejected 430 and 434 answers, in runs with one and two
edits that failed with "the workspace has been committed". One that then asks for the commit's result rejected none, in two runs with 6,185 landings.
So this explains such rejections. That it caused those 34 is likely, and not proven.

The workspace's commit now has the same rule as any write.

- **Tie a try to the revision that it saw first.** Needs nothing of clients, but a try that waits in a socket sees the rebased one first. Not built.
- **Have the client name the base.** A commit moves the base by itself when fields merge, so a repeat could not tell its own work from a rebase. Not built.
- **Record the refusal under the retry key.** Chosen. The record holds only the listing's time, since a listing can be 32 MB and is a function of
  that time. It is written together with the workspace's own record, which every other plan also rewrites, so a late try cannot even move the base.

The checker had left such edits in doubt and asked again at the end, so it never rebased after an unanswered try. It does now.
