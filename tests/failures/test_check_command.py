"""varde check on a cluster that has been checked before."""

import subprocess
import time

from cluster import VARDE, varde


def test_what_an_interrupted_run_left_is_no_violation(make_cluster):
    url = make_cluster(nodes=1).url
    with subprocess.Popen([VARDE, "check", "--url", url], stdout=subprocess.PIPE, text=True) as first:
        assert first.stdout.readline().startswith("running")
        time.sleep(1)
        first.kill()
    assert "every promise held" in varde("check", "--url", url, "--seconds=1").stdout
