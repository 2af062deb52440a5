"""What a cell stands for, by the rules that exports and checkouts share."""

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
