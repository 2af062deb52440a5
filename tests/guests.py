"""Nodes in virtual machines, each with its own kernel, clock and disk, run by systemd from the package.

GUEST_IMAGE names the output of scripts/guest-image. The machines are emulated, so they are slow. Their
network is made in the caller's namespace, which must be a new one: see `make test-guests`.
"""

import base64
import json
import os
import socket
import subprocess
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from signal import SIGCONT, SIGSTOP
from typing import Any
from unittest.mock import patch

import requests
from cluster import answers, varde, wait_until

IMAGE = Path(os.environ.get("GUEST_IMAGE", "/nonexistent"))
SUBNET = "192.0.2"
BOOT_SECONDS = 300


def host(command: str, script: str | None = None) -> None:
    subprocess.run(command.split(), input=script, text=True, check=True)


class Guest:
    def __init__(self, folder: Path, number: int) -> None:
        self.number = number
        self.address = f"{SUBNET}.{10 + number}"
        self.url = f"https://{self.address}:7400"
        self.tap = f"tap{number}"
        self.disk = folder / f"disk-{number}.qcow2"
        self.console = folder / f"console-{number}.log"
        self.agent = folder / f"agent-{number}"
        self.certificates = folder / "certs" / self.address
        self.options = f"--listen {self.address}:7400 --tls /etc/varde/tls --zone {'abc'[number % 3]}"
        self.machine: subprocess.Popen[bytes] | None = None
        host(f"ip tuntap add {self.tap} mode tap")
        host(f"ip link set {self.tap} master guests up")
        self.new_disk()

    def new_disk(self) -> None:
        """The machine must be off. Afterwards it needs configure() again."""
        host(f"qemu-img create -q -f qcow2 -F raw -b {IMAGE / 'root.ext4'} {self.disk}")

    def power_on(self) -> None:
        """Returns when the machine takes commands."""
        mac = f"52:54:00:00:00:{self.number:02x}"
        hardware = f"""qemu-system-x86_64 -accel tcg -cpu max -m 1024 -nodefaults -display none
            -kernel {IMAGE / "vmlinuz"} -initrd {IMAGE / "initrd.img"} -drive file={self.disk},if=virtio
            -nic tap,ifname={self.tap},script=no,downscript=no,model=virtio,mac={mac}
            -chardev file,id=console,path={self.console},append=on -serial chardev:console
            -chardev socket,id=agent,path={self.agent},server=on,wait=off -device virtio-serial
            -device virtserialport,chardev=agent,name=org.qemu.guest_agent.0 -device virtio-rng"""
        kernel = "root=/dev/vda rw console=ttyS0 quiet mitigations=off systemd.journald.forward_to_console"
        self.machine = subprocess.Popen([*hardware.split(), "-append", kernel])
        wait_until(self._listens, BOOT_SECONDS)

    def cut_power(self) -> None:
        """What its kernel had not written to the disk is lost, and its connections are not closed."""
        if self.machine:
            self.machine.kill()
            self.machine.wait()

    def freeze(self) -> None:
        assert self.machine
        self.machine.send_signal(SIGSTOP)

    def thaw(self) -> None:
        assert self.machine
        self.machine.send_signal(SIGCONT)

    def configure(self, founder: bool = False) -> None:
        """Gives it an address and a node that survive a power cut, by docs/operating/operations.md."""
        network = f"[Match]\nType=ether\n[Network]\nAddress={self.address}/24"
        self.run(f"""echo '{network}' > /etc/systemd/network/guest.network &&
            systemctl restart systemd-networkd && /lib/systemd/systemd-networkd-wait-online --any""")
        archive = base64.b64encode(subprocess.check_output(["tar", "-cz", "."], cwd=self.certificates))
        self.run(f"""mkdir -p /etc/varde/tls &&
            echo {archive.decode()} | base64 -d | tar -xzC /etc/varde/tls &&
            chown -R varde /etc/varde/tls && echo 'VARDE_OPTIONS="{self.options}"' > /etc/default/varde""")
        if founder:
            self.run("varde init --data /var/lib/varde")
        self.run("systemctl enable --now varde && sync")
        self.await_node()

    def await_node(self) -> None:
        wait_until(lambda: answers(self.url), BOOT_SECONDS)

    def run(self, script: str) -> str:
        """As root in the machine. Returns its output."""
        started = self._ask("guest-exec", {"path": "/bin/sh", "arg": ["-c", script], "capture-output": True})
        done = wait_until(lambda: self._outcome(started), BOOT_SECONDS)
        output, errors = (base64.b64decode(done.get(name, "")).decode() for name in ("out-data", "err-data"))
        assert done.get("exitcode") == 0, f"{script}\n{output}{errors}"
        return output

    def _outcome(self, started: dict[str, Any]) -> dict[str, Any]:
        status = dict(self._ask("guest-exec-status", started))
        return status if status["exited"] else {}

    def _listens(self) -> bool:
        with suppress(OSError):
            return bool(self._ask("guest-ping", {}, timeout=2) == {})
        return False

    def _ask(self, command: str, arguments: dict[str, Any], timeout: float = 60) -> Any:
        tag = os.urandom(4).hex()
        with socket.socket(socket.AF_UNIX) as line:
            line.settimeout(timeout)
            line.connect(str(self.agent))
            line.sendall(json.dumps({"execute": command, "arguments": arguments, "id": tag}).encode() + b"\n")
            # Replies to questions that timed out may come first.
            return next(json.loads(reply)["return"] for reply in line.makefile() if tag in reply)


