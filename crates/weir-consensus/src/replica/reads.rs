//! A leader's reads, batched into rounds of ReadIndex.

use std::collections::BTreeMap;

use raft::ReadState;

use crate::{NotLeader, Output};

struct Round {
    read_ids: Vec<u64>,
    /// The commit index at the round's start, once a majority has confirmed the leadership.
    index: Option<u64>,
}

/// The reads of one term.
#[derive(Default)]
pub(super) struct Reads {
    /// A read never joins a round in flight, whose index may precede a commit that the reader knows.
    queued_ids: Vec<u64>,
    /// By context. No context is used twice in a term, so a delayed response cannot confirm a later round.
    rounds: BTreeMap<Vec<u8>, Round>,
    round_count: u64,
}

impl Reads {
    pub(super) fn push(&mut self, read_id: u64) {
        self.queued_ids.push(read_id);
    }

    /// Returns the context of a new round for the queued reads, if there are any.
    pub(super) fn start_round(&mut self) -> Option<Vec<u8>> {
        if self.queued_ids.is_empty() {
            return None;
        }
        self.round_count += 1;
        let context = self.round_count.to_be_bytes().to_vec();
        let round = Round {
            read_ids: std::mem::take(&mut self.queued_ids),
            index: None,
        };
        self.rounds.insert(context.clone(), round);
        Some(context)
    }

    pub(super) fn confirm_round(&mut self, state: &ReadState) {
        if let Some(round) = self.rounds.get_mut(&state.request_ctx) {
            round.index = Some(state.index);
        }
    }

    pub(super) fn finish_applied(&mut self, applied_index: u64, outputs: &mut Vec<Output>) {
        while let Some(round) = self.rounds.first_entry()
            && round
                .get()
                .index
                .is_some_and(|index| index <= applied_index)
        {
            for read_id in round.remove().read_ids {
                let result = Ok(());
                outputs.push(Output::ReadFinished { read_id, result });
            }
        }
    }

    pub(super) fn fail_all(&mut self, outputs: &mut Vec<Output>) {
        let rounds = std::mem::take(&mut self.rounds).into_values();
        for read_id in rounds
            .flat_map(|round| round.read_ids)
            .chain(self.queued_ids.drain(..))
        {
            let result = Err(NotLeader);
            outputs.push(Output::ReadFinished { read_id, result });
        }
    }
}
