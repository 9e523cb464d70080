//! Logs of a long history of overlapping tasks: what they list, and how much they read.

use rand::Rng;
use weir_format::{Entry, Id, LandingTerm};
use weir_history::{History, Log, LogFilter, RecordSink};

use crate::counting::CountingRepository;
use crate::support::{Fixture, make_random};

const FILE_COUNT: usize = 100;

/// Returns the tips of `main`, oldest first. Each lands a task that forked up to 200 landings earlier. Most tasks edit
/// one of the files in `busy`, which has two contents, and a few add or remove one in `rare`.
pub fn generate_landings(fixture: &Fixture, landing_count: usize, seed: u64) -> Vec<Id> {
    let random = &mut make_random(seed);
    let contents = [fixture.write_text("0"), fixture.write_text("1")];
    let mut tips = vec![fixture.commit(&[], &[("constant", contents[0])])];
    for _ in 0..landing_count {
        let (path, file) = if random.random_bool(0.01) {
            let file = contents[0].filter(|_| random.random());
            (format!("rare/{}", random.random_range(0..4)), file)
        } else {
            let path = format!("busy/{}", random.random_range(0..FILE_COUNT));
            (path, contents[random.random_range(0..2)])
        };
        let tip = tips[tips.len() - 1];
        let base = tips[random.random_range(tips.len().saturating_sub(200)..tips.len())];
        let source = fixture.commit_on_branch("task", &[base], &[(&path, file)]);
        let mut header = fixture.make_header("main", &[tip, source]);
        header.mark_landing(LandingTerm { epoch: 1, term: 1 });
        let entry = Entry {
            path: path.as_bytes(),
            file,
        };
        let tree = fixture.history.load_tree(tip).unwrap();
        let changes = tree.diff(&tree.apply_changes([entry]).unwrap());
        let landing = tree.build_child_manifest(header, &changes).unwrap();
        fixture.repository.write_manifest(&landing).unwrap();
        tips.push(landing.id());
    }
    tips
}

fn start_log(history: &History, heads: &[Id], path: Option<&str>, first_parent: bool) -> Log {
    let filter = LogFilter {
        first_parent,
        ..LogFilter::default()
    };
    history
        .iterate_filtered_log(heads, Vec::from_iter(path.map(Vec::from)), filter)
        .unwrap()
}

fn list_ids(log: &mut Log, limit: usize) -> Vec<Id> {
    log.take(limit)
        .map(|manifest| manifest.unwrap().id())
        .collect()
}

/// Returns the sorted ids in the log of `path`, from a comparison of every commit on the way with its parents.
fn list_changes_naively(history: &History, tip: Id, path: &str, first_parent: bool) -> Vec<Id> {
    let list_files = |id: Option<Id>| {
        let tree = history.load_tree(id).unwrap();
        let files = tree
            .iterate_directory(path.as_bytes())
            .map(|(path, file)| (path.to_vec(), file));
        (tree.find_file(path.as_bytes()), Vec::from_iter(files))
    };
    let (mut stack, mut visited, mut ids) =
        (vec![tip], std::collections::HashSet::new(), Vec::new());
    while let Some(id) = stack.pop() {
        if !visited.insert(id) {
            continue;
        }
        let mut parents = history.read_manifest(id).unwrap().header().parents.clone();
        parents.truncate(if first_parent { 1 } else { 2 });
        let files = list_files(Some(id));
        if let Some(&parent) = parents
            .iter()
            .find(|&&parent| list_files(Some(parent)) == files)
        {
            stack.push(parent);
        } else if !parents.is_empty() || files != list_files(None) {
            ids.push(id);
            stack.extend(parents);
        }
    }
    ids.sort();
    ids
}

#[test]
fn skipping_history_loses_no_change_of_a_path() {
    for seed in 0..3 {
        let fixture = Fixture::new();
        let tip = generate_landings(&fixture, 1500, seed).pop().unwrap();
        for path in [
            "constant",
            "absent",
            "constant/child",
            "rare",
            "rare/0",
            "rare/1",
            "busy/7",
        ] {
            for first_parent in [false, true] {
                let mut log = start_log(&fixture.history, &[tip], Some(path), first_parent);
                let mut actual = list_ids(&mut log, usize::MAX);
                actual.sort();
                let expected = list_changes_naively(&fixture.history, tip, path, first_parent);
                assert_eq!(
                    actual, expected,
                    "seed {seed}, {path}, first_parent {first_parent}"
                );
            }
        }
    }
}

