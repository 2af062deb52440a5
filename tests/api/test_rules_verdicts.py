"""What clients say of rules whose check has outlasted their request."""

import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from cluster import VARDE
from relay import relay_to

from api.test_rules_in_waiting import RULES, library, parcels, site  # noqa: F401


def test_rules_that_may_come_to_stand_are_not_called_unwritten(site, monkeypatch):  # noqa: F811
    name = parcels(site, overlapping=False)
    with relay_to(site.url) as relay, site.stalled():

        def lose_the_link(_):
            relay.shutdown()
            relay.server_close()

        monkeypatch.setattr("varde.definitions.time", SimpleNamespace(sleep=lose_the_link))
        with pytest.raises(library.OutcomeUnknown, match="the check goes on"):
            library.Client(relay.url, route=False, patience=0).set_rules(name, no_overlap=True)
    site.await_state(name, None)
    assert site.described(name)["noOverlap"]


def test_nor_if_the_token_function_fails(site, monkeypatch):  # noqa: F811
    name, tokens = parcels(site, overlapping=False), {"now": ""}
    monkeypatch.setattr("varde.definitions.time", SimpleNamespace(sleep=lambda _: tokens.clear()))
    with site.stalled(), pytest.raises(library.OutcomeUnknown, match="the check goes on"):
        library.Client(site.url, route=False, token=lambda: tokens["now"]).set_rules(name, no_overlap=True)
    site.await_state(name, None)


def test_a_colleagues_refusal_is_not_taken_for_ones_own(site, monkeypatch):  # noqa: F811
    names = [parcels(site, overlapping=False) for _ in range(2)]
    is_waiting, may_look = threading.Event(), threading.Event()

    def sleep(_):
        is_waiting.set()
        may_look.wait()

    monkeypatch.setattr("varde.definitions.time", SimpleNamespace(sleep=sleep))
    command = [VARDE, "collection", "rules", names[1], "--enforce", "--no-overlap", "--url", site.url]
    other = {"json": RULES | {"schema": {"properties": {"owner": {}}, "required": ["owner"]}}}
    with ThreadPoolExecutor() as pool:
        shell = None
        try:
            with site.stalled():
                python = pool.submit(
                    library.Client(site.url, route=False).set_rules, names[0], no_overlap=True
                )
                shell = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
                assert "Checking" in shell.stderr.readline()
                shell.send_signal(signal.SIGSTOP)
                assert is_waiting.wait(60)
            for name in names:
                site.await_state(name, None)
            with site.stalled():
                list(
                    pool.map(
                        lambda name: site.live.call("PATCH", f"/collections/{name}", 202, **other), names
                    )
                )
            for name in names:
                site.await_state(name, "refused")
        finally:
            may_look.set()
            if shell:
                shell.send_signal(signal.SIGCONT)
        python.result()
    assert (shell.communicate(timeout=60)[1], shell.returncode) == ("", 0)
    assert all(site.described(name)["noOverlap"] for name in names)
