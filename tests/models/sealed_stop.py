"""Searches every history of a small Raft group in which one node restarts, and may be rolled back.

Node 0 stops in any way, and may return with any earlier image of its disk. The others keep their disks.
A node that is down or cut off takes part in no step, so every step may choose its nodes freely. Elections
and the copying of a log are single steps. src/replication/README.md has the rules. Forks, twins, joint
memberships and those of two voters are left out.

Usage: sealed_stop.py [ENTRIES TERMS RESTARTS [LOOSENED RULE]]
"""

import sys
from collections import deque
from collections.abc import Iterator
from itertools import combinations
from typing import Any, NamedTuple

Nodes = frozenset[int]
NOBODY: Nodes = frozenset()
NODES = range(4)
RULES = ("named custodians", "note spends the seal", "first run", "same term", "plain tail")


class Entry(NamedTuple):
    term: int
    kind: str  # "command", "members" or "noop".
    voters: Nodes


Log = tuple[Entry, ...]


class Node(NamedTuple):
    term: int
    log: Log
    leads: bool = False
    heard: int = 0  # The number of node 0's newest run on this disk.
    knows_run: bool = True  # That run is the present one, and not another of the same number.
    barrier: int = 0  # The length of this leader's log with its barrier for node 0's present doubt.


class Disk(NamedTuple):
    """What node 0 stores besides its term and log."""

    run: int = 0
    custodians: Nodes = NOBODY
    sealed: bool = False


class State(NamedTuple):
    nodes: tuple[Node, ...]
    committed: Log
    disk: Disk = Disk()
    sound: bool = True
    note: bool = False  # The note speaks for node 0.
    sealed: Node | None = None  # How this life began, if that was on a sealed disk.
    image: tuple[Node, Disk] | None = None
    restarts: int = 0
    broken: str = ""


Steps = Iterator[tuple[str, State]]


def put(state: State, index: int, **changes: Any) -> State:
    nodes = state.nodes
    return state._replace(nodes=(*nodes[:index], nodes[index]._replace(**changes), *nodes[index + 1 :]))


def rank(log: Log) -> tuple[int, int]:
    return log[-1].term, len(log)


def begins(start: Log, log: Log) -> bool:
    return log[: len(start)] == start


def is_majority(nodes: Nodes, voters: Nodes) -> bool:
    return 2 * len(nodes & voters) > len(voters)


