//! Clients that start tasks faster than a leader that is short of CPU stores them.
//!
//! Work takes no virtual time, so the links to the leader stand for its CPU, and the test says that it is busy.

use std::collections::BTreeMap;

use weir_format::{Id, encode_records};
use weir_protocol::BranchMessage;
use weir_sync::{Capabilities, ErrorCode, Input, Message};

use crate::landing::make_landing_request;
use crate::support::{Cluster, WRITE_TOKEN, make_hello, seconds};

const CLIENT_COUNT: usize = 40;
const PUSH_BYTES: usize = 4000;
/// The pushes of a task, each of which waits for the one before. Its landing follows.
const TASK_PUSH_COUNT: usize = 4;
/// The tasks a second that the leader can store, if their pushes had no headers.
const TASK_CAPACITY: usize = 10;
const STEP_SECONDS: f64 = 0.025;

#[derive(Default)]
struct Counts {
    landed: usize,
    refused_tasks: usize,
    /// The refusals of a push that is not its task's first, and of landings.
    abandoned_tasks: usize,
    /// The refusals because of a connection's unanswered pushes or landings.
    shed_pushes: usize,
    busy_messages: usize,
}

struct Workload {
    cluster: Cluster,
    root: Id,
    leader: String,
    busy_hubs: Vec<String>,
    should_land: bool,
    /// The last commit and the number of pushes of the task of each unanswered request.
    requests: BTreeMap<u64, (Id, usize)>,
    task_count: usize,
}

impl Workload {
    fn start(is_leader_busy: bool) -> Self {
        let (mut cluster, root) = Cluster::start_with_root(3);
        let (leader, followers) = cluster.find_roles("hub-a");
        for index in 0..CLIENT_COUNT {
            cluster.connect_client(&format!("client-{index}"), &followers[0], WRITE_TOKEN);
        }
        for follower in followers {
            let rate = (TASK_CAPACITY * TASK_PUSH_COUNT * PUSH_BYTES) as f64;
            (cluster.network.bandwidths).insert((follower, leader.clone()), rate);
        }
        Self {
            cluster,
            root,
            busy_hubs: Vec::from_iter(is_leader_busy.then(|| leader.clone())),
            leader,
            should_land: true,
            requests: BTreeMap::new(),
            task_count: 0,
        }
    }

    fn continue_task(&mut self, client: &str, parent: Id, push_count: usize) {
        if push_count == TASK_PUSH_COUNT && !self.should_land {
            return;
        }
        let request_id = self.cluster.network.allocate_number();
        let (message, id) = if push_count == TASK_PUSH_COUNT {
            let request = make_landing_request(parent);
            (
                Message::Branch(BranchMessage::Request {
                    request_id,
                    request,
                }),
                parent,
            )
        } else {
            let records = self.cluster.make_task(self.root, PUSH_BYTES);
            let push = Message::Push {
                request_id,
                require_visible: true,
                records: encode_records(&records),
            };
            (push, records[1].id)
        };
        self.requests.insert(request_id, (id, push_count + 1));
        self.cluster.send(client, &message);
    }

    /// Starts `tasks_per_second` tasks, in turn on each client, and counts the answers of `second_count` seconds.
    fn run_tasks(&mut self, tasks_per_second: usize, second_count: usize) -> Counts {
        let (mut counts, mut due_count) = (Counts::default(), 0.0);
        for _ in 0..(second_count as f64 / STEP_SECONDS) as usize {
            due_count += tasks_per_second as f64 * STEP_SECONDS;
            while due_count >= 1.0 {
                due_count -= 1.0;
                self.task_count += 1;
                let client = format!("client-{}", self.task_count % CLIENT_COUNT);
                self.continue_task(&client, self.root, 0);
            }
            for hub in &self.busy_hubs {
                self.cluster.network.give_input(hub, Input::Busy);
            }
            self.cluster.run_for(seconds(STEP_SECONDS));
            for index in 0..CLIENT_COUNT {
                let client = format!("client-{index}");
                for message in std::mem::take(&mut self.cluster.network.get_node(&client).inbox) {
                    self.handle_message(&client, message, &mut counts);
                }
                let heartbeat = Message::Progress(Default::default());
                if self.cluster.network.now.as_millis() % 10_000 < 25 {
                    self.cluster.send(&client, &heartbeat);
                }
            }
        }
        counts
    }

    fn handle_message(&mut self, client: &str, message: Message, counts: &mut Counts) {
        match message {
            Message::Acknowledged { request_id, .. } => {
                let (id, push_count) = self.requests.remove(&request_id).unwrap();
                self.continue_task(client, id, push_count);
            }
            Message::Branch(BranchMessage::Response { request_id, .. }) => {
                self.requests.remove(&request_id).unwrap();
                counts.landed += 1;
            }
            Message::Rejected { request_id, error }
            | Message::Branch(BranchMessage::Rejected { request_id, error }) => {
                counts.shed_pushes += usize::from(error.message.contains("are unanswered"));
                match self.requests.remove(&request_id).unwrap() {
                    (_, 1) if error.code == ErrorCode::Overloaded => counts.refused_tasks += 1,
                    _ => counts.abandoned_tasks += 1,
                }
            }
            Message::Busy => counts.busy_messages += 1,
            _ => {}
        }
    }
}