#[test]
fn the_log_of_an_unchanged_path_jumps_from_one_full_manifest_to_the_next() {
    let fixture = Fixture::new();
    let tips = generate_landings(&fixture, 4000, 0);
    let is_full = |id: &&Id| {
        fixture
            .history
            .read_manifest(**id)
            .unwrap()
            .header()
            .baseline
            .is_none()
    };
    let full_count = tips.iter().filter(is_full).count();
    assert!(full_count > 5);
    let (repository, history) = CountingRepository::create_with_history(fixture.repository.clone());
    let count_reads = |path, first_parent| {
        start_log(&history, &tips[4000..], Some(path), first_parent).count();
        repository.take_read_count()
    };
    let first_count = count_reads("absent", false);
    // The two newest chains have no summary.
    let limit = 2 * weir_format::limits::MAX_BASELINE_CHAIN_LENGTH + full_count;
    assert!(first_count > 3 * limit, "{first_count}");
    for first_parent in [false, true] {
        let read_count = count_reads("constant", first_parent);
        assert!(
            read_count <= limit,
            "{read_count} reads for {full_count} full manifests"
        );
    }
}

#[test]
fn a_restarted_log_repeats_a_bounded_part_of_its_walk() {
    let fixture = Fixture::new();
    let tip = generate_landings(&fixture, 4000, 1).pop().unwrap();
    let (repository, history) = CountingRepository::create_with_history(fixture.repository.clone());
    for path in [None, Some("busy")] {
        let expected = list_ids(&mut start_log(&history, &[tip], path, false), usize::MAX);
        let walk_read_count = repository.take_read_count();
        let mut log = start_log(&history, &[tip], path, false);
        let mut actual = list_ids(&mut log, 100);
        while let Some(next_id) = log.get_next_id() {
            let heads = log.find_restart_heads();
            assert!(heads.len() <= 64);
            repository.take_read_count();
            log = start_log(&history, &heads, path, false);
            log.advance_to(next_id).unwrap();
            assert!(repository.take_read_count() < walk_read_count / 10);
            actual.extend(list_ids(&mut log, 100));
        }
        assert_eq!(actual, expected);
    }
}

#[test]
fn path_log_follows_the_first_parent_that_has_the_path_whichever_is_the_baseline() {
    for seed in 0..20 {
        let fixture = Fixture::new();
        let random = &mut make_random(seed);
        let contents = [fixture.write_text("0"), fixture.write_text("1")];
        let mut ids = vec![fixture.commit(&[], &[("constant", contents[0])])];
        for _ in 0..300 {
            let path = format!("file-{}", random.random_range(0..8));
            let file = contents[random.random_range(0..2)];
            let [first, second] =
                [(); 2].map(|()| ids[random.random_range(ids.len().saturating_sub(6)..ids.len())]);
            if first == second || random.random_bool(0.7) {
                ids.push(fixture.commit(&[first], &[(&path, file)]));
                continue;
            }
            let mut header = fixture.make_header("main", &[first, second]);
            header.mark_landing(LandingTerm { epoch: 1, term: 1 });
            let base = if random.random() { first } else { second };
            let entry = Entry {
                path: path.as_bytes(),
                file,
            };
            let history = &fixture.history;
            let merge = history.build_manifest(header, Some(base), [entry]).unwrap();
            fixture.repository.write_manifest(&merge).unwrap();
            ids.push(merge.id());
        }
        let tip = ids[ids.len() - 1];
        for path in (0..8).map(|index| format!("file-{index}")) {
            let mut log = start_log(&fixture.history, &[tip], Some(&path), false);
            let mut actual = list_ids(&mut log, usize::MAX);
            actual.sort();
            let expected = list_changes_naively(&fixture.history, tip, &path, false);
            assert_eq!(actual, expected, "seed {seed}, {path}");
        }
    }
}
