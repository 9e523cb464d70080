//! Moves the leadership to a voter with far better links to the other hubs (journal/design/leader-placement.md).
//!
//! Raft keeps a leader that a majority hears, however lossy or distant it is, and whichever other hubs it cannot reach.
//! So the leader probes every member. While its links are poor it asks the voters to do the same, and compares.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use weir_consensus::Consensus;
use weir_protocol::{Capabilities, LinkQuality, OrderingMessage};

use super::mesh::Mesh;
use crate::Time;
use crate::replica::{Replica, compute_backoff};

/// The probes of a link by which a leader is judged, one for each heartbeat.
const LEADER_PROBE_COUNT: usize = 10;
/// The least and the most probes of a link by which a successor is judged.
const SUCCESSOR_PROBE_COUNTS: (usize, usize) = (3, 20);
/// A leader asks for reports once a probe is unanswered for this long, so that they are ready at [`CUT_OFF_DELAY`].
const SUSPICIOUS_DELAY: Duration = Duration::from_millis(150);
/// A leader does not reach a hub that leaves a probe unanswered for this long.
const CUT_OFF_DELAY: Duration = Duration::from_millis(450);
/// The silence of a hub after which a successor's report shows it: [`SUSPICIOUS_DELAY`], and the wait for its next probe.
const REPORTED_SILENCE: Duration = Duration::from_millis(250);
/// A successor reaches a hub that has answered every probe within this time.
const REACHED_DELAY: Duration = Duration::from_millis(350);
/// A leader whose round trip to a majority of the voters is below this stays.
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(60);
/// A leader with this many unanswered landings is slow because of its load, which would follow the role.
const OVERLOADED_LANDING_COUNT: usize = 128;
/// How many times shorter a successor's round trip must be.
const SPEEDUP_FACTOR: u32 = 4;
/// How long a request for reports lasts, and how long a report counts.
const REPORT_LIFETIME: Duration = Duration::from_secs(1);
/// The least time that a hub leads before it transfers. Each recent transfer doubles it, so that landings finish.
const MIN_TENURE: Duration = Duration::from_secs(1);
/// The same if its links were slow from the start. The cause may be the leader's load, which would follow the role.
const MIN_SLOW_TENURE: Duration = Duration::from_secs(10);
/// How long a transfer counts as recent.
const TRANSFER_LIFETIME: Duration = Duration::from_secs(600);

/// The recent probes of one hub, oldest first, each with its send time and its round trip.
#[derive(Default)]
struct Link(VecDeque<(Time, Option<Duration>)>);

impl Link {
    /// Iterates, newest first, over the round trips of the probes, or the ages of the unanswered ones.
    fn iterate_delays(&self, now: Time) -> impl Iterator<Item = Duration> {
        let probes = self.0.iter().rev();
        probes.map(move |&(send_time, round_trip)| round_trip.unwrap_or(now - send_time))
    }

    /// Returns the age of the oldest probe since the last answered one.
    fn get_silence(&self, now: Time) -> Duration {
        let probes = self.0.iter().rev();
        let unanswered = probes.take_while(|(_, round_trip)| round_trip.is_none());
        unanswered
            .last()
            .map_or(Duration::ZERO, |probe| now - probe.0)
    }

    /// Whether the hub has stopped answering. A lossy link has long gaps too, so one whose answers were late counts only
    /// once no probe that is remembered has an answer.
    fn is_cut_off(&self, now: Time) -> bool {
        let mut round_trips = self.0.iter().filter_map(|probe| probe.1);
        self.get_silence(now) >= CUT_OFF_DELAY && round_trips.all(|delay| delay < SUSPICIOUS_DELAY)
    }

    /// Returns the mean of a leader's recent delays without the longest, which one pause of its own process can cause.
    fn get_usual_delay(&self, now: Time) -> Duration {
        let list_delays = || self.iterate_delays(now).take(LEADER_PROBE_COUNT);
        let total = list_delays().sum::<Duration>() - list_delays().max().unwrap_or_default();
        total / (LEADER_PROBE_COUNT as u32 - 1)
    }

