"""Build tools give the receiver of a handoff the answers that they give in a git clone."""

import json
import shutil
from pathlib import Path

from fixture import Files, HandoffTest, write_files


def build_workspace() -> Files:
    """Returns an npm workspace with the packages `first` and `second`, each with one test."""
    root_package = {
        "name": "root",
        "private": True,
        "workspaces": ["packages/*"],
        "packageManager": "npm@11.0.0",
    }
    locked_packages: dict[str, object] = {"": root_package}
    files = {
        ".gitignore": "node_modules\n.nx\n.turbo\n",
        "package.json": json.dumps(root_package),
        "turbo.json": '{"tasks": {"test": {}}}',
        "nx.json": '{"analytics": false}',
        ".lintstagedrc.json": '{"*.js": "node --check"}',
        ".husky/pre-commit": "lint-staged\n",
    }
    for name in "first", "second":
        package = {"name": name, "version": "1.0.0", "scripts": {"test": "true"}}
        locked_packages[f"packages/{name}"] = package
        locked_packages[f"node_modules/{name}"] = {"resolved": f"packages/{name}", "link": True}
        files[f"packages/{name}/package.json"] = json.dumps(package)
        files[f"packages/{name}/value.js"] = "module.exports = 1;\n"
        files[f"packages/{name}/value.test.js"] = (
            "test('value', () => expect(require('./value')).toBe(1));\n"
        )
    return files | {
        "package-lock.json": json.dumps({"lockfileVersion": 3, "packages": locked_packages})
    }


class JavaScriptTest(HandoffTest):
    """The task breaks the test of the package `first`."""

    def receive_workspace(self) -> None:
        """Gives the receiver the task, and the tools' packages."""
        self.receive_task(build_workspace(), {"packages/first/value.js": "module.exports = 2;\n"})
        jest_path = shutil.which("jest")
        assert jest_path, "jest is not on PATH"
        (self.receiver / "node_modules").symlink_to(Path(jest_path).parent.parent)

    def test_jest(self) -> None:
        self.receive_workspace()
        self.assertIn(
            "1 failed, 1 total", self.run_command("jest --changedSince main", expected_status=1)
        )
        write_files(self.receiver, {"packages/second/value.js": "module.exports = 2;\n"})
        self.assertRegex(self.run_command("jest -o --listTests"), r"^\S+/second/value.test.js$")

    def test_vitest(self) -> None:
        files = {}
        for name in "first", "second":
            files[f"{name}.mjs"] = "export default 1;\n"
            files[f"{name}.test.mjs"] = (
                f"import value from './{name}.mjs'; test('value', () => expect(value).toBe(1));"
            )
        self.receive_task(files, {"first.mjs": "export default 2;\n"})
        self.assertIn(
            "1 failed (1)",
            self.run_command("vitest run --globals --changed main", expected_status=1),
        )
        write_files(self.receiver, {"second.mjs": "export default 2;\n"})
        self.assertIn(
            "1 failed (1)", self.run_command("vitest run --globals --changed", expected_status=1)
        )

    def test_turbo(self) -> None:
        self.receive_workspace()
        plan = json.loads(self.run_command("turbo run test --affected --dry=json 2>/dev/null"))
        self.assertEqual([task["taskId"] for task in plan["tasks"]], ["first#test"])

    def test_nx(self) -> None:
        self.receive_workspace()
        self.assertEqual(self.run_command("nx show projects --affected --json"), '["first"]')

    def test_husky_and_lint_staged(self) -> None:
        self.receive_workspace()
        self.run_command("husky")
        write_files(self.receiver, {"packages/second/value.js": "module.exports = (;\n"})
        for command in "weir commit -m Broken", "git commit -am Broken":
            self.assertIn("SyntaxError", self.run_command(command, expected_status=1))
        write_files(self.receiver, {"packages/second/value.js": "module.exports = 3;\n"})
        self.run_command("weir commit -m Valid")
        self.assertEqual(
            self.run_command("git show --name-only --format="), "packages/second/value.js"
        )


