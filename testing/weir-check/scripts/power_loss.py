#!/usr/bin/env python3
"""Runs the history checker on one host, while its hubs and its leaves' machines lose power.

Each machine has an ext4 image, a boot id and process ids of its own. A power loss kills its
processes, and drops every write that has not reached the image. It needs root, loop devices and
`mkfs.ext4`. Prints the checker's report, and exits with status 1 on a violation.
"""

import argparse
import fcntl
import json
import os
import random
import signal
import struct
import subprocess
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
IMAGE_BYTES = 8 << 30
HUB_COUNT = 4
LEAF_MACHINE_COUNT = 2
SETTLE_SECONDS = 70
# It is the first process of a machine: it reaps orphans, and its end kills all others.
INIT_SCRIPT = """mount -o loop "$0.img" "$0"
mount --bind "$0.boot-id" /proc/sys/kernel/random/boot_id
"$@" || exit"""


def run_command(*arguments: str | Path) -> str:
    """Returns the standard output of a command that must succeed."""
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True).stdout


class Machine:
    """One command at a time, in namespaces that alone have the volume mounted at `directory`."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.process: subprocess.Popen[bytes] | None = None
        self.image = directory.with_suffix(".img")
        with self.image.open("xb") as image:
            image.truncate(IMAGE_BYTES)
        run_command("mkfs.ext4", "-q", self.image)
        directory.mkdir()

    def start_command(self, *arguments: str | Path) -> None:
        # The device of the last start writes to the image until it is detached.
        while run_command("losetup", "--associated", self.image):
            time.sleep(0.05)
        self.directory.with_suffix(".boot-id").write_text(f"{uuid.uuid4()}\n")
        command = ["unshare", "--pid", "--mount-proc", "--kill-child", "bash", "-ec", INIT_SCRIPT]
        with self.directory.with_suffix(".log").open("a") as log:
            self.process = subprocess.Popen(
                [*command, self.directory, *arguments], stdout=log, stderr=log
            )

    def get_init_pid(self) -> int:
        if self.process is None or self.process.poll() is not None:
            sys.exit(f"the command of {self.directory} has ended by itself; see its log")
        return int(Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read_text())

    def cut_power(self) -> None:
        pid = self.get_init_pid()
        volume = os.open(f"/proc/{pid}/root{self.directory}/lost+found", os.O_RDONLY)
        os.kill(pid, signal.SIGKILL)
        # A process that outlived the volume would report I/O errors.
        self.wait_for_command()
        fcntl.ioctl(volume, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(volume)

    def wait_for_command(self) -> int:
        return self.process.wait() if self.process else 0

    def require_success(self) -> None:
        if self.wait_for_command() != 0:
            sys.exit(f"the command of {self.directory} has failed; see its log")

    def kill_command(self) -> None:
        if self.process:
            self.process.kill()


class Run:
    """The machines and the records of one run."""

    def __init__(self, arguments: argparse.Namespace, cleanup: ExitStack) -> None:
        self.weir: Path = arguments.binaries.resolve() / "weir"
        self.checker = self.weir.with_name("weir-check")
        self.leaf_options: list[str] = arguments.leaf_options
        directory: Path = arguments.directory.resolve()
        directory.mkdir()
        self.cluster = directory / "cluster"
        self.records = directory / "records"
        self.hubs = [Machine(directory / f"hub-{index + 1}") for index in range(HUB_COUNT)]
        self.leaf_machines = [Machine(directory / f"leaves-{i}") for i in range(LEAF_MACHINE_COUNT)]
        for machine in self.hubs + self.leaf_machines:
            cleanup.callback(machine.kill_command)
        self.create_cluster(arguments.first_port)
        self.end_time = time.monotonic() + arguments.load_seconds

    def create_cluster(self, first_port: int) -> None:
        names = [hub.directory.name for hub in self.hubs]
        addresses = [f"--hub={name}=127.0.0.1:{first_port + i}" for i, name in enumerate(names)]
        run_command(self.weir, "cluster", "init", "--directory", self.cluster, *addresses)
        for name, hub in zip(names, self.hubs, strict=True):
            config = self.cluster / f"{name}.toml"
            text = config.read_text()
            for kind in ["data", "position"]:
                text = text.replace(f'"{name}.{kind}"', json.dumps(str(hub.directory / kind)))
            config.write_text(text)
            self.start_machine(hub)
        run_command(self.weir, "cluster", "bootstrap", "--directory", self.cluster)

    def build_load_command(self, subcommand: str) -> list[str | Path]:
        load_seconds = max(0, round(self.end_time - time.monotonic()))
        return [
            *(self.checker, subcommand, self.cluster / "client.toml"),
            *(f"--records={self.records}", f"--weir={self.weir}"),
            *(f"--load-seconds={load_seconds}", f"--settle-seconds={SETTLE_SECONDS}"),
        ]

    def start_machine(self, machine: Machine) -> None:
        if machine in self.hubs:
            config = self.cluster / f"{machine.directory.name}.toml"
            machine.start_command(self.weir, "hub", "--config", config)
            return
        machine.start_command(
            *self.build_load_command("leaves"),
            f"--directory={machine.directory}",
            f"--machine-index={self.leaf_machines.index(machine)}",
            f"--machine-count={LEAF_MACHINE_COUNT}",
            *self.leaf_options,
        )

    def build_record_command(self, subcommand: str, *arguments: str | Path) -> list[str | Path]:
        return [self.checker, subcommand, f"--records={self.records}", *arguments]

    def cut_power(self, machines: list[Machine]) -> None:
        """Fails `machines` at once, inspects the hubs' disks, and starts them again."""
        for machine in machines:
            run_command(*self.build_record_command("fault", "power-loss", machine.directory.name))
        with ThreadPoolExecutor() as pool:
            list(pool.map(Machine.cut_power, machines))
        hubs = [machine for machine in machines if machine in self.hubs]
        for hub in hubs:
            data = hub.directory / "data"
            hub.start_command(*self.build_record_command("disk", hub.directory.name, data))
        for hub in hubs:
            hub.require_success()
        for machine in machines:
            self.start_machine(machine)
        run_command(*self.build_record_command("fault", "recovery"))


