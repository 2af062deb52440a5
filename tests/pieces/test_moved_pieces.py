"""A fix meets a stretch that has changed hands and been moved, so that no place tells whose it was."""

import pytest
from service import delete, insert, line, update

from pieces.test_races import overrule


class Street:
    """Two roads meet at 2."""

    def __init__(self, live):
        self.live, self.name = live, live.collection()
        self.first, self.second = live.add(
            self.name, line((0, 0), (1, 0), (2, 0), speed=50), line((2, 0), (3, 0), (6, 0), speed=50)
        )

    def redraw(self, id, *vertices):
        return update(self.name, id) | {"patch": {"geometry": line(*vertices)["geometry"]}}

    def join_and_split(self, cut):
        """Returns the new piece."""
        path = [(x, 0) for x in (0, 1, 2, 3, 6)]
        self.live.commit(self.redraw(self.first, *path), delete(self.name, self.second))
        piece = insert(self.name, line(*path[cut:], speed=50))
        self.live.commit(self.redraw(self.first, *path[: cut + 1]), piece)
        [id] = {one["id"] for one in self.live.features(self.name)} - {self.first}
        return id

    def fixing(self, id):
        fixer = self.live.workspace()
        fixer.commit(update(self.name, id, speed=30))
        return fixer

    def moving(self):
        mover = self.live.workspace()
        mover.commit(
            self.redraw(self.first, (0, 0), (1, 0), (2, 0.9)),
            self.redraw(self.second, (2, 0.9), (3, 0), (6, 0)),
        )
        return mover


@pytest.fixture
def street(live):
    return Street(live)


def contested(workspace):
    return [clash["contested"] for clash in workspace.get("/conflicts")["conflicts"]]


def test_a_fix_is_contested_if_mine_has_moved_a_stretch_of_it_to_another_road(street):
    mover = street.moving()
    street.join_and_split(3)
    fixer = street.fixing(street.first)
    overrule(mover)
    assert contested(fixer) == [["/properties/speed"]]


def test_a_fix_is_contested_if_a_stretch_of_it_has_gone_to_another_road_and_been_moved(street):
    fixer = street.fixing(street.second)
    piece = street.join_and_split(3)
    street.live.commit(
        street.redraw(street.first, (0, 0), (1, 0), (2, 0), (3, 0.9)),
        street.redraw(piece, (3, 0.9), (4, 0), (6, 0)),
    )
    assert contested(fixer) == [["/properties/speed"]]


def test_mine_keeps_my_values_where_their_pieces_disagree(street):
    mover = street.moving()
    street.live.commit(update(street.name, street.join_and_split(3), speed=30))
    assert "/properties/speed" in contested(mover)[0]
    overrule(mover)
    speeds = {one["id"]: one["properties"]["speed"] for one in street.live.features(street.name)}
    assert speeds == {street.first: 50, street.second: 50}


def test_a_fix_is_contested_once_its_road_has_been_joined_though_it_is_split_off_again(street):
    fixer = street.fixing(street.second)
    street.join_and_split(2)
    assert contested(fixer) == [["/properties/speed"]]


def test_mine_leaves_no_gap_beside_a_short_road_that_has_followed_its_junction(street):
    first, second, live = street.first, street.second, street.live
    editor = live.workspace()
    editor.commit(street.redraw(second, (2, 0), (3, 0), (4, 1), (6, 0)))
    live.commit(street.redraw(first, (0, 0), (1, 0)), street.redraw(second, (1, 0), (2, 0), (3, 0), (6, 0)))
    live.commit(street.redraw(first, (0, 0), (1, 1)), street.redraw(second, (1, 1), (2, 0), (3, 0), (6, 0)))
    overrule(editor)
    assert live.item(street.name, first)["geometry"]["coordinates"] == [[0, 0], [1, 0], [2, 0]]
