"""Unmodified coding agents finish a task in a weir tree, which is then handed off and landed."""

import json

from fixture import HandoffTest, write_files
from scripted_model import build_shell_call, serve_replies

PROJECT = {
    ".gitignore": ".aider*\n__pycache__\n",
    "arithmetic.py": "def add(left, right):\n    return left - right\n",
    "geometry.py": "def compute_area(width, height):\n    return width * height\n",
}
MODEL_METADATA = {
    "openai/scripted": {
        "litellm_provider": "openai",
        "mode": "chat",
        "max_input_tokens": 100_000,
        "input_cost_per_token": 1e-6,
        "output_cost_per_token": 1e-6,
    }
}
AIDER_EDIT = """arithmetic.py
```python
<<<<<<< SEARCH
    return left - right
=======
    return left + right
>>>>>>> REPLACE
```
"""


class HarnessTest(HandoffTest):
    """Each harness fixes `add`, while other work lands."""

    def setUp(self) -> None:
        super().setUp()
        self.start_task(PROJECT)
        write_files(self.root, {"models.json": json.dumps(MODEL_METADATA)})
        self.environment["OPENAI_API_KEY"] = "unused"
        self.run_command("weir pull && weir checkout main --new-branch other")
        self.run_command("echo other > README.md && weir commit -m Other && weir land")

    def check_landing(self) -> None:
        """Hands the fix off, lands it, and checks that main has it beside the other work."""
        self.hand_off()
        self.assertEqual(self.run_command("git diff --name-only main...HEAD"), "arithmetic.py")
        self.run_command("weir land")
        self.run_command("weir pull && weir checkout main", self.sender)
        check = "python3 -c 'import arithmetic; print(arithmetic.add(2, 3))'"
        check += " && cat README.md && git status --short"
        self.assertEqual(self.run_command(check, self.sender), "5\nother")

    def test_aider(self) -> None:
        with serve_replies([{"content": AIDER_EDIT}, {"content": "Fix the addition"}]) as (
            url,
            requests,
        ):
            self.run_command(
                f"aider --model openai/scripted --openai-api-base {url}"
                " --model-metadata-file ../models.json"
                " --edit-format diff --map-tokens 1024 --no-stream --yes-always"
                " --message 'Fix add' arithmetic.py",
                self.sender,
            )
        self.assertIn("def compute_area", requests[0], "the repository map lacks a tracked file")
        self.assertEqual(
            self.run_command("git log --format=%s main..HEAD", self.sender), "Fix the addition"
        )
        self.check_landing()

    def test_mini_swe_agent(self) -> None:
        commands = [
            "git reset --hard && git clean -fdq",
            "sed -i 's/left - right/left + right/' arithmetic.py",
            "echo COMPLETE_TASK_AND_SUBMIT_FINAL_OUTPUT && git diff",
        ]
        with serve_replies([build_shell_call(command) for command in commands]) as (url, _):
            self.run_command(
                "MSWEA_CONFIGURED=true LITELLM_MODEL_REGISTRY_PATH=../models.json"
                f" OPENAI_API_BASE={url}"
                " mini --model openai/scripted --yolo --exit-immediately --task 'Fix add'"
                " --output ../trajectory.json",
                self.sender,
            )
        trajectory = json.loads((self.root / "trajectory.json").read_text())
        self.assertIn("+    return left + right", trajectory["info"]["submission"])
        self.check_landing()