    /// Returns the mean delay, unless a probe was late or no recent one has been answered. A hub that resumes after a
    /// stall has no unanswered probe, but knows nothing of that time.
    fn get_reliable_delay(&self, now: Time) -> Option<Duration> {
        let (answered_time, _) = self.0.iter().rfind(|probe| probe.1.is_some())?;
        let is_reliable = self.0.len() >= SUCCESSOR_PROBE_COUNTS.0
            && now - *answered_time < REPORTED_SILENCE
            && self.get_silence(now) < SUSPICIOUS_DELAY
            && self.iterate_delays(now).all(|delay| delay < REACHED_DELAY);
        is_reliable.then(|| self.iterate_delays(now).sum::<Duration>() / self.0.len() as u32)
    }
}

/// One leadership of this hub.
struct Tenure {
    /// When it began, or when the last transfer was started.
    start_time: Time,
    /// Whether the round trip to a majority has been short for all of the probes by which it is judged.
    was_fast: bool,
    /// Each voter's last report, with the send time of the probe that it answers.
    reports: BTreeMap<String, (Time, LinkQuality)>,
}

#[derive(Default)]
pub(super) struct LinkMonitor {
    links: BTreeMap<String, Link>,
    next_probe_time: Time,
    /// Until when this leader asks for reports, or this voter measures for one.
    report_end_time: Time,
    tenure: Option<Tenure>,
    recent_transfer_count: u32,
    last_transfer_time: Time,
    last_overload_time: Option<Time>,
}

impl LinkMonitor {
    /// Makes this voter probe the members for a while, and returns what it has measured so far for `leader`.
    pub(super) fn make_report(
        &mut self,
        replica: &Replica,
        consensus: &Consensus,
        leader: &str,
    ) -> Option<LinkQuality> {
        self.report_end_time = replica.now + REPORT_LIFETIME;
        let get_delay = |name: &str| self.links.get(name)?.get_reliable_delay(replica.now);
        let others = self.links.keys().filter(|name| *name != leader);
        Some(LinkQuality {
            reached_count: others.filter_map(|name| get_delay(name)).count() as u64,
            round_trip: find_majority_delay(replica, consensus, get_delay)?,
        })
    }

    pub(super) fn handle_answer(
        &mut self,
        now: Time,
        sender: &str,
        send_time: Time,
        quality: Option<LinkQuality>,
    ) {
        let mut probes = self
            .links
            .get_mut(sender)
            .into_iter()
            .flat_map(|link| &mut link.0);
        let Some((_, round_trip)) = probes.find(|probe| probe.0 == send_time) else {
            return;
        };
        *round_trip = Some(now - send_time);
        if let Some(tenure) = &mut self.tenure {
            match quality {
                Some(quality) => tenure
                    .reports
                    .insert(sender.to_owned(), (send_time, quality)),
                None => tenure.reports.remove(sender),
            };
        }
    }

    /// Sends the probes that are due, and transfers the leadership if a voter has far better links. `landing_count`
    /// is that of the unanswered landings, if this hub leads.
    pub(super) fn poll(
        &mut self,
        replica: &mut Replica,
        consensus: &mut Consensus,
        mesh: &mut Mesh,
        landing_count: usize,
    ) {
        let now = replica.now;
        if now < self.next_probe_time {
            return;
        }
        if consensus.get_leader() != Some(&replica.name) {
            self.tenure = None;
        } else if self.tenure.is_none() {
            self.links.clear();
            self.tenure = Some(Tenure {
                start_time: now,
                was_fast: false,
                reports: BTreeMap::new(),
            });
        }
        if self.tenure.is_none() && now >= self.report_end_time {
            return self.links.clear();
        }
        self.next_probe_time = now + replica.tuning.heartbeat_interval;
        replica.wake_at(self.next_probe_time);
        self.judge_leadership(
            replica,
            consensus,
            landing_count >= OVERLOADED_LANDING_COUNT || replica.is_busy(),
        );
        self.send_probes(replica, consensus, mesh);
    }

    fn send_probes(&mut self, replica: &mut Replica, consensus: &Consensus, mesh: &mut Mesh) {
        let now = replica.now;
        let mut names = mesh.list_members().to_vec();
        // A hub of 0.5.0 answers no probe.
        names.retain(|name| {
            **name != *replica.name
                && !mesh.lacks_capabilities(replica, name, Capabilities::RELEASE_0_6)
        });
        self.links.retain(|name, _| names.contains(name));
        let mut reporters = Vec::new();
        if self.tenure.is_some() && now < self.report_end_time {
            reporters = consensus.list_voters();
        }
        for name in names {
            let probe = OrderingMessage::LinkProbe {
                send_time: now,
                needs_report: reporters.contains(&name),
            };
            mesh.send(replica, &name, probe);
            let Link(probes) = self.links.entry(name).or_default();
            if probes.len() == SUCCESSOR_PROBE_COUNTS.1 {
                probes.pop_front();
            }
            probes.push_back((now, None));
        }
    }

