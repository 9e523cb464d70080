//! The cursor of `log`, which names its list as well as a position in it.

use weir_format::Id;

pub(super) struct LogCursor {
    /// `None` for the timeline, and for a cursor of the HTTP API.
    pub start_id: Option<Id>,
    pub excluded_id: Option<Id>,
    /// The cursor of the leaf's or the hub's query.
    pub position: String,
}

impl LogCursor {
    /// Returns `START.EXCLUDED.POSITION`, without the ids that are `None`.
    pub(super) fn encode(&self) -> String {
        let ids = self.start_id.iter().chain(&self.excluded_id);
        ids.map(|id| format!("{id}.")).collect::<String>() + &self.position
    }

    pub(super) fn decode(mut text: &str) -> Self {
        let mut take_id = || {
            let (prefix, rest) = text.split_once('.')?;
            let id = prefix.parse().ok()?;
            text = rest;
            Some(id)
        };
        Self {
            start_id: take_id(),
            excluded_id: take_id(),
            position: text.to_owned(),
        }
    }
}
