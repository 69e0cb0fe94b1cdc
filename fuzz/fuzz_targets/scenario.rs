//! Scenario files of `gust-lab`.
#![no_main]

use std::fs;

use gust_lab::scenario::Scenario;

gust_fuzz::define_target!(read_seeds(), check_input);

fn check_input(input: &[u8]) -> bool {
    str::from_utf8(input).is_ok_and(|text| Scenario::parse(text).is_ok())
}

fn read_seeds() -> Vec<Vec<u8>> {
    fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../scenarios"))
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .filter(|path| {
            path.extension()
                .is_some_and(|extension| extension == "toml")
        })
        .map(|path| fs::read(path).unwrap())
        .collect()
}
