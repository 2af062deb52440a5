"""A batch of splits, joins and fixes is reverted, with colleagues' edits between its commits and after them.

The oracle knows only stretches of ground: each has one road, with the values that colleagues last gave it.
"""

import os
import random
import uuid

import pytest
from cluster import wait_until
from history_helpers import outlast_window, revert
from service import Service, delete, feature, insert, update

LENGTH, FIELDS = 12, ("speed", "lanes")
GAMES = int(os.environ.get("VARDE_GAMES", "40"))


def course(start, end):
    return {
        "type": "LineString",
        "coordinates": [[10 + n / 1000, 60 + n % 2 / 3000] for n in range(start, end + 1)],
    }


class Street:
    """It begins as the roads A, B and C, of four stretches each."""

    def __init__(self, live, **options):
        self.live, self.name = live, live.collection(ids="client", **{"historySeconds": 3600} | options)
        live.token, self.batch_name, self.log = True, uuid.uuid4().hex, []
        self.reader = Service(live.url)  # Without a token it sees every commit.
        roads = [self.add(name, 4 * n, 4 * n + 4) for n, name in enumerate("ABC")]
        self.before = live.commit(*roads)["commit"]

    def add(self, name, start, end, **values):
        return insert(
            self.name, feature(course(start, end), **{"speed": 80, "lanes": 2} | values) | {"id": name}
        )

    def shape(self, name, start, end, **values):
        return update(self.name, name) | {"patch": {"geometry": course(start, end), "properties": values}}

    def fix(self, name, **values):
        return update(self.name, name, **values)

    def drop(self, name):
        return delete(self.name, name)

    def colleague(self, *writes, headers=None):
        commit = self.live.commit(*writes, headers=headers or {})["commit"]
        self.log.append(("batch" if headers else "colleague", self.roads()))
        return commit

    def batch(self, *writes):
        return self.colleague(*writes, headers={"Varde-Batch": self.batch_name})

    def roads(self):
        def ends(one):
            return (round((one["geometry"]["coordinates"][at][0] - 10) * 1000) for at in (0, -1))

        found = self.reader.search(self.name, limit=100)["features"]
        return sorted(
            ((*ends(one), one["id"], one["properties"]) for one in found), key=lambda road: road[:3]
        )

    def values(self):
        """By stretch and field. No stretch may be doubled or lost."""
        roads = self.roads()
        assert [n for start, end, *_ in roads for n in range(start, end)] == list(range(LENGTH)), self.story()
        return {
            (n, name): values[name]
            for start, end, _, values in roads
            for n in range(start, end)
            for name in FIELDS
        }

    def speeds(self):
        return [value for (_, name), value in self.values().items() if name == "speed"]

    def story(self):
        return "\n".join(f"{who}: {roads}" for who, roads in [*self.log, ("now", self.roads())])

    def undo(self, answer="theirs", commit=None):
        """Merges what it can. Returns whether anything was contested, and so got the answer."""
        undo = revert(self.live, commit) if commit else revert(self.live, self.before, batch=self.batch_name)
        listing = undo.get("/conflicts")
        contested = [clash for clash in listing["conflicts"] if clash["contested"]]
        answers = [{"collection": self.name, "id": clash["id"], "keep": answer} for clash in contested]
        undo.post("/rebase", {"upTo": listing["upTo"], "resolve": answers, "others": "merge"})
        undo.post("/commit")
        return bool(contested)


def random_edit(street, dice, number):
    roads, new = street.roads(), f"r{number}"
    place, kind = dice.randrange(len(roads)), dice.choice(["split", "join", "fix"])
    start, end, name, values = roads[place]
    if kind == "split" and end - start > 1:
        cut = dice.randrange(start + 1, end)
        kept, other = dice.sample([(start, cut), (cut, end)], 2)
        if dice.random() < 0.7:
            return street.shape(name, *kept), street.add(new, *other, **values)
        return street.drop(name), street.add(new, *kept, **values), street.add(new + "b", *other, **values)
    if kind == "join" and place + 1 < len(roads):
        whole = start, roads[place + 1][1]
        (*_, name, values), (*_, other, _) = dice.sample(roads[place : place + 2], 2)
        if dice.random() < 0.7:
            return street.shape(name, *whole), street.drop(other)
        return street.drop(name), street.drop(other), street.add(new, *whole, **values)
    return (street.fix(name, **{dice.choice(FIELDS): 100 + number}),)


