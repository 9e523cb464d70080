//! Variants of the rule that a hub follows after a start (invariant I12).

/// Which reports of (term, last entry) end the wait after a start.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum ReportQuorum {
    /// The hub does not wait, as in plain Raft.
    NotRequired,
    /// Enough other voters to form a majority together with the hub.
    MajorityWithSelf,
    /// ceil(n/2) other voters.
    Half,
    /// ceil(n/2) other voters, including the leader of the highest reported term.
    HalfWithLeader,
    /// ceil(n/2) other voters, twice. In the second round they first adopt a term one above
    /// the highest of the first round.
    HalfTwice,
    /// Every other voter.
    All,
    /// Reports never end the wait.
    Disabled,
}

/// The lower bound is the term and log position that a hub obtains from reports or from a barrier.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Rule {
    pub(crate) report_quorum: ReportQuorum,
    /// A barrier also ends the wait: an entry proposed after the start, committed without the hub.
    pub(crate) accepts_barrier: bool,
    /// A waiting hub drops appends and heartbeats, in addition to vote requests.
    pub(crate) drops_messages_while_waiting: bool,
    /// The hub raises its Raft term to the bound's term.
    pub(crate) raises_term: bool,
    /// The hub votes only in terms above the bound's term.
    pub(crate) checks_vote_term: bool,
    /// The hub stores a vote in the bound's term, so that the restriction survives a restart.
    pub(crate) stores_vote: bool,
    /// The hub votes only for logs that reach the bound's position.
    pub(crate) checks_vote_log: bool,
    /// The hub campaigns only once its own log reaches the bound's position.
    pub(crate) checks_own_log: bool,
    /// Reports echo a nonce of this start, so that earlier reports cannot be replayed.
    pub(crate) checks_nonce: bool,
    /// A candidate counts only votes that answer a request of its current start.
    pub(crate) checks_vote_nonce: bool,
    /// Until its log reaches the bound, the hub keeps requesting a bound to replace it.
    pub(crate) repeats_request: bool,
    /// The required reporters come from the newest reported log, and not from the hub's own.
    pub(crate) uses_reported_voters: bool,
    /// A removed voter must still report until a later membership entry has been applied.
    pub(crate) counts_removed_voters: bool,
    /// One voter's report is waived after two rounds of the others' reports. In the second they first adopt a term
    /// above those of the first. Every configuration in their logs must have at least this many voters.
    pub(crate) min_voters_for_two_rounds: Option<u32>,
    /// The waiver of `min_voters_for_two_rounds` takes its second round.
    pub(crate) needs_second_round: bool,
    /// A candidate enters term t + 1 only once a majority has stored a term of at least t.
    pub(crate) limits_term_lead: bool,
    /// A hub also waits if its own log lists it as a learner.
    pub(crate) applies_to_learners: bool,
    /// A voter that can never report is waived only once all other hubs, learners included, have reported.
    pub(crate) waiver_needs_all_members: bool,
    /// A candidate that is no voter in its applied configuration needs every voter's vote.
    pub(crate) learner_needs_all_votes: bool,
}

impl Rule {
    /// Half of the voters report, and the bound restricts only votes.
    pub(crate) const VOTES_ONLY: Rule = Rule {
        report_quorum: ReportQuorum::Half,
        accepts_barrier: false,
        drops_messages_while_waiting: false,
        raises_term: false,
        checks_vote_term: true,
        stores_vote: false,
        checks_vote_log: true,
        checks_own_log: true,
        checks_nonce: true,
        checks_vote_nonce: false,
        repeats_request: false,
        uses_reported_voters: false,
        counts_removed_voters: false,
        min_voters_for_two_rounds: None,
        needs_second_round: true,
        limits_term_lead: false,
        applies_to_learners: true,
        waiver_needs_all_members: true,
        learner_needs_all_votes: true,
    };
    pub(crate) const PLAIN: Rule = Rule {
        report_quorum: ReportQuorum::NotRequired,
        ..Rule::VOTES_ONLY
    };
    /// `VOTES_ONLY`, extended to appends, heartbeats and votes for an earlier start.
    pub(crate) const HALF_REPORTS: Rule = Rule {
        drops_messages_while_waiting: true,
        raises_term: true,
        stores_vote: true,
        checks_vote_nonce: true,
        ..Rule::VOTES_ONLY
    };
    /// The recovery quorum of Viewstamped Replication, applied to Raft.
    pub(crate) const VIEWSTAMPED: Rule = Rule {
        report_quorum: ReportQuorum::HalfWithLeader,
        ..Rule::HALF_REPORTS
    };
    /// I12: a barrier, or reports from every other voter.
    pub(crate) const PRODUCTION: Rule = Rule {
        report_quorum: ReportQuorum::All,
        accepts_barrier: true,
        repeats_request: true,
        uses_reported_voters: true,
        counts_removed_voters: true,
        ..Rule::HALF_REPORTS
    };
    /// I12 in a finalized cluster, where one silent voter of four or five is not awaited.
    pub(crate) const FINALIZED: Rule = Rule {
        min_voters_for_two_rounds: Some(4),
        limits_term_lead: true,
        ..Rule::PRODUCTION
    };
    /// An alternative to `PRODUCTION` that needs only ceil(n/2) other voters when there is no leader.
    pub(crate) const TWO_ROUNDS: Rule = Rule {
        report_quorum: ReportQuorum::HalfTwice,
        accepts_barrier: true,
        limits_term_lead: true,
        ..Rule::HALF_REPORTS
    };
    /// Needs the same quorum as rejoining under a new Raft id after every start.
    pub(crate) const BARRIER_ONLY: Rule = Rule {
        report_quorum: ReportQuorum::Disabled,
        repeats_request: false,
        ..Rule::PRODUCTION
    };

    /// Returns a copy with `change` applied.
    pub(crate) fn with_change(mut self, change: impl FnOnce(&mut Rule)) -> Rule {
        change(&mut self);
        self
    }
}

/// When one of two voters may remove the other, whose disk is lost, without a quorum.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SoloRule {
    /// Its log must have no unapplied membership entry.
    pub(crate) checks_pending_change: bool,
    /// After a removal, its log must have the configuration that follows it.
    pub(crate) checks_removal: bool,
    /// It must have reached a bound since its last start.
    pub(crate) checks_recovery: bool,
    /// The same entry adds the other hub's new id, the last node, so that two voters remain.
    pub(crate) adds_replacement: bool,
}
