"""Single sign-on beside a disk that does not answer."""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle, islice
from secrets import token_hex

from cluster import ROOT, wait_until
from provider import running_provider
from service import point
from staff import Staff

from access.test_sign_on import set_issuer

READING_THREADS = 8  # All that a loop has with 64 MB.


def test_a_withdrawn_key_ends_while_a_lone_nodes_reads_hang(make_cluster, tmp_path, monkeypatch):
    library, hang = tmp_path / "hanging_reads.so", tmp_path / "hang"
    subprocess.run(
        ["clang-19", "-shared", "-fPIC", "-o", library, ROOT / "tests/hanging_reads.c"], check=True
    )
    staff = Staff(make_cluster(nodes=1, threads=1, memory="64MB", tls=True))
    [node] = staff.cluster.nodes
    roads = staff.root.collection()
    while not any(file.stat().st_size > 1 << 20 for file in node.data.rglob("*.data")):
        staff.root.add(roads, *(point(n / 10, 60, note=token_hex(2000)) for n in range(300)))
    with running_provider(tmp_path) as provider, ThreadPoolExecutor(READING_THREADS) as pool:
        staff.root.call("PUT", "/groups/editors", 204, json={"role": "editor"})
        set_issuer(staff, provider)
        node.stop()
        with monkeypatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(library))
            patch.setenv("HANG", str(hang))
            staff.cluster.up()
        old, search = provider.token("kari", "editors"), f"/collections/{roads}/items"

        def status(token, path="/workspaces"):
            return staff.bearer(token).call("GET", path, None).status_code

        def all_threads_hang():
            places = [f"{search}?bbox={x},59,{x},61" for x in islice(unread, READING_THREADS)]
            list(pool.map(status, [old] * READING_THREADS, places))
            return node.log.read_text().count("a read hangs") >= READING_THREADS

        wait_until(lambda: status(old) == 200)
        # Searches share the read of a block, so each asks for another leaf, beneath branches that are cached.
        for x in range(30):
            assert status(old, f"{search}?bbox={x}.05,59,{x}.05,61") == 200
        unread = cycle(x + 0.5 for x in range(30))
        hang.touch()
        try:
            wait_until(all_threads_hang, 60)
            provider.add_key("second")
            del provider.published["first"]
            new = provider.token("kari", "editors", key="second")
            wait_until(lambda: status(new) and status(old) == 401)
        finally:
            hang.unlink()
