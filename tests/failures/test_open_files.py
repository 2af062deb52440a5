"""A known failure of a node whose data files use up its limit on open files."""

import requests
from known import ever, fails_from_here

from failures.test_half_faults import node_with_few_files


def test_a_node_with_many_data_files_still_accepts_connections(tmp_path, request):
    with node_with_few_files(tmp_path, 64) as (url, grow):
        grow().raise_for_status()

        def grows_and_refuses():
            try:
                grow()
                requests.get(f"{url}/health", timeout=5)
            except requests.RequestException:
                return True
            return False

        fails_from_here(request, "it keeps every data file open")
        assert not ever(grows_and_refuses, 120)