class PythonTest(HandoffTest):
    def test_pre_commit(self) -> None:
        hook = {
            "id": "marker",
            "name": "marker",
            "language": "pygrep",
            "entry": "FORBIDDEN",
            "types": ["python"],
        }
        config = json.dumps({"repos": [{"repo": "local", "hooks": [hook]}]})
        self.receive_task({".pre-commit-config.yaml": config}, {"task.py": "FORBIDDEN\n"})
        self.assertIn(
            "task.py:1", self.run_command("pre-commit run --all-files", expected_status=1)
        )
        self.run_command("pre-commit install && echo FORBIDDEN > new.py")
        output = self.run_command("weir commit -m New", expected_status=1)
        self.assertIn("new.py:1", output)
        self.assertNotIn("task.py", output)

    def test_setuptools_scm(self) -> None:
        project = '[project]\nname = "example"\ndynamic = ["version"]\n[tool.setuptools_scm]\n'
        self.receive_task({"pyproject.toml": project, "example.py": ""}, {"docs/tracked.dat": ""})
        self.run_command("touch docs/untracked.dat && pyproject-build --sdist --no-isolation")
        listing = self.run_command("tar tf dist/*.tar.gz")
        self.assertRegex(listing, r"example-1\.2\.1\.dev\d+\+g\w+/docs/tracked.dat")
        self.assertNotIn("untracked.dat", listing)

    def test_hatch_vcs(self) -> None:
        project = (
            '[build-system]\nrequires = ["hatchling", "hatch-vcs"]\n'
            'build-backend = "hatchling.build"\n'
            '[project]\nname = "example"\ndynamic = ["version"]\n'
            '[tool.hatch.version]\nsource = "vcs"\n'
        )
        self.receive_task({"pyproject.toml": project}, {"example.py": ""})
        output = self.run_command("pip install --no-build-isolation --target ../installed .")
        self.assertIn("Successfully installed example-1.2.1.dev", output)

    def test_open_handles_of_git_libraries_follow_each_checkout(self) -> None:
        self.receive_task({"file": "main"}, {"file": "task"})
        readers = {
            "pygit2.Repository('.')": [
                "handle.head.peel().tree['file'].data",
                "handle.references['refs/heads/' + branch].peel().tree['file'].data",
                "handle.index.read(False) or handle[handle.index['file'].id].data",
            ],
            "git.Repo('.')": [
                "handle.head.commit.tree['file'].data_stream.read()",
                "handle.index.entries['file', 0].to_blob(handle).data_stream.read()",
            ],
            "dulwich.repo.Repo('.')": [
                "handle[handle[handle[handle.head()].tree][b'file'][1]].data",
                "handle[handle.open_index()[b'file'].sha].data",
            ],
        }
        for constructor, expressions in readers.items():
            for expression in expressions:
                script = (
                    f"import dulwich.repo, git, pygit2, subprocess\nhandle = {constructor}\n"
                    "for branch in ['main', 'task'] * 50:\n"
                    "    subprocess.check_output(['weir', 'checkout', branch])\n"
                    f"    assert ({expression}) == branch.encode()\n"
                )
                write_files(self.root, {"read.py": script})
                with self.subTest(expression):
                    self.run_command("python3 ../read.py")

    def test_git_lists_a_file_that_dulwich_has_removed_from_the_index(self) -> None:
        self.receive_task({"directory/kept": ""}, {"directory/file": ""})
        self.run_command("git status")
        script = (
            "from dulwich import porcelain\n"
            "porcelain.remove('.', ['directory/file'], cached=True)\n"
        )
        write_files(self.root, {"remove.py": script})
        self.run_command("python3 ../remove.py")
        self.assertIn("?? directory/file", self.run_command("git status --short"))


class OtherToolTest(HandoffTest):
    def test_searches_and_ruff_skip_ignored_files(self) -> None:
        self.receive_task({".gitignore": "ignored.py\n"}, {"tracked.py": "value = 1\n"})
        write_files(self.receiver, {"ignored.py": "value = 1\n"})
        for command in (
            "rg --files-with-matches value .",
            "fd --extension py",
            "ruff check --show-files",
        ):
            self.assertRegex(self.run_command(command), r"^\S*tracked.py$")

    def test_cargo(self) -> None:
        base_files = {
            "Cargo.toml": '[package]\nname = "example"\nversion = "0.1.0"\nedition = "2021"\n',
            ".gitignore": "credentials.json\ntarget\nCargo.lock\n",
        }
        self.receive_task(base_files, {"src/lib.rs": "use std::fs;\n"})
        listing = self.run_command("touch credentials.json && cargo package --list --quiet")
        self.assertIn("src/lib.rs", listing)
        self.assertNotIn("credentials.json", listing)
        self.run_command("git diff --exit-code && cargo fix")
        self.assertIn("-use std::fs;", self.run_command("git diff --exit-code", expected_status=1))

    def test_go_stamps_the_checked_out_commit(self) -> None:
        self.receive_task(
            {"go.mod": "module example\n\ngo 1.20\n"}, {"main.go": "package main\nfunc main() {}\n"}
        )
        stamp = self.run_command(
            "go telemetry off && go build -o ../example && go version -m ../example"
        )
        self.assertIn(f"vcs.revision={self.run_command('git rev-parse HEAD')}", stamp)
        self.assertIn("vcs.modified=false", stamp)