#[test]
fn four_times_the_capacity_keeps_the_rate_of_landings_and_leaves_no_backlog() {
    let mut workload = Workload::start(true);
    let capacity = TASK_CAPACITY * 8 / 10;
    let normal = workload.run_tasks(capacity, 5);
    assert_eq!((normal.refused_tasks, normal.busy_messages), (0, 0));
    workload.run_tasks(4 * capacity, 10);
    let overloaded = workload.run_tasks(4 * capacity, 10);
    let Counts {
        landed,
        refused_tasks,
        abandoned_tasks,
        busy_messages,
        ..
    } = overloaded;
    println!("{landed} landed, {refused_tasks} refused, {abandoned_tasks} abandoned");
    assert!(landed >= 8 * capacity, "{landed} tasks landed in 10 s");
    assert!(refused_tasks > 10 * abandoned_tasks && busy_messages > 0);
    workload.run_tasks(0, 10);
    assert_eq!(workload.requests.len(), 0);
    assert_eq!(workload.run_tasks(capacity, 5).refused_tasks, 0);
    assert_eq!(workload.cluster.find_roles("hub-a").0, workload.leader);
}

#[test]
fn a_leader_that_is_late_without_being_busy_causes_no_refusal() {
    let mut workload = Workload::start(false);
    workload.run_tasks(1, 2);
    let counts = workload.run_tasks(4 * TASK_CAPACITY, 4);
    assert_eq!((counts.refused_tasks, counts.busy_messages), (0, 0));
}

#[test]
fn a_busy_leader_that_is_paused_stops_limiting_pushes_within_a_second() {
    let mut workload = Workload::start(true);
    workload.run_tasks(1, 2);
    assert!(workload.run_tasks(4 * TASK_CAPACITY, 4).refused_tasks > 0);
    workload.busy_hubs.clear();
    let leader = workload.leader.clone();
    workload.cluster.network.get_node(&leader).is_paused = true;
    workload.run_tasks(4 * TASK_CAPACITY, 1);
    let counts = workload.run_tasks(4 * TASK_CAPACITY, 1);
    assert_eq!((counts.refused_tasks, counts.abandoned_tasks), (0, 0));
    assert!(counts.landed >= 3 * TASK_CAPACITY, "{}", counts.landed);
}

#[test]
fn without_landings_only_a_busy_majority_limits_pushes() {
    for is_majority_slow in [false, true] {
        let mut workload = Workload::start(true);
        workload.should_land = false;
        workload.run_tasks(0, 11);
        let (leader, followers) = workload.cluster.find_roles("hub-a");
        if is_majority_slow {
            let bandwidths = &mut workload.cluster.network.bandwidths;
            let rate = bandwidths[&(followers[0].clone(), leader)];
            bandwidths.insert((followers[0].clone(), followers[1].clone()), rate);
            workload.busy_hubs.push(followers[1].clone());
        }
        let counts = workload.run_tasks(4 * TASK_CAPACITY, 4);
        assert_eq!(counts.refused_tasks > 0, is_majority_slow);
    }
}

#[test]
fn a_leaf_pushes_its_backlog_without_idle_time_while_the_hub_sheds_load() {
    let mut workload = Workload::start(true);
    let (leader, followers) = workload.cluster.find_roles("hub-a");
    let hub = followers[0].clone();
    workload
        .cluster
        .partition("leaf", &[&leader, &followers[1]]);
    workload.cluster.start_leaf("leaf", &hub);
    workload.cluster.commit("leaf", "first", &[]);
    workload.cluster.push("leaf");
    workload.run_tasks(1, 2);
    assert!(workload.run_tasks(4 * TASK_CAPACITY, 4).refused_tasks > 0);
    let ids = [(); 30].map(|()| workload.cluster.commit("leaf", "backlog", &[]));
    // A turn of all clients takes about a second.
    assert!(workload.run_tasks(4 * TASK_CAPACITY, 40).refused_tasks > 0);
    let missing_ids = (ids.iter()).filter(|&&id| !workload.cluster.is_visible(&hub, id));
    assert_eq!(missing_ids.count(), 0);
}

#[test]
fn a_client_of_the_previous_release_is_not_limited_to_two_pushes() {
    let mut workload = Workload::start(true);
    let hub = workload.cluster.find_roles("hub-a").1[0].clone();
    for index in 0..CLIENT_COUNT {
        let name = format!("client-{index}");
        let mut hello = make_hello(&name, Some(WRITE_TOKEN));
        hello.capabilities = Capabilities::PREVIOUS;
        workload.cluster.connect_client_with(&name, &hub, hello);
    }
    workload.run_tasks(1, 2);
    assert_eq!(workload.run_tasks(4 * TASK_CAPACITY, 4).refused_tasks, 0);
}

#[test]
fn the_rate_limit_for_one_busy_follower_does_not_make_a_hub_shed_load() {
    let mut workload = Workload::start(false);
    let (leader, followers) = workload.cluster.find_roles("hub-a");
    let bandwidths = &mut workload.cluster.network.bandwidths;
    bandwidths.clear();
    for sender in [&leader, &followers[0]] {
        bandwidths.insert((sender.clone(), followers[1].clone()), 300e3);
    }
    workload.busy_hubs.push(followers[1].clone());
    let counts = workload.run_tasks(6 * TASK_CAPACITY, 30);
    assert!(counts.busy_messages > 0, "no push waited for the limit");
    assert_eq!(counts.shed_pushes, 0);
}

/// Each of a task's pushes waits for a turn of all clients, so the first tasks of an overload end late.
#[test]
#[should_panic(expected = "known issue: fewer tasks land at the start of an overload")]
fn the_start_of_an_overload_keeps_the_rate_of_landings() {
    let mut workload = Workload::start(true);
    let capacity = TASK_CAPACITY * 8 / 10;
    let normal_count = workload.run_tasks(capacity, 5).landed;
    let overloaded_count = workload.run_tasks(4 * capacity, 5).landed;
    assert!(
        10 * overloaded_count >= 8 * normal_count,
        "known issue: fewer tasks land at the start of an overload: {overloaded_count} against {normal_count}"
    );
}
