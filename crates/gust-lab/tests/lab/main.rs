//! Tests of the lab, with a module per topic.

mod churn;
mod colluding_homes;
mod compare;
mod default_parts;
mod explore;
mod first_contact;
mod known_issues;
mod long_parts;
mod lossless_recovery;
mod recovery;
mod renditions;
mod rewinds;
mod scenario_file;
mod simulator;
mod sweeps;
mod test_doubles;
mod viewer_paths;
mod viewer_weight;
mod workload;
