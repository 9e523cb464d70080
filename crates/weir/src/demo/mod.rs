//! `demo`: real hubs and leaves on this machine, driven through the command line, with every result checked.

mod sandbox;

use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use weir_console::context::CommandContext;
use weir_console::output::to_microseconds;
use weir_format::{
    Artifact, Entry, FileState, Id, Kind, Lane, Manifest, ManifestHeader, Mode, Record, Reference,
};
use weir_lib::operations::get_time_microseconds;
use weir_lib::{ApiError, ApiResult, ErrorCode};
use weir_node::{ClientConfig, WireClient};

use self::sandbox::{AGENTS, CLUSTER_DIRECTORY, Sandbox};

const CLIENT_CONFIG: &str = "cluster/client.toml";
const HUB_NAMES: [&str; 3] = ["hub-1", "hub-2", "hub-3"];

/// Runs the demo. It leaves no process or file behind.
pub(crate) fn run_demo(context: &CommandContext) -> ApiResult<()> {
    let mut sandbox = Sandbox::create(context)?;
    sandbox.print_line("1. Start three hubs, and two agents on different hubs.");
    let (cluster, _) =
        sandbox.run_shown("", &["cluster", "up", "--directory", CLUSTER_DIRECTORY])?;
    sandbox.run_shown("", &["clone", CLIENT_CONFIG, "alice", "--hub", "hub-1"])?;
    sandbox.run_shown("", &["clone", CLIENT_CONFIG, "bob", "--hub", "hub-3"])?;
    let handoff_duration = show_handoff(&mut sandbox)?;
    let tip_id = show_landings(&mut sandbox)?;
    show_deferral(&mut sandbox, tip_id.parse()?, context)?;
    show_hub_crash(&mut sandbox, &cluster)?;

    let checks = std::mem::take(&mut sandbox.checks);
    drop(sandbox);
    let document =
        json!({ "checks": checks, "handoff_microseconds": to_microseconds(handoff_duration) });
    context.print_result(&document, || {
        format!(
            "\nAll {} checks passed. The cluster is stopped and its files are deleted.",
            checks.len()
        )
    })
}

/// Returns the id, the acknowledging hubs as text, and the duration.
fn commit_and_push(
    sandbox: &Sandbox,
    agent: &str,
    message: &str,
) -> ApiResult<(String, String, Duration)> {
    let (commit, duration) = sandbox.run_shown(agent, &["commit", "-m", message, "--push"])?;
    let hubs = format!(
        "{} and {}",
        get_text(&commit["acknowledged_by"][0]),
        get_text(&commit["acknowledged_by"][1])
    );
    Ok((get_text(&commit["id"]).to_owned(), hubs, duration))
}

fn get_text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}

fn show_handoff(sandbox: &mut Sandbox) -> ApiResult<Duration> {
    sandbox.print_line(
        "\n2. The handoff: alice commits, two hubs acknowledge, and bob checks it out.",
    );
    sandbox.write_file("alice/parser.rs", "fn parse() {}\n")?;
    let (id, hubs, commit_duration) = commit_and_push(sandbox, "alice", "Add the parser")?;
    let (_, checkout_duration) = sandbox.run_shown("bob", &["checkout", &id])?;
    let duration = commit_duration + checkout_duration;
    let description = format!("{hubs} stored it, and bob had the file after {duration:.1?} in all");
    sandbox.check(
        sandbox.has_file("bob/parser.rs", "fn parse() {}\n"),
        description,
    )?;
    Ok(duration)
}

/// Returns the tip of `main`.
fn show_landings(sandbox: &mut Sandbox) -> ApiResult<String> {
    sandbox.print_line(
        "\n3. Both land a task that started from the same commit. The hubs put them in order.",
    );
    sandbox.write_file("alice/lexer.rs", "fn lex() {}\n")?;
    sandbox.write_file("bob/printer.rs", "fn print() {}\n")?;
    sandbox.run_shown(
        "alice",
        &["commit", "-m", "Add the lexer", "--branch", "lexer"],
    )?;
    sandbox.run_shown(
        "bob",
        &["commit", "-m", "Add the printer", "--branch", "printer"],
    )?;
    sandbox.run_shown("alice", &["land"])?;
    let (landing, _) = sandbox.run_shown("bob", &["land"])?;
    let (pull, _) = sandbox.run_shown("alice", &["pull"])?;
    let (checkout, _) = sandbox.run_shown("alice", &["checkout", "main"])?;
    let id = get_text(&landing["id"]);
    let has_both = pull["tips_confirmed"] == true
        && checkout["id"] == landing["id"]
        && sandbox.has_file("alice/printer.rs", "fn print() {}\n")
        && sandbox.has_file("bob/lexer.rs", "fn lex() {}\n");
    sandbox.check(
        has_both,
        format!("main has one tip, {id:.12}, with both files"),
    )?;
    Ok(id.to_owned())
}

