//! `gust-lab explore`, through the command line.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

const PROGRAM: &str = env!("CARGO_BIN_EXE_gust-lab");

#[test]
fn sweep_pairs_each_seed_with_the_baseline_and_keeps_its_reports() {
    let directory = tempfile::tempdir().unwrap();
    let get_path = |name: &str| directory.path().join(name);
    fs::write(
        get_path("smoke.toml"),
        include_str!("../../../../scenarios/smoke.toml"),
    )
    .unwrap();
    // The baseline is this build on a network with longer round trips.
    let script = format!(
        "#!/bin/sh\necho run >>\"$0.log\"\nsed -i 's/jitter_ms = .*/jitter_ms = 200/' scenario.toml\nexec '{PROGRAM}' \"$@\"\n"
    );
    fs::write(get_path("baseline"), script).unwrap();
    fs::set_permissions(get_path("baseline"), fs::Permissions::from_mode(0o755)).unwrap();
    for _ in 0..2 {
        let output = Command::new(PROGRAM)
            .args(
                "explore --scenario smoke.toml --count 2 --baseline baseline --output output"
                    .split(' '),
            )
            .current_dir(&directory)
            .output()
            .unwrap();
        let table = String::from_utf8_lossy(&output.stdout);
        let row = table.lines().find(|line| line.starts_with("latency p99"));
        assert!(
            row.is_some_and(|row| row.ends_with("2 better, 0 worse")),
            "{output:?}"
        );
    }
    let count_lines = |name| fs::read_to_string(get_path(name)).unwrap().lines().count();
    assert_eq!(
        [
            count_lines("baseline.log"),
            count_lines("output/figures.jsonl")
        ],
        [2, 2]
    );
}
