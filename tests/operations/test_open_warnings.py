"""An open bug of the warning about a node's limit on open files."""

import socket
from contextlib import ExitStack
from urllib.parse import urlsplit

from cluster import varde, wait_until
from failures.test_half_faults import node_with_few_files
from known import fails_from_here

from operations.test_monitoring import scrape


def test_status_warns_before_clients_and_data_files_together_use_up_the_limit(request, tmp_path):
    with node_with_few_files(tmp_path, 256) as (url, grow), ExitStack() as idle:
        for _ in range(180):
            idle.enter_context(socket.create_connection(("127.0.0.1", urlsplit(url).port)))

        def metric(name):
            return scrape(url)[name]

        shards = 0
        while metric("process_open_fds") < 0.85 * 256:
            grow().raise_for_status()
            shards += 3  # Waiting for the splits keeps the files from growing in a leap.
            wait_until(lambda shards=shards: metric("varde_shards") >= shards)
        said = varde("status", "--url", url, check=False).stdout
        assert said
        fails_from_here(request, "the warning counts only data files and clients, and leaves no margin")
        assert "open files" in said
