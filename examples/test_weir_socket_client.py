"""Tests weir_socket_client.py with WEIR_BINARY, on the cluster that WEIR_CLIENT_CONFIG names."""

import os
import subprocess
import tempfile
import unittest
from pathlib import Path

from weir_client import WeirError
from weir_socket_client import LeafClient


def run_weir(*arguments: str | Path) -> None:
    """Runs the command line, and raises if it fails."""
    subprocess.run([os.environ["WEIR_BINARY"], *arguments], check=True, stdout=subprocess.DEVNULL)


class LeafClientTest(unittest.TestCase):
    """Each test has leaves of its own, and commits on a branch of its own."""

    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.sender = self.clone_leaf("sender")

    def clone_leaf(self, name: str) -> LeafClient:
        tree = self.directory / name
        run_weir("clone", os.environ["WEIR_CLIENT_CONFIG"], tree)
        self.addCleanup(run_weir, "-C", tree, "daemon", "stop")
        return self.enterContext(LeafClient(tree, author=name))

    def commit_file(self, content: str, branch: str) -> str:
        (self.sender.tree / "file").write_text(content)
        commit = self.sender.run_operation("commit", message=content, branch=branch, push=True)
        self.assertGreaterEqual(len(commit["acknowledged_by"]), 2)
        return str(commit["id"])

    def test_handoffs_reuse_the_connections(self) -> None:
        receiver = self.clone_leaf("receiver")
        for content in ["first", "second"]:
            receiver.run_operation("checkout", revision=self.commit_file(content, "socket-handoff"))
            self.assertEqual((receiver.tree / "file").read_text(), content)
        self.assertEqual(receiver.run_operation("show")["author"], "sender")

    def test_linked_working_tree_uses_the_daemon_of_its_leaf(self) -> None:
        revision = self.commit_file("content", "socket-worktree")
        self.sender.run_operation("add_worktree", directory="../linked", revision=revision)
        (self.directory / "linked/file").unlink()
        with LeafClient(self.directory / "linked") as linked:
            changes = linked.run_operation("status")["changes"]
        self.assertEqual(changes, [{"path": "file", "kind": "deleted"}])

    def test_tree_with_a_long_path_is_served(self) -> None:
        leaf = self.clone_leaf("d" * 120)
        self.assertEqual(leaf.run_operation("status")["changes"], [])

    def test_error_has_its_fields_and_leaves_the_connection_usable(self) -> None:
        unknown_id = "1" * 64
        with self.assertRaises(WeirError) as context:
            self.sender.run_operation("wait", id=unknown_id, timeout_seconds=0)
        self.assertTrue(context.exception.retryable)
        self.assertEqual(context.exception.fields["id"], unknown_id)
        self.assertEqual(self.sender.run_operation("status")["changes"], [])

    def test_stopped_daemon_is_a_connection_error(self) -> None:
        run_weir("-C", self.sender.tree, "daemon", "stop")
        with self.assertRaises(ConnectionError), self.sender:
            self.sender.run_operation("status")
