//! `gust-lab compare`. Needs `nginx`, and `gust` as `cargo test --workspace` builds it.

use std::process::Command;

use serde_json::Value;

#[test]
fn comparison_reports_a_cost_for_each_system_and_leaves_no_data() {
    let directory = tempfile::tempdir().unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_gust-lab"))
        .args(
            "compare --cases gust,write-loop,nginx,gust-browser --viewers 10 --runs 1 --seconds 2 --output"
                .split(' '),
        )
        .arg(directory.path())
        .output()
        .unwrap();
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    assert_eq!(directory.path().read_dir().unwrap().count(), 1);

    let report: Value =
        serde_json::from_slice(&std::fs::read(directory.path().join("compare.json")).unwrap())
            .unwrap();
    for (index, system) in ["gust", "write-loop", "nginx", "gust-browser"]
        .into_iter()
        .enumerate()
    {
        let result = &report["results"][index];
        assert_eq!(result["system"], system);
        assert!(
            result["cpu_seconds_per_gb"][0].as_f64() > Some(0.0),
            "{result}"
        );
    }
}
