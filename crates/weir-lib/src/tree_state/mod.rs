//! What one command in a working tree stores for a later one.

mod detachment;
pub(crate) mod landing_log;
pub(crate) mod lost_commit;
pub(crate) mod migration;
pub(crate) mod own_landing;
pub(crate) mod record;
pub(crate) mod repeat;
pub(crate) mod saved;
mod slots;
pub(crate) mod unlanded;
pub(crate) mod verified_tips;
