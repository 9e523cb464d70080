//! Properties of the parsers of git clients' requests.

use weir_git::{FetchRequest, PushRequest};

/// Whatever the refs' names are, a report is a sequence of whole packets.
pub(crate) fn check_request(input: &[u8]) -> bool {
    let is_listing = matches!(FetchRequest::parse(input), Ok(FetchRequest::ListRefs(_)));
    let Ok(request) = PushRequest::read(&mut &*input) else {
        return is_listing;
    };
    let mut outcomes = Vec::new();
    for update in &request.updates {
        for git_id in update.old_id.iter().chain(&update.new_id) {
            assert!(weir_history::is_git_id(git_id.as_bytes()));
        }
        assert!(
            !update
                .name
                .contains(|character: char| character.is_ascii_control())
        );
        outcomes.push(Err(String::from_utf8_lossy(input).into_owned()));
    }
    let report = request.encode_report(&outcomes, &["message".to_owned()]);
    FetchRequest::parse(&report).expect("the report is whole packets");
    true
}

pub(crate) fn create_request_seeds() -> Vec<Vec<u8>> {
    let encode_packets = |lines: &[String]| {
        let packets = lines
            .iter()
            .map(|line| format!("{:04x}{line}", line.len() + 4));
        (packets.collect::<String>() + "0000").into_bytes()
    };
    vec![
        encode_packets(&["command=ls-refs\n", "ref-prefix refs/heads/\n"].map(str::to_owned)),
        encode_packets(&[
            format!("shallow {:040}", 3),
            format!(
                "{:040} {:040} refs/heads/main\0 report-status side-band-64k",
                0, 1
            ),
            format!("{:040} {:040} refs/tags/v1", 2, 0),
        ]),
    ]
}