fn show_deferral(sandbox: &mut Sandbox, parent_id: Id, context: &CommandContext) -> ApiResult<()> {
    const CONTENT: &str = "arrived late\n";
    sandbox.print_line(
        "\n4. A deferral: a client sends a manifest, and disconnects before it sends the file.",
    );
    let blob_id = Id::compute(Kind::Blob, CONTENT.as_bytes());
    let id = push_manifest_without_blob(sandbox, parent_id, blob_id, context)?.to_string();
    sandbox.wait_until(|| Ok(sandbox.run("bob", &["status"])?["deferred_count"] == 1))?;

    let (report, _) = sandbox.run_shown("bob", &["deferred"])?;
    let is_listed = report["deferred"][0]["missing"]
        == json!([{"id": blob_id, "kind": "blob", "path": "late.txt"}]);
    sandbox.check(
        is_listed,
        format!("{id:.12} is listed as missing exactly late.txt (blob {blob_id:.12})"),
    )?;
    let checkout = sandbox.run_shown("bob", &["checkout", &id, "--timeout", "0"]);
    let is_refused = checkout.is_err_and(|error| error.code == ErrorCode::NotVisible);
    sandbox.check(
        is_refused,
        "it cannot be checked out: exit status 4, not yet".to_owned(),
    )?;

    sandbox.write_file("late.txt", CONTENT)?;
    sandbox.run_shown("alice", &["blob", "put", "../late.txt"])?;
    sandbox.run_shown("bob", &["checkout", &id])?;
    sandbox.run("alice", &["checkout", &id])?;
    sandbox.check(
        sandbox.has_file("bob/late.txt", CONTENT),
        "once anyone supplies the blob, it is visible".to_owned(),
    )
}

fn push_manifest_without_blob(
    sandbox: &Sandbox,
    parent_id: Id,
    blob_id: Id,
    context: &CommandContext,
) -> ApiResult<Id> {
    let header = ManifestHeader {
        parents: vec![parent_id],
        baseline: Some(parent_id),
        branch: "late".to_owned(),
        author: "carol".to_owned(),
        time_microseconds: get_time_microseconds(),
        message: "Add late.txt".to_owned(),
        ..ManifestHeader::default()
    };
    let file = FileState {
        mode: Mode::File,
        content: Reference::blob(blob_id),
    };
    let manifest = Manifest::build(
        &header,
        [Entry {
            path: b"late.txt",
            file: Some(file),
        }],
    )?;
    let id = manifest.id();
    let config = ClientConfig::load(&sandbox.get_root().join(CLIENT_CONFIG))?;
    let push = async {
        let (mut client, _) =
            WireClient::connect(&config, config.find_hub("hub-2")?, "carol", Lane::Small).await?;
        client
            .push(
                &[Record::from_artifact(&Artifact::Manifest(manifest))],
                false,
            )
            .await
    };
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let result =
        runtime.block_on(async { tokio::time::timeout(context.get_timeout(), push).await });
    result.map_err(|_| {
        ApiError::new(ErrorCode::Timeout, "hub-2 did not acknowledge the manifest")
    })??;
    Ok(id)
}

fn show_hub_crash(sandbox: &mut Sandbox, cluster: &Value) -> ApiResult<()> {
    sandbox.print_line(
        "\n5. A crash: alice's hub is killed right after it has acknowledged her push.",
    );
    let pid = cluster["hubs"][0]["pid"]
        .as_i64()
        .and_then(|pid| Pid::from_raw(pid as i32));
    let pid = pid.ok_or_else(|| {
        ApiError::new(
            ErrorCode::Internal,
            "`cluster up` reported no pid for hub-1",
        )
    })?;
    sandbox.write_file("alice/parser.rs", "fn parse() { lex() }\n")?;
    let (id, ..) = commit_and_push(sandbox, "alice", "Use the lexer")?;
    sandbox.print_line(&format!("   $ kill -KILL {pid}"));
    kill_process(pid, Signal::KILL).map_err(std::io::Error::from)?;
    sandbox.run_shown("bob", &["checkout", &id])?;
    let is_whole = sandbox.has_file("bob/parser.rs", "fn parse() { lex() }\n");
    sandbox.check(is_whole, "the acknowledged commit survived".to_owned())?;

    sandbox.write_file("alice/notes.txt", "hub-1 is down\n")?;
    let (_, hubs, duration) = commit_and_push(sandbox, "alice", "Carry on")?;
    sandbox.check(
        !hubs.contains("hub-1"),
        format!("alice failed over: {hubs} acknowledged in {duration:.1?}"),
    )?;
    let (landing, duration) = sandbox.run_shown("alice", &["land"])?;
    sandbox.check(
        landing["already_landed"] == false,
        format!("two of three hubs are a majority: the task landed in {duration:.1?}"),
    )?;

    sandbox.run_shown("", &["cluster", "up", "--directory", CLUSTER_DIRECTORY])?;
    let is_converged = sandbox.wait_until(|| {
        let leaves = AGENTS.iter().map(|agent| sandbox.run(agent, &["status"]));
        let hubs = HUB_NAMES
            .iter()
            .map(|name| sandbox.run("bob", &["status", "--hub", name]));
        let statuses = leaves.chain(hubs).collect::<ApiResult<Vec<_>>>()?;
        Ok(statuses
            .iter()
            .all(|status| status["visible_digest"] == statuses[0]["visible_digest"]))
    })?;
    sandbox.check(
        is_converged,
        "hub-1 caught up: all five nodes show the same manifests".to_owned(),
    )?;
    let (report, _) = sandbox.run_shown("bob", &["verify"])?;
    let description = format!(
        "all {} artifacts in bob's store match their hashes",
        report["artifact_count"]
    );
    sandbox.check(report["violations"] == json!([]), description)
}
