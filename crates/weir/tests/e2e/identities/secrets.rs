//! Nothing that a sandbox wrote runs outside it, and no secret reaches a sandbox or an archive.

use std::fs;
use std::process::Command;

use super::support::Host;
use crate::support::{CommandExt, run_git, wait_until};

#[test]
fn a_commit_on_the_host_runs_no_hook_of_a_sandbox() {
    let Some(host) = Host::start() else { return };
    let sandbox = host.add_sandbox("agent");
    let marker_path = host.cluster.get_root().join("marker");
    sandbox.run_script(&format!(
        "mkdir -p .git/hooks; echo 'touch {} || true' > .git/hooks/pre-commit; chmod +x .git/hooks/pre-commit; echo 1 > file",
        marker_path.display()
    ));
    let agent = sandbox.to_agent();
    agent
        .try_json(&["commit", "-m", "Save"])
        .expect_error(1, "hook_failed");
    agent.run_json(&["commit", "-m", "Save", "--no-verify"]);
    assert!(!marker_path.exists());
}

#[test]
fn a_sandbox_inherits_no_credential_from_gits_settings() {
    let Some(host) = Host::start() else { return };
    for (key, value) in [
        ("http.extraHeader", "Authorization: Bearer SECRET"),
        (
            "url.https://user:SECRET@example.com/.insteadOf",
            "https://example.com/",
        ),
        ("credential.helper", "!echo password=SECRET"),
        ("github.token", "SECRET"),
        ("user.name", "Inherited"),
    ] {
        run_git(&host.leaf.directory, &["config", key, value], b"");
    }
    let config = host.add_sandbox("agent").run_script("cat .git/config");
    assert!(
        config.contains("Inherited") && !config.contains("SECRET"),
        "{config}"
    );
}

#[test]
fn git_commits_in_a_sandbox_whose_host_signs_its_commits() {
    let Some(host) = Host::start() else { return };
    for (key, value) in [
        ("commit.gpgSign", "true"),
        ("tag.gpgSign", "true"),
        ("gpg.format", "ssh"),
        ("user.signingKey", "/absent/key"),
        ("user.name", "Inherited"),
        ("user.email", "inherited@example.com"),
    ] {
        run_git(&host.leaf.directory, &["config", key, value], b"");
    }
    let script =
        "git commit -q --allow-empty -m Private; git tag -m Tag tag; git log -1 --format=%s tag";
    assert_eq!(host.add_sandbox("agent").run_script(script), "Private\n");
}

#[test]
fn an_archive_of_a_shared_leaf_without_git_has_no_token() {
    let Some(host) = Host::start_with(&["--no-git"]) else {
        return;
    };
    let sandbox = host.add_sandbox("agent");
    let read_cluster_file =
        |name| fs::read_to_string(host.cluster.get_directory().join(name)).unwrap();
    let leaf_config: toml::Table = read_cluster_file("leaf.toml").parse().unwrap();
    let tokens = [
        leaf_config["token"].as_str().unwrap().to_owned(),
        read_cluster_file("agent.token"),
    ];
    let assert_no_token = || {
        let mut command = Command::new("tar");
        command.args([
            "--exclude=./.git",
            "--exclude=./.weir/sandboxes",
            "-cf",
            "-",
            ".",
        ]);
        let archive = command
            .current_dir(&host.leaf.directory)
            .output()
            .unwrap()
            .stdout;
        let archive = String::from_utf8_lossy(&archive);
        assert!(archive.contains("identities/.git/1"));
        assert!(!tokens.iter().any(|token| archive.contains(token.trim())));
    };
    assert_no_token();

    // 0.6.0 stored each as the content of its file.
    host.leaf.run_json(&["daemon", "stop"]);
    for (path, token) in [".weir/secret/.git/token", ".weir/identities/.git/1"]
        .iter()
        .zip(&tokens)
    {
        fs::remove_file(host.leaf.directory.join(path)).unwrap();
        host.leaf.write_file(path, token);
    }
    for subcommand in ["start", "stop", "start"] {
        host.leaf.run_json(&["daemon", subcommand]);
    }
    assert_no_token();
    sandbox.run_json("pull");
    sandbox.commit_file("file", "1", "--push");
}

#[test]
fn a_server_starts_a_daemon_with_the_token_of_the_last_one() {
    for is_sandboxed in [true, false] {
        let Some(host) = Host::start_with(&["--no-checkout"]) else {
            return;
        };
        let restart_daemon = |name: &str| {
            let token = fs::read_to_string(host.create_token(name, &[])).unwrap();
            host.leaf.run_json(&["daemon", "stop"]);
            let mut command = host.leaf.build_command(&["daemon", "start"]);
            command
                .env("WEIR_TOKEN", token.trim())
                .run()
                .expect_success();
        };
        restart_daemon("old");
        let root = match is_sandboxed {
            true => host.add_sandbox("agent").directory,
            false => {
                (host.leaf).run_json(&["worktree", "add", "--mount", "--no-git", "../own"]);
                host.cluster.get_root().join("own")
            }
        };
        restart_daemon("new");
        host.revoke_token("old");
        host.revoke_token("leaf");
        host.leaf.kill_daemon();
        assert_eq!(
            fs::read_to_string(root.join("src/main.c")).unwrap(),
            "int main;\n"
        );
        wait_until("the server has started a daemon", || {
            host.leaf.get_daemon_pid().is_some()
        });
        host.leaf.run_json(&["pull"]);
    }
}
