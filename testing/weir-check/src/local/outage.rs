//! Faults in which a hub starts while some or all of its peers cannot answer.

use std::fs;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::seq::SliceRandom;
use rustix::process::Signal;
use serde_json::json;

use super::faults::{Injector, roll_back_directory, save_directory, sleep_randomly};
use crate::record::Fault;

/// How long a hub runs between its snapshot and its rollback. Its observer lists it several times meanwhile.
const SNAPSHOT_AGE: Duration = Duration::from_secs(1);
/// How long clients poll a hub that lacks a peer which it needs: three times the documented wait for peers at a start.
const ISOLATION_DURATION: Duration = Duration::from_secs(3);
/// How long two hubs acknowledge pushes that no other hub has.
const PAIR_DURATION: Duration = Duration::from_millis(1500);
/// How long each returning peer runs before the next one returns.
const RETURN_INTERVAL: Duration = Duration::from_millis(1500);
/// The range of a peer's uptime before an interruption, which spans a connection and a catch-up.
const MAX_INTERRUPTION_DELAY_MILLISECONDS: u64 = 60;
const INTERRUPTION_COUNT: usize = 4;
/// The time in which the threads of a paused process finish their system calls.
const STOP_DELAY: Duration = Duration::from_millis(50);

/// Why a peer does not answer.
#[derive(Clone, Copy)]
pub(super) enum Outage {
    /// Its connections time out.
    Pause,
    /// Its connections are refused, and it is recovering itself when it returns.
    Kill,
}

/// How the peers of a rolled-back hub return.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PeerReturn {
    /// All start at the same time as the hub.
    WithHub,
    /// All return at once, after the hub has run alone.
    Together,
    /// One returns at a time, and the first fails again several times while the hub catches up with it.
    Interrupted,
}

/// What a hub starts with after the loss of its disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum DiskLoss {
    Empty,
    /// An old data directory, which the position file reveals.
    OldData,
    /// An old data directory and an old position file, so that only a peer can reveal the loss.
    OldMachine,
}

/// A hub whose data directory has been saved.
pub(super) struct Snapshot {
    index: usize,
    position: Vec<u8>,
    /// The indexes of the other hubs, in random order.
    peers: Vec<usize>,
}