def least_majorities(voters: Nodes, member: int) -> list[Nodes]:
    return [frozenset(each) for each in combinations(sorted(voters), len(voters) // 2 + 1) if member in each]


def knowers(state: State) -> Nodes:
    return frozenset(index for index in NODES[1:] if state.nodes[index].knows_run)


def run_is_known(state: State) -> bool:
    voters = state.nodes[0].log[-1].voters
    return not is_majority(voters - knowers(state), voters)


def trust(state: State) -> State:
    state = state._replace(sound=True, note=False, sealed=None, disk=Disk(state.disk.run))
    return state._replace(nodes=tuple(node._replace(barrier=0) for node in state.nodes))


def begin_run(state: State, number: int) -> State:
    nodes = tuple(node._replace(knows_run=False, barrier=0) for node in state.nodes)
    return state._replace(nodes=nodes, disk=Disk(number, state.disk.custodians))


def doubt(state: State, note: bool) -> State:
    nodes = tuple(node._replace(barrier=0) for node in state.nodes)
    return put(state._replace(nodes=nodes, sound=False, note=note, sealed=None), 0, leads=False)


def start(state: State, note: bool) -> State:
    state = doubt(state, note)._replace(restarts=state.restarts + 1)
    if state.disk.sealed:
        return begin_run(state, state.disk.run + 1)._replace(sealed=Node(*state.nodes[0][:2]))
    return state if note else begin_run(state, state.disk.run + 1)


def commit(state: State, index: int) -> State:
    leader = state.nodes[index]
    counted = [each for each in NODES if (each or state.sound) and state.nodes[each].term == leader.term]
    for log in sorted({state.nodes[each].log for each in counted}, key=len, reverse=True):
        holders = frozenset(each for each in counted if begins(log, state.nodes[each].log))
        if log[-1].term == leader.term and is_majority(holders, leader.log[-1].voters):
            if begins(state.committed, log):
                return state._replace(committed=log)
            return state if begins(log, state.committed) else state._replace(broken="A COMMIT IS REPLACED")
    return state


class Model(NamedTuple):
    entries: int = 2  # That leaders append, apart from the first of each term.
    terms: int = 1  # After the first.
    restarts: int = 2
    loosened: str = ""  # One of RULES.

    def stops(self, state: State) -> Steps:
        if state.restarts == self.restarts:
            return
        ends = [("0 is killed", state)]
        for majority in least_majorities(state.nodes[0].log[-1].voters, 0) if state.sound else []:
            disk = Disk(state.disk.run, majority - {0}, sealed=True)
            ends.append((f"0 seals for {sorted(disk.custodians)}", state._replace(disk=disk)))
        if state.image:
            node, disk = state.image
            old = put(state, 0, term=node.term, log=node.log)._replace(disk=disk)
            yield "0 boots from the image", start(old, note=False)
        if state.restarts + 1 == self.restarts:
            return  # The last restart is kept for a rollback.
        if not state.image:
            kept = Node(state.nodes[0].term, state.nodes[0].log)
            ends += [(f"{name}, is imaged", end._replace(image=(kept, end.disk))) for name, end in ends]
        for name, end in ends:
            yield f"{name} and reboots", start(end, note=False)
            if state.sound or state.note:
                yield f"{name} and restarts", start(end, note=True)

    def vouches(self, custodian: Node, sealed: Node) -> bool:
        tail = custodian.log[len(sealed.log) :]
        only_commands = begins(sealed.log, custodian.log) and all(entry.kind == "command" for entry in tail)
        rules = {
            "first run": custodian.knows_run,
            "same term": custodian.term <= sealed.term,
            "plain tail": rank(custodian.log) <= rank(sealed.log) or only_commands,
        }
        return all(holds or rule == self.loosened for rule, holds in rules.items())

    def doubts(self, state: State) -> Steps:
        if state.sound:
            return
        voters, custodians = state.nodes[0].log[-1].voters, state.disk.custodians
        for index in sorted((voters | custodians) - knowers(state) - {0}):
            heard = state.nodes[index].heard
            if heard < state.disk.run:
                yield f"{index} records the run", put(state, index, heard=state.disk.run, knows_run=True)
            else:
                yield f"{index} tells of another run", begin_run(doubt(state, note=False), heard + 1)
        spent = not custodians or custodians & knowers(state) or self.loosened == "note spends the seal"
        if state.note and spent:
            yield "the note holds", trust(state)
        if state.sealed:
            anyone = [majority - {0} for majority in least_majorities(voters, 0)]
            for asked in anyone if self.loosened == "named custodians" else [custodians]:
                if all(self.vouches(state.nodes[index], state.sealed) for index in asked):
                    yield f"{sorted(asked)} vouch", trust(state)

    def elections(self, state: State, index: int) -> Steps:
        term, log = state.nodes[index].term + 1, state.nodes[index].log
        voters = log[-1].voters
        if term > 1 + self.terms or index not in voters:
            return
        electorates = [each for each in least_majorities(voters, index) if state.sound or 0 not in each]
        if not state.sound and 0 in voters and (index != 0 or run_is_known(state)):
            # An even number of voters also needs the learner, unless that knows nothing of a promotion.
            others = [state.nodes[each].log for each in NODES if each in state.nodes[each].log[-1].voters]
            if len(voters) % 2 or all(rank(other) <= rank(log) for other in others):
                electorates.append(voters)
        for electorate in electorates:
            asked = (state.nodes[each] for each in electorate)
            if any(voter.term >= term or rank(voter.log) > rank(log) for voter in asked):
                continue
            after = trust(state) if index == 0 else state
            for each in electorate:
                after = put(after, each, term=term, leads=False, barrier=0)
            after = put(after, index, leads=True, log=(*log, Entry(term, "noop", voters)))
            if term >= state.committed[-1].term and not begins(state.committed, log):
                after = after._replace(broken="THE LEADER LACKS A COMMIT")
            if any(node.log[-1].term == term for node in state.nodes):
                after = after._replace(broken="THE TERM IS LED TWICE")
            yield f"{sorted(electorate)} elect {index}", after
            if 0 in electorate and not after.sound and run_is_known(state):
                yield f"all elect {index}, and admit 0", trust(put(after, 0, log=after.nodes[index].log))

    def leadership(self, state: State, index: int) -> Steps:
        term, log, barrier = state.nodes[index].term, state.nodes[index].log, state.nodes[index].barrier
        voters = log[-1].voters
        for other in sorted(voters):
            if other != index and state.nodes[other].term <= term:
                copied = put(state, other, term=term, log=log, leads=False, barrier=0)
                yield f"{other} copies {index}", commit(copied, index)
        passed = barrier and all(
            begins(log[:barrier], each) for each in (state.committed, state.nodes[0].log)
        )
        if passed and run_is_known(state):
            yield "0 passes the barrier", trust(state)
        if len(log) - len({entry.term for entry in log}) == self.entries:
            return
        yield f"{index} appends", put(state, index, log=(*log, Entry(term, "command", voters)))
        if not state.sound and not barrier:
            longer = (*log, Entry(term, "noop", voters))
            yield f"{index} appends a barrier", put(state, index, log=longer, barrier=len(longer))
        if state.committed[-1].term == term and state.committed[-1].voters == voters:
            for changed in (voters ^ {other} for other in NODES if other != index):
                if len(changed) >= 3:
                    longer = (*log, Entry(term, "members", changed))
                    yield f"{index} makes the voters {sorted(changed)}", put(state, index, log=longer)

    def steps(self, state: State) -> Steps:
        yield from self.stops(state)
        yield from self.doubts(state)
        for index in NODES:
            yield from self.elections(state, index)
            if state.nodes[index].leads:
                yield from self.leadership(state, index)

    def search(self) -> tuple[int, list[str]]:
        """The number of states seen, and a shortest history that breaks a promise, if there is one."""
        log = (Entry(1, "noop", frozenset(NODES[:3])),)
        queue = deque(put(State((Node(1, log),) * len(NODES), log), leader, leads=True) for leader in (0, 1))
        origins: dict[State, tuple[State, str] | None] = dict.fromkeys(queue)
        while queue:
            state = queue.popleft()
            for name, after in self.steps(state):
                if after.broken:
                    history = [after.broken, name]
                    while origin := origins[state]:
                        state = origin[0]
                        history.append(origin[1])
                    return len(origins), history[::-1]
                if after not in origins:
                    origins[after] = state, name
                    queue.append(after)
        return len(origins), []


if __name__ == "__main__":
    entries, terms, restarts = map(int, sys.argv[1:4] or (2, 1, 2))
    states, loss = Model(entries, terms, restarts, " ".join(sys.argv[4:])).search()
    print(f"{states} states:", "; ".join(loss) or "safe")
