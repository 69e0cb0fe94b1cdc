//! Parsing and validation of scenario files.

use gust_lab::scenario::Scenario;

const RAID: &str = include_str!("../../../../scenarios/raid.toml");

#[test]
fn every_scenario_in_the_repository_survives_serialization() {
    let directory = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let directories = [directory.join("resilience"), directory];
    for entry in directories.iter().flat_map(|path| path.read_dir().unwrap()) {
        let path = entry.unwrap().path();
        if path.is_file() {
            let scenario =
                Scenario::load(&path).unwrap_or_else(|error| panic!("{path:?}: {error}"));
            assert_eq!(
                Scenario::parse(&toml::to_string(&scenario).unwrap()).unwrap(),
                scenario
            );
        }
    }
}

#[test]
fn byte_order_mark_and_crlf_change_nothing() {
    let text = format!("\u{feff}{}", RAID.replace('\n', " \r\n"));
    assert_eq!(
        Scenario::parse(&text).unwrap(),
        Scenario::parse(RAID).unwrap()
    );
}

#[test]
fn error_names_the_invalid_field() {
    let cases = [
        (
            "duration_s = 70",
            "duration_s = 1e9",
            "`duration_s` is 1000000000",
        ),
        ("drain_s = 12", "drain = 12", "unknown field `drain`"),
        ("segments = 3", "segment = 3", "unknown field `segment`"),
        ("{ count = 8 }", "{ amount = 8 }", "unknown field `amount`"),
        ("when = \"saved\"\n", "", "unknown field `channel`"),
        (
            "kind = \"audit\"",
            "kind = \"inspect\"",
            "unknown variant `inspect`",
        ),
        ("\"P8\"", "\"P9\"", "unknown variant `P9`"),
        ("zipf_s = 0.9", "zipf_s = nan", "`channels.zipf_s` is NaN"),
        (
            "link_weights = [0.3, 0.7]",
            "link_weights = [1]",
            "`viewers.link_weights` has 1 entries",
        ),
        (
            "[0.25, 0.65, 0.1]",
            "[0, 0, 0]",
            "`channels.size_weights` has no positive weight",
        ),
        (
            "from_channel = 1",
            "from_channel = 81",
            "`events[1].from_channel` is 81",
        ),
        (
            "{ site = \"south\",",
            "{ site = \"east\",",
            "`events[3].target.site` names the unknown site",
        ),
        (
            "{ count = 8 }",
            "{ of = \"later\" }",
            "`events[0].target.of`",
        ),
        ("\"lure\"]", "\"delay\"]", "`events[0].delay_s` is required"),
    ];
    for (original, replacement, expected) in cases {
        let error = Scenario::parse(&RAID.replacen(original, replacement, 1))
            .expect_err(replacement)
            .to_string();
        assert!(error.contains(expected), "{error}");
    }
}
