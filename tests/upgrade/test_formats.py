"""scripts/formats, against listings that a test makes up."""

import subprocess

import pytest
from cluster import ROOT

ROAD = ["struct Road {from: u32; to: u32}", "bytes Road: c801c901", "enum Kind  0: gravel"]
WIDER = ["struct Road {from: u32; to: u32; lanes: u8 (since format 2, else 00)}", "bytes Road: 8000", ROAD[2]]


class Project:
    """Varde 1.0 has been released with format 1."""

    def __init__(self, folder):
        self.folder = folder
        self.lister = folder / "lister"
        self.lister.write_text(f'#!/bin/sh\nexec cat "{folder}/as-of-$1"\n')
        self.lister.chmod(0o700)
        (folder / "released.sha256").touch()
        (folder / "renamed.txt").touch()
        self.build(1, "1.0", ROAD)
        assert self.run("refresh") == ""

    def build(self, newest, version, facts, as_of_first=None):
        for as_of, listed in (("", facts), (newest, facts), (1, as_of_first or facts)):
            text = "\n".join([f"Format {newest} of Varde {version}", *listed])
            (self.folder / f"as-of-{as_of}").write_text(text)

    def run(self, action):
        """Its complaint, or nothing."""
        command = [ROOT / "scripts/formats", action, f"--lister={self.lister}", f"--folder={self.folder}"]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        assert bool(done.returncode) == bool(done.stderr) and "Traceback" not in done.stderr
        return done.stderr

    def refuses(self, why):
        before = (self.folder / "1.txt").read_text()
        assert why in self.run("check") and why in self.run("refresh")
        assert (self.folder / "1.txt").read_text() == before


@pytest.fixture
def project(tmp_path):
    return Project(tmp_path)


def test_a_new_format_is_refreshed_until_it_is_released(project):
    for facts in (WIDER, [*WIDER, "struct Well {}"]):
        project.build(2, "1.1", facts, ROAD)
        assert "make formats" in project.run("check")
        assert project.run("refresh") == project.run("check") == ""
    project.build(2, "1.2", WIDER, ROAD)
    project.refuses("Format 2 is released")


@pytest.mark.parametrize("more", ["struct Well {}", "enum Kind  1: tarmac", "verb 3: Ping"])
def test_a_released_format_gains_nothing(project, more):
    project.build(1, "1.1", [*ROAD, more])
    project.refuses("Raise kFormat")


@pytest.mark.parametrize(
    "changed",
    [
        ["struct Road {to: u32; from: u32}", *ROAD[1:]],
        [ROAD[0], "bytes Road: c8c9", ROAD[2]],
        [*ROAD[:2], "enum Kind  0: tarmac", "enum Kind  1: gravel"],
        ROAD[:2],
    ],
)
def test_a_new_format_does_not_excuse_misreading_an_old_one(project, changed):
    project.build(2, "1.1", changed)
    project.refuses("format 1 would be misread")


def test_a_field_cannot_claim_a_format_that_is_still_to_come(project):
    project.build(1, "1.0", WIDER, ROAD)
    project.refuses("above kFormat")


def test_a_released_listing_cannot_be_edited_or_dropped(project):
    project.build(2, "1.1", WIDER, ROAD)
    assert project.run("refresh") == ""
    first = project.folder / "1.txt"
    first.write_text(first.read_text().replace(ROAD[2] + "\n", ""))
    project.refuses("has been edited")
    first.unlink()
    assert "is missing" in project.run("refresh")


def test_names_can_change_and_bytes_cannot(project):
    (project.folder / "renamed.txt").write_text("1: Road => Street\n1: c801c901 => 00\n")
    renamed = [fact.replace("Road", "Street") for fact in ROAD]
    project.build(1, "1.1", renamed)
    assert project.run("refresh") == project.run("check") == ""
    project.build(1, "1.1", [fact.replace("c801c901", "00") for fact in renamed])
    project.refuses("now bytes Street: 00")


def test_a_type_can_go_only_if_it_is_declared_unread(project):
    project.build(2, "1.1", [fact for fact in ROAD if "Road" not in fact])
    project.refuses("would be misread")
    (project.folder / "renamed.txt").write_text("1: Road => (never read)\n")
    assert project.run("refresh") == project.run("check") == ""


@pytest.mark.parametrize("holder", ["struct Entry {asked: list<Ping>}", "variant (A | B | ...)  2: Ping"])
def test_a_message_cannot_double_as_a_record(project, holder):
    project.build(2, "1.1", [*ROAD, "verb 3: Ping", "struct Ping {}", holder], ROAD)
    project.refuses("A message is part of another type")
