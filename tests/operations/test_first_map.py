"""Runs the commands of docs/starting/first-map.md, and expects the output that the page shows."""

import os
import re
import subprocess

from cluster import ROOT, VARDE, free_ports, varde

PAGE = (ROOT / "docs/starting/first-map.md").read_text()


def test_the_commands_print_what_the_page_says(tmp_path):
    steps = re.findall(r"```sh\n(.*?)```\n(?:```text\n(.*?)```)?", PAGE, re.DOTALL)
    script = "printf '\\f'\n".join(commands for commands, _ in steps).replace("7500", str(free_ports(6)))
    environment = os.environ | {"PATH": f"{VARDE.resolve().parent}:{os.environ['PATH']}"}
    try:
        printed = subprocess.check_output(
            ["bash", "-eo", "pipefail", "-c", script], cwd=tmp_path, env=environment, text=True, timeout=300
        )
    finally:
        varde("cluster", "down", "--dir", tmp_path / "cluster", check=False)
    outputs = [output for (_, shown), output in zip(steps, printed.split("\f"), strict=True) if shown]
    expected = [shown for _, shown in steps if shown]
    assert expected
    assert [re.sub(r"(?m)^[0-9a-f]{16}\n", "", output) for output in outputs] == expected