def play(live, seed, turns):
    """Returns whether the revert asked."""
    street, dice = Street(live), random.Random(seed)
    first, values = street.roads(), street.values()
    held = {spot: {value} for spot, value in values.items()}
    right = {spot: {value} for spot, value in values.items()}
    for number, who in enumerate(turns(dice)):
        getattr(street, who)(*random_edit(street, dice, number))
        earlier, values = values, street.values()
        changed = [spot for spot in values if values[spot] != earlier[spot]]
        for spot in changed if who == "colleague" else []:
            # A join spreads its neighbour's value, and that may be the batch's.
            neighbours = [(min(changed)[0] - 1, spot[1]), (max(changed)[0] + 1, spot[1])]
            spread = [right[one] for one in neighbours if earlier.get(one) == values[spot]]
            # What is changed and changed back may count as left alone.
            right[spot] = {values[spot]}.union(*spread, right[spot] if values[spot] in held[spot] else ())
        for spot in changed:
            held[spot].add(values[spot])
    asked = street.undo(dice.choice(["mine", "theirs"]))
    wrong = {spot: value for spot, value in street.values().items() if value not in right[spot]}
    assert asked or not wrong, f"seed {seed}: {wrong}\n{street.story()}"
    if all(who == "batch" for who, _ in street.log):
        assert (asked, street.roads()) == (False, first), f"seed {seed}\n{street.story()}"
    return asked


TURNS = {
    "alone": lambda dice: ["batch"] * dice.randint(2, 8),
    "after": lambda dice: ["batch"] * dice.randint(2, 4) + ["colleague"] * dice.randint(1, 2),
    "before": lambda dice: ["colleague"] * 2 + ["batch"] * dice.randint(1, 3) + ["colleague"],
    "between": lambda dice: ["batch", *dice.choices(["batch", "colleague"], k=dice.randint(1, 5)), "batch"],
    "anywhere": lambda dice: ["batch", *dice.choices(["batch", "colleague"], k=dice.randint(2, 7))],
}


@pytest.mark.parametrize("turns", TURNS)
def test_a_revert_that_asks_nothing_gives_each_stretch_its_values(live, turns):
    asked = [play(live, seed, TURNS[turns]) for seed in range(GAMES)]
    print(f"{turns}: {sum(asked)} of {GAMES} asked")
    assert sum(asked) < 0.75 * GAMES


def split_between(street):
    street.batch(street.shape("A", 0, 1), street.add("D", 1, 4))
    street.colleague(street.shape("D", 3, 4), street.add("E", 1, 3))
    street.batch(street.drop("D"), street.drop("E"), street.add("F", 1, 4))


def split_after_a_fix(street):
    street.batch(street.fix("A", lanes=3))
    street.colleague(street.shape("A", 0, 3), street.add("D", 3, 4, lanes=3))
    street.batch(street.shape("A", 0, 4), street.drop("D"))


def fix_between(street):
    street.batch(street.drop("A"), street.drop("B"), street.add("D", 0, 8))
    street.colleague(street.fix("D", speed=30))
    street.batch(street.drop("D"), street.add("E", 0, 3, speed=30), street.add("F", 3, 8, speed=30))


def fix_after_a_join_and_a_split(street):
    street.batch(street.shape("A", 0, 8), street.drop("B"))
    street.batch(street.shape("A", 7, 8), street.add("D", 0, 7))
    street.colleague(street.fix("D", speed=30))


def fix_after_two_splits(street):
    street.batch(street.drop("A"), street.add("D", 0, 2), street.add("E", 2, 4))
    street.batch(street.drop("D"), street.add("F", 0, 1), street.add("G", 1, 2))
    street.colleague(street.fix("E", speed=30))


def fix_overwritten_on_a_piece(street):
    street.batch(street.shape("A", 0, 1), street.add("D", 1, 4))
    street.colleague(street.fix("D", speed=30))
    street.batch(street.fix("D", speed=50))


def join_between(street):
    street.batch(street.fix("A", lanes=3))
    street.colleague(street.shape("A", 0, 8), street.drop("B"))
    street.batch(street.shape("A", 0, 6), street.add("D", 6, 8, lanes=3))