def main() -> int:
    """Returns the exit status."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", type=Path, help="the directory of weir and weir-check")
    parser.add_argument("directory", type=Path, help="a new directory for images and records")
    parser.add_argument("leaf_options", nargs="*", help="after --: options of `weir-check leaves`")
    parser.add_argument("--load-seconds", type=int, default=300)
    parser.add_argument("--warm-up-seconds", type=int, default=30, help="for the first clones")
    parser.add_argument("--first-port", type=int, default=9100)
    parser.add_argument("--seed", type=int, default=1, help="of the faults")
    arguments = parser.parse_intermixed_args()
    generator = random.Random(arguments.seed)
    with ExitStack() as cleanup:
        run = Run(arguments, cleanup)
        backup_option = f"--backup-directory={run.cluster / 'backup'}"
        api = subprocess.Popen([*run.build_load_command("api"), backup_option, "--policy"])
        cleanup.callback(api.kill)
        for machine in run.leaf_machines:
            run.start_machine(machine)
        time.sleep(arguments.warm_up_seconds)
        while time.monotonic() < run.end_time - 20:
            hub, leaves = generator.choice(run.hubs), generator.choice(run.leaf_machines)
            everything = run.hubs + run.leaf_machines
            run.cut_power(
                generator.choice([[hub], [hub], [leaves], [leaves], run.hubs, everything])
            )
            time.sleep(generator.uniform(2, 12))
        for machine in run.leaf_machines:
            machine.require_success()
        if api.wait() != 0:
            sys.exit("`weir-check api` has failed")
        for hub in run.hubs:
            options = [f"--weir={run.weir}", hub.directory.name, str(hub.directory / "data")]
            command = run.build_record_command("verify", *options)
            run_command("nsenter", "--mount", "--pid", f"--target={hub.get_init_pid()}", *command)
    return subprocess.run([run.checker, "check", run.records], check=False).returncode


if __name__ == "__main__":
    sys.exit(main())
