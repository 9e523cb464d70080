//! What one command in a working tree stores for a later one.

pub(crate) mod landing_log;
pub(crate) mod landing_message;
pub(crate) mod lost_commit;
pub(crate) mod pick_description;
pub(crate) mod record;
pub(crate) mod repeat;
pub(crate) mod rewound_commits;
pub(crate) mod state_file;
pub(crate) mod suspended_land;
pub(crate) mod unlanded;
pub(crate) mod verified_tips;