def partition(deaf: Sequence[Guest], unheard: Sequence[Guest], both_ways: bool = True) -> None:
    """Drops what `unheard` send to `deaf`, until heal(). Clients still reach all of them."""
    for to, sender in [(deaf, unheard), (unheard, deaf)][: 1 + both_ways]:
        into, out_of = (", ".join(guest.tap for guest in side) for side in (sender, to))
        host("nft -f -", f"add rule bridge guests cuts iifname {{ {into} }} oifname {{ {out_of} }} drop")


def heal() -> None:
    host("nft flush chain bridge guests cuts")


def cluster_status(guest: Guest) -> Any:
    token = {"Authorization": f"Bearer {os.environ['VARDE_TOKEN']}"}
    return requests.get(f"{guest.url}/cluster", headers=token, timeout=15).json()


def all_replicated(guests: Sequence[Guest]) -> bool:
    status = cluster_status(guests[0])
    up = sum(node["up"] for node in status["nodes"])
    return up == len(guests) and all(len(shard["replicas"]) == 3 for shard in status["shards"])


def make_certificates(folder: Path, guests: Sequence[Guest]) -> dict[str, str]:
    """Returns the environment of an administrator's client."""
    varde("certs", "--dir", folder, *(guest.address for guest in guests))
    authority, token = str(folder / "ca.crt"), (folder / "root.token").read_text().strip()
    return {"VARDE_CA": authority, "REQUESTS_CA_BUNDLE": authority, "VARDE_TOKEN": token}


@contextmanager
def guest_cluster(folder: Path, count: int, settings: str = "") -> Iterator[list[Guest]]:
    """`settings` are further options of every node."""
    assert [name for _, name in socket.if_nameindex() if name.startswith(("eth", "en", "wl"))] == []
    host("ip link set lo up")
    host("ip link add guests up type bridge")
    host(f"ip address add {SUBNET}.1/24 dev guests")
    host("nft -f -", "table bridge guests { chain cuts { type filter hook forward priority 0; }; }")
    guests = [Guest(folder, number) for number in range(1, count + 1)]
    for guest in guests:
        guest.options += f" --join {guests[0].url},{guests[1].url} {settings}"
    try:
        with patch.dict(os.environ, make_certificates(folder / "certs", guests)):
            with ThreadPoolExecutor(count) as pool:
                list(pool.map(Guest.power_on, guests))
                list(pool.map(Guest.configure, guests, [guest is guests[0] for guest in guests]))
            wait_until(lambda: all_replicated(guests), BOOT_SECONDS)
            yield guests
    finally:
        for guest in guests:
            guest.cut_power()
            host(f"ip link delete {guest.tap}")
        host("nft delete table bridge guests")
        host("ip link delete guests")