impl Injector<'_> {
    /// Rolls a hub back with its position file, and starts it while every peer is down.
    pub(super) fn roll_back_isolated_hub(
        &mut self,
        outage: Outage,
        peer_return: PeerReturn,
    ) -> Result<()> {
        let snapshot = self.take_snapshot()?;
        self.lose_disk(&snapshot, DiskLoss::OldMachine)?;
        let Snapshot {
            index, mut peers, ..
        } = snapshot;
        self.begin_outage(outage, &peers)?;
        self.cluster.start_hub(index)?;
        if peer_return != PeerReturn::WithHub {
            self.cluster.wait_until_listening(index)?;
            thread::sleep(ISOLATION_DURATION);
        }
        if peer_return == PeerReturn::Interrupted {
            for _ in 0..INTERRUPTION_COUNT {
                self.end_outage(outage, peers[0])?;
                self.cluster.wait_until_listening(peers[0])?;
                let delay = self
                    .random
                    .random_range(0..=MAX_INTERRUPTION_DELAY_MILLISECONDS);
                thread::sleep(Duration::from_millis(delay));
                self.begin_outage(outage, &peers[..1])?;
                sleep_randomly(&mut self.random);
            }
            peers.rotate_left(1);
        }
        for peer in peers {
            self.end_outage(outage, peer)?;
            if peer_return == PeerReturn::Interrupted {
                thread::sleep(RETURN_INTERVAL);
            }
        }
        self.cluster.wait_until_serving()
    }

    /// Lets two hubs acknowledge pushes alone. One then loses its disk, and starts while the other is down and
    /// the hubs that lack those pushes are up.
    pub(super) fn lose_disk_of_pair(&mut self, loss: DiskLoss) -> Result<()> {
        let snapshot = self.take_snapshot()?;
        let (partner, others) = snapshot.peers.split_at(1);
        if loss == DiskLoss::OldMachine {
            // P3 needs a peer that has recorded something of the hub since the snapshot (docs/reference/promises.md).
            self.cluster.wait_for_new_position(others[0])?;
        }
        self.kill_hubs(others)?;
        thread::sleep(PAIR_DURATION);
        self.kill_hubs(partner)?;
        self.lose_disk(&snapshot, loss)?;
        others
            .iter()
            .chain([&snapshot.index])
            .try_for_each(|&index| self.cluster.start_hub(index))?;
        self.cluster.wait_until_listening(snapshot.index)?;
        thread::sleep(ISOLATION_DURATION);
        self.cluster.start_hubs()?;
        self.cluster.wait_until_serving()
    }

    /// Kills every hub and starts only two, which must then acknowledge a push.
    pub(super) fn restart_two_hubs(&mut self) -> Result<()> {
        self.cluster.wait_until_serving()?;
        let mut indexes: Vec<usize> = (0..self.cluster.hubs.len()).collect();
        self.kill_hubs(&indexes)?;
        indexes.shuffle(&mut self.random);
        for &index in &indexes[..2] {
            self.cluster.start_hub(index)?;
            sleep_randomly(&mut self.random);
        }
        let text = format!("{:x}", self.random.random::<u64>());
        self.cluster
            .wait_for_hubs(indexes.into_iter().take(2), "acknowledge a push", |hub| {
                hub.post_json(
                    "/v1/push",
                    &json!({"blobs": [{"text": format!("{} {text}", hub.name)}]}),
                )
            })
    }

    /// Saves the data directory and the position file of a random hub, which then runs for [`SNAPSHOT_AGE`].
    fn take_snapshot(&mut self) -> Result<Snapshot> {
        self.cluster.wait_until_serving()?;
        let index = self.kill_hub()?;
        let snapshot = self.save_files(index)?;
        self.cluster.start_hub(index)?;
        self.cluster.wait_until_serving()?;
        thread::sleep(SNAPSHOT_AGE);
        Ok(snapshot)
    }

    /// Saves the files of a hub without a restart. All hubs are paused meanwhile, so that a leader usually stays one.
    pub(super) fn take_live_snapshot(&mut self, index: usize) -> Result<Snapshot> {
        let indexes = Vec::from_iter(0..self.cluster.hubs.len());
        self.begin_outage(Outage::Pause, &indexes)?;
        thread::sleep(STOP_DELAY);
        let snapshot = self.save_files(index);
        for index in indexes {
            self.end_outage(Outage::Pause, index)?;
        }
        snapshot
    }

    fn save_files(&mut self, index: usize) -> Result<Snapshot> {
        save_directory(&self.cluster.get_path(index, "data"))?;
        let position = fs::read(self.cluster.get_path(index, "position"))?;
        let mut peers: Vec<usize> = (0..self.cluster.hubs.len())
            .filter(|&peer| peer != index)
            .collect();
        peers.shuffle(&mut self.random);
        Ok(Snapshot {
            index,
            position,
            peers,
        })
    }

    /// Kills the hub of `snapshot`, and replaces its files.
    pub(super) fn lose_disk(&mut self, snapshot: &Snapshot, loss: DiskLoss) -> Result<()> {
        let kind = if loss == DiskLoss::Empty {
            Fault::EmptyDisk
        } else {
            Fault::OldDisk
        };
        self.replace_hub_disk(snapshot.index, kind, |directory| {
            // This also consumes the snapshot, which the next one must not be copied over.
            roll_back_directory(directory)?;
            match loss {
                DiskLoss::Empty => fs::remove_dir_all(directory)?,
                DiskLoss::OldData => {}
                DiskLoss::OldMachine => {
                    fs::write(directory.with_extension("position"), &snapshot.position)?
                }
            }
            Ok(())
        })
    }

    fn begin_outage(&mut self, outage: Outage, indexes: &[usize]) -> Result<()> {
        match outage {
            Outage::Kill => self.kill_hubs(indexes),
            Outage::Pause => indexes.iter().try_for_each(|&index| {
                self.record_fault(Fault::Pause, &self.cluster.hubs[index].name);
                self.cluster.signal_hub(index, Signal::STOP)
            }),
        }
    }

    fn end_outage(&mut self, outage: Outage, index: usize) -> Result<()> {
        match outage {
            Outage::Kill => self.cluster.start_hub(index),
            Outage::Pause => self.cluster.signal_hub(index, Signal::CONT),
        }
    }
}
