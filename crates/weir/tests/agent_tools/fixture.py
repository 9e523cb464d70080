"""A temporary cluster, with a sender and a receiver that each have a leaf scoped to main."""

import json
import os
import subprocess
import tempfile
import unittest
from pathlib import Path

Files = dict[str, str]

# No tool may report usage, look for updates or download anything.
OFFLINE_ENVIRONMENT = {
    "AIDER_ANALYTICS": "false",
    "AIDER_CHECK_UPDATE": "false",
    "AIDER_SHOW_RELEASE_NOTES": "false",
    "CARGO_NET_OFFLINE": "true",
    "DO_NOT_TRACK": "1",
    "GOPROXY": "off",
    "GOTOOLCHAIN": "local",
    "LITELLM_LOCAL_MODEL_COST_MAP": "True",
    "NX_DAEMON": "false",
    "NX_NO_CLOUD": "true",
    "PIP_DISABLE_PIP_VERSION_CHECK": "1",
    "PIP_NO_INDEX": "1",
    "TURBO_NO_UPDATE_NOTIFIER": "1",
    "TURBO_TELEMETRY_DISABLED": "1",
    "npm_config_offline": "true",
    "npm_config_update_notifier": "false",
}


def write_files(root: Path, files: Files) -> None:
    """Writes the content of each of `files` to its path below `root`."""
    for path, content in files.items():
        (root / path).parent.mkdir(parents=True, exist_ok=True)
        (root / path).write_text(content)


class HandoffTest(unittest.TestCase):
    """Runs commands in the working trees of one cluster."""

    def setUp(self) -> None:
        self.root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.sender, self.receiver = self.root / "sender", self.root / "receiver"
        self.environment = OFFLINE_ENVIRONMENT | {
            "HOME": str(self.root / "home"),
            "NO_COLOR": "1",
            "PATH": os.environ["PATH"],
            "RUSTUP_HOME": os.environ.get("RUSTUP_HOME", str(Path.home() / ".rustup")),
        }
        write_files(
            self.root, {"home/.gitconfig": "[user]\nname = Agent\nemail = agent@example.com\n"}
        )
        self.run_command("weir cluster up --directory cluster --hubs 2", self.root)
        self.addCleanup(self.run_command, "weir cluster down --directory cluster", self.root)
        for tree in self.sender, self.receiver:
            options = f"--branch main --depth 1 {os.environ.get('CLONE_OPTIONS', '')}"
            self.run_command(f"weir clone cluster/client.toml {tree.name} {options}", self.root)
            if "--mount" in options:
                self.addCleanup(
                    self.run_command, f"weir -C {tree.name} worktree unmount", self.root
                )
            self.addCleanup(self.run_command, f"weir -C {tree.name} daemon stop", self.root)

    def run_command(
        self, command: str, directory: Path | None = None, expected_status: int = 0
    ) -> str:
        """Returns the output of the shell `command` in `directory`, or else in the receiver."""
        result = subprocess.run(
            ["bash", "-euo", "pipefail", "-c", command],
            cwd=directory or self.receiver,
            env=self.environment,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=180,
            check=False,
        )
        self.assertEqual(result.returncode, expected_status, f"{command}:\n{result.stdout}")
        return result.stdout.strip()

    def start_task(self, base_files: Files) -> None:
        """Lands `base_files` after a commit tagged v1.2.0, and starts the sender's branch."""
        write_files(self.sender, {"README.md": "An example.\n"})
        self.run_command("weir commit -m Release --push && weir tag v1.2.0", self.sender)
        write_files(self.sender, base_files)
        self.run_command(
            "weir commit -m Base --branch base && weir land && weir checkout --new-branch task",
            self.sender,
        )

    def hand_off(self) -> None:
        """Commits the sender's files, and checks them out in the receiver."""
        commit = json.loads(self.run_command("weir commit -m Task --push --json", self.sender))
        self.run_command(f"weir pull && weir checkout {commit['id']}")

    def receive_task(self, base_files: Files, task_files: Files) -> None:
        """Gives the receiver a task that changes `task_files`."""
        self.start_task(base_files)
        write_files(self.sender, task_files)
        self.hand_off()