@pytest.mark.parametrize("answer", ["mine", "theirs"])
@pytest.mark.parametrize(
    "edits",
    [
        split_between,
        split_after_a_fix,
        fix_between,
        fix_after_a_join_and_a_split,
        fix_after_two_splits,
        fix_overwritten_on_a_piece,
        join_between,
    ],
)
def test_what_cannot_be_merged_is_contested_and_an_answer_takes_one_side(live, edits, answer):
    street = Street(live)
    first = street.roads()
    edits(street)
    last = street.roads()
    assert street.undo(answer)
    assert street.roads() == (first if answer == "mine" else last)


def test_a_later_fix_of_every_piece_passes_through_the_batchs_splits(live):
    street = Street(live)
    street.batch(street.drop("A"), street.add("D", 0, 2), street.add("E", 2, 4))
    street.batch(street.drop("D"), street.add("F", 0, 1), street.add("G", 1, 2))
    street.colleague(*(street.fix(name, speed=30) for name in "EFG"))
    assert not street.undo()
    assert street.roads()[0] == (0, 4, "A", {"speed": 30, "lanes": 2})


def test_a_piece_that_a_colleague_has_joined_back_does_not_return(live):
    street = Street(live)
    first = street.roads()
    commit = street.colleague(street.shape("A", 0, 1, speed=50), street.add("D", 1, 4))
    street.colleague(street.shape("A", 0, 4), street.drop("D"))
    street.undo("mine", commit)
    assert street.roads() == first


def test_a_split_from_before_the_batch_reached_the_road_is_left_alone(live):
    street = Street(live)
    street.batch(street.fix("C", speed=50))
    street.colleague(street.shape("A", 0, 2), street.add("D", 2, 4, speed=50))
    street.batch(street.fix("A", speed=50))
    street.colleague(street.fix("A", lanes=1))
    assert not street.undo()
    assert street.speeds() == [80] * 2 + [50] * 2 + [80] * 8


@pytest.mark.parametrize("speed", [50, 60, 80])
def test_a_fix_that_the_batch_has_overwritten_comes_back(live, speed):
    street = Street(live)
    street.batch(street.fix("A", speed=50, lanes=3))
    street.colleague(street.fix("A", speed=30))
    street.batch(street.fix("A", speed=speed, lanes=2))
    assert not street.undo()
    assert street.roads()[0] == (0, 4, "A", {"speed": 30, "lanes": 2})


def test_pieces_of_a_road_that_the_batch_drew_are_contested_if_a_colleague_fixed_it(live):
    street = Street(live)
    street.batch(street.add("D", 20, 24))
    street.colleague(street.fix("D", speed=30))
    street.batch(street.drop("D"), street.add("E", 20, 22, speed=30), street.add("F", 22, 24, speed=30))
    assert street.undo("theirs")
    assert len(street.roads()) == 5
    assert street.undo("mine")
    assert len(street.roads()) == 3


@pytest.mark.parametrize("answer", ["mine", "theirs"])
@pytest.mark.parametrize("fate", ["joined", "split", "replaced"])
def test_reverting_an_old_deletion_does_not_double_a_road_that_has_returned(live, fate, answer):
    street = Street(live)
    first = street.roads()
    deletion = street.colleague(street.drop("A"))
    assert not street.undo(commit=deletion)
    writes = {
        "joined": [street.drop("A"), street.shape("B", 0, 8)],
        "split": [street.shape("A", 0, 1), street.add("D", 1, 4)],
        "replaced": [street.drop("A"), street.add("D", 0, 1), street.add("E", 1, 4)],
    }
    street.colleague(*writes[fate])
    last = street.roads()
    assert street.undo(answer, deletion)
    assert street.roads() == (first if answer == "mine" else last)


def test_mine_is_refused_if_a_road_that_a_colleague_joined_in_between_is_no_longer_kept(make_cluster):
    live = Service(make_cluster(nodes=1).url)
    street = Street(live, historySeconds=0)
    join_between(street)
    last = street.roads()
    outlast_window(live)
    wait_until(
        lambda: live.call("GET", f"/collections/{street.name}/items/B/history", None).status_code == 404
    )
    undo = revert(live, street.before, batch=street.batch_name)
    listing = undo.get("/conflicts")
    assert {bool(clash["contested"]) for clash in listing["conflicts"]} == {True}
    undo.post("/rebase", {"upTo": listing["upTo"], "others": "mine"}, 422)
    undo.post("/rebase", {"upTo": listing["upTo"], "others": "theirs"})
    undo.post("/commit")
    assert street.roads() == last