    fn judge_leadership(
        &mut self,
        replica: &mut Replica,
        consensus: &mut Consensus,
        is_overloaded: bool,
    ) {
        let now = replica.now;
        let Some(tenure) = &mut self.tenure else {
            return;
        };
        let get_delay = |name: &str| Some(self.links.get(name)?.get_usual_delay(now));
        let round_trip = find_majority_delay(replica, consensus, get_delay).unwrap_or_default();
        let is_slow = round_trip >= SLOW_ROUND_TRIP;
        let mut links = self.links.values();
        tenure.was_fast |= !is_slow && links.any(|link| link.0.len() >= LEADER_PROBE_COUNT);
        let mut silences = self.links.values().map(|link| link.get_silence(now));
        if round_trip >= SLOW_ROUND_TRIP / 2 || silences.any(|silence| silence >= SUSPICIOUS_DELAY)
        {
            self.report_end_time = now + REPORT_LIFETIME;
        }
        if is_overloaded {
            self.last_overload_time = Some(now);
        }
        // The probes by which it is judged may have waited behind that load.
        let is_slow = is_slow
            && self
                .last_overload_time
                .is_none_or(|time| now >= time + 2 * REPORT_LIFETIME);
        if now >= self.last_transfer_time + TRANSFER_LIFETIME {
            self.recent_transfer_count = 0;
        }
        let has_led_for = |duration| {
            now >= tenure.start_time
                + compute_backoff(duration, self.recent_transfer_count, TRANSFER_LIFETIME / 2)
        };
        let may_transfer_for_speed = is_slow && (tenure.was_fast || has_led_for(MIN_SLOW_TENURE));
        let is_far_better = |successor: &str, report_time: Time, quality: &LinkQuality| {
            // An earlier report says nothing about a hub that has stalled since, for every other hub too.
            let is_cut_off = |link: &Link| {
                link.is_cut_off(now)
                    && now - link.get_silence(now) + REPORTED_SILENCE <= report_time
            };
            let others = self.links.iter().filter(|(name, _)| *name != successor);
            let reached_count = others.filter(|(_, link)| !is_cut_off(link)).count() as u64;
            if quality.reached_count > reached_count {
                quality.round_trip < SLOW_ROUND_TRIP + round_trip * SPEEDUP_FACTOR
            } else {
                quality.reached_count == reached_count
                    && may_transfer_for_speed
                    && quality.round_trip * SPEEDUP_FACTOR < round_trip
            }
        };
        let mut successors =
            Vec::from_iter(tenure.reports.iter().filter(|(name, (time, quality))| {
                now < *time + REPORT_LIFETIME
                    && has_led_for(MIN_TENURE)
                    && is_far_better(name, *time, quality)
            }));
        successors.sort_by_key(|(_, (_, quality))| {
            (std::cmp::Reverse(quality.reached_count), quality.round_trip)
        });
        let mut names = successors.into_iter().map(|(name, _)| name);
        if let Some(name) = names.find(|name| consensus.transfer_leadership(name)) {
            let cut_off = self.links.iter().filter(|(_, link)| link.is_cut_off(now));
            replica.log_info(format!(
                "transferring the leadership to {name}, which has better links: a round trip to a majority of the \
                 voters takes {} ms from here, and {} hub(s) do not answer",
                round_trip.as_millis(),
                cut_off.count()
            ));
            tenure.start_time = now;
            self.recent_transfer_count += 1;
            self.last_transfer_time = now;
        }
    }
}

/// Returns the delay within which enough voters answer to form a majority with this hub.
fn find_majority_delay(
    replica: &Replica,
    consensus: &Consensus,
    get_delay: impl Fn(&str) -> Option<Duration>,
) -> Option<Duration> {
    let voters = consensus.list_voters();
    let others = voters.iter().filter(|name| ***name != *replica.name);
    let mut delays = Vec::from_iter(others.filter_map(|name| get_delay(name)));
    delays.sort();
    delays.get((voters.len() / 2).checked_sub(1)?).copied()
}
