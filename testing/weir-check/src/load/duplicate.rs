//! Pushes blobs again while their first copies are still on the way to the other hubs (I7).
//!
//! The first copies are part of a push that is large enough for the bulk lane, which is slower than a small
//! push's confirmation. A hub that left duplicates out of a confirmation would name a peer that lacks the blob.

use std::thread;

use rand::seq::IndexedRandom;
use serde_json::json;

use super::Session;
use crate::client::{Hub, get_field};
use crate::record::{Expectation, Time};
use crate::tree::generate_text;

/// About 3 MiB of text, which is over the small lane's 1 MiB when compressed.
const FILLER_LINE_COUNT: usize = 70_000;
/// Enough blobs to push one after another for as long as the large push takes.
const BLOB_COUNT: usize = 64;
/// The pause grows by this much after each attempt, so that a long run's stores stay small.
const INTERVAL_STEP_MILLISECONDS: Time = 500;

/// Makes attempts at random hubs until the load stops.
pub(crate) fn run_duplicates(session: &Session, hubs: &[Hub]) {
    let mut random = session.create_random("duplicates");
    let mut interval = 0;
    while session.sleep_until(session.recorder.get_time() + interval) {
        interval += INTERVAL_STEP_MILLISECONDS;
        let Some(hub) = hubs.choose(&mut random) else {
            return;
        };
        let mut texts = vec![generate_text(&mut random, FILLER_LINE_COUNT)];
        texts.extend((0..BLOB_COUNT).map(|_| generate_text(&mut random, 1)));
        thread::scope(|scope| {
            let large_push = scope.spawn(|| push_blobs(session, hubs, hub, &texts));
            for text in texts[1..]
                .chunks(1)
                .take_while(|_| !large_push.is_finished())
            {
                push_blobs(session, hubs, hub, text);
            }
        });
    }
}

/// Pushes `texts` to `hub`, and at once reads the last one from each hub that acknowledged them.
fn push_blobs(session: &Session, hubs: &[Hub], hub: &Hub, texts: &[String]) {
    let (recorder, start) = (&session.recorder, session.recorder.get_time());
    let blobs: Vec<_> = texts.iter().map(|text| json!({"text": text})).collect();
    let response = hub.post_json("/v1/push", &json!({"blobs": blobs}));
    let names: Vec<String> =
        match response.and_then(|response| get_field(&response, "acknowledged_by")) {
            Ok(names) => names,
            Err(failure) => return failure.record_as(recorder, start, &hub.name, "/v1/push"),
        };
    // With more than two names, the response does not say which two have the blob.
    let Some(text) = texts.last().filter(|_| names.len() == 2) else {
        return;
    };
    for holder in hubs.iter().filter(|holder| names.contains(&holder.name)) {
        let actual = match holder.get_bytes(&format!("/v1/blobs/{}", blake3::hash(text.as_bytes())))
        {
            Ok(content) => String::from_utf8_lossy(&content).into_owned(),
            Err(failure) if failure.is_not_shown() => failure.code,
            Err(failure) => return failure.record_as(recorder, start, &holder.name, "blob"),
        };
        recorder.record_response(&holder.name, Expectation::AcknowledgedBlob, text, &actual);
    }
}
