"""What a cell stands for, by the rules that exports and checkouts share."""

import json
import random

import pytest
from tablet import client

spellings = client.spellings
VALUES = ["a", "", "12", "true", "null", '"a"', "[1]", " 1", "NaN", "a\0b", 12, 0.5, True, [1], {"a": None}]


@pytest.mark.parametrize("value", VALUES)
def test_a_cell_of_json_gives_its_value_back(value):
    cell = spellings.json_cell(value)
    assert "\0" not in cell and repr(spellings.value_of(cell, spellings.JSON)) == repr(value)


@pytest.mark.parametrize(
    ("column", "cell", "meant"),
    [
        ([[1], None], "[2]", [2]),
        ([[1]], "[2", "[2"),
        ([[1]], "2", "2"),
        ([[1]], '"a"', '"a"'),
        ([[1]], "null", "null"),
        ([{"a": 1}, "3B", 3], "14", 14),
        ([{"a": 1}, "12", 3], "14", "14"),
        ([{"a": 1}, "12", 3], "{}", {}),
        (["7.10", "3E501", "1" * 25, 3], "3", 3),
        (["7.10", 3], "7.10", "7.10"),
        ([[1], "[1]"], "[1]", "[1]"),
        ([True, "partly"], "false", False),
        ([True, "partly"], 1, 1),
    ],
)
def test_text_is_read_only_as_what_its_column_had_beyond_doubt(column, cell, meant):
    found = spellings.Found()
    for value in column:
        found.add(value)
    assert repr(spellings.value_of(cell, found.spellings())) == repr(meant)


def test_only_zero_and_one_are_truth_values():
    cells = [spellings.value_of(cell, spellings.BITS) for cell in (0, 1, 2, "1", None)]
    assert repr(cells) == "[False, True, 2, '1', None]"


SOUND = ["7", "-1.5", "1e+22", "true", '["é"]', "18446744073709551615", "-9223372036854775808"]
UNSOUND = ["3E501", "-1e999", "NaN", "Infinity", "-Infinity", "18446744073709551616", "-9223372036854775809"]
UNSOUND += ["9" * 5000, r'"\ud800"', r'{"\udc00":1}', *("[" * n + "]" * n for n in (65, 900, 100_000))]


@pytest.mark.parametrize("seed", range(5))
def test_a_cell_is_a_value_exactly_if_the_map_can_hold_all_its_parts(seed):
    chance = random.Random(seed)
    for _ in range(300):
        cell = core = chance.choice(SOUND + UNSOUND)
        for _ in range(chance.randrange(4)):
            cell = chance.choice(["[%s]", "[1,%s,null]", '{"a":%s}']) % cell
        for column in (spellings.MIXED, ["number", "boolean", "list", "object"]):
            assert spellings.value_of(cell, column) == (json.loads(cell) if core in SOUND else cell)
        assert spellings.value_of(cell, []) == cell
        assert spellings.value_of(spellings.json_cell(cell), spellings.JSON) == cell
