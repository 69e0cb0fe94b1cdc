//! Creates a relay's key and its commented configuration file.

use std::path::Path;

use gust_log::RelayId;

use super::{RelayConfig, RelayError};
use gust_net::files::{Overwrite, RelayKeyFile, TomlFile, generate_secret_key, write_atomically};

/// Lists every key as `#key = example`, under its documentation.
const TEMPLATE: &str = include_str!("template.toml");

/// Writes `config` to `config_path`, which must not exist, and creates the key that it names unless
/// that exists. Returns the relay's ID, which the authority certifies.
pub fn initialize_relay(config_path: &Path, config: &RelayConfig) -> Result<RelayId, RelayError> {
    config.validate()?;
    let create_error = RelayError::wrap_io(format!("cannot create {}", config_path.display()));
    render_config(config)
        .map_err(std::io::Error::other)
        .and_then(|text| write_atomically(config_path, text.as_bytes(), 0o644, Overwrite::Refuse))
        .map_err(create_error)?;

    let key_path = config.clone().resolve_paths(config_path).key;
    if !key_path.exists() {
        let secret_key =
            generate_secret_key().map_err(RelayError::wrap_io("cannot generate a key"))?;
        RelayKeyFile { secret_key }.create_file(&key_path)?;
    }
    Ok(RelayKeyFile::read_file(&key_path)?
        .secret_key
        .public_key()
        .into())
}

/// Returns the template with each key that `config` sets in place of its example.
fn render_config(config: &RelayConfig) -> Result<String, toml::ser::Error> {
    let root = toml::Value::try_from(config)?;
    let mut table = &root;
    let mut text = String::new();
    for line in TEMPLATE.lines() {
        if let Some(name) = line
            .strip_prefix('[')
            .and_then(|rest| rest.strip_suffix(']'))
        {
            table = &root[name];
        }
        let example = line
            .strip_prefix('#')
            .and_then(|rest| rest.split_once(" = "));
        text += &match example.and_then(|(key, _)| Some((key, table.get(key)?))) {
            Some((key, value)) => format!("{key} = {value}\n"),
            None => format!("{line}\n"),
        };
    }
    Ok(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rendered_config_parses_to_the_same_values() {
        let uncomment_example = |line: &'static str| {
            line.strip_prefix('#')
                .filter(|rest| !rest.starts_with(' '))
                .unwrap_or(line)
        };
        let examples: Vec<_> = TEMPLATE.lines().map(uncomment_example).collect();
        let complete = RelayConfig::parse_text(&examples.join("\r\n")).unwrap();
        assert!(
            !format!("{complete:?}").contains("None"),
            "the template omits a key"
        );
        for config in [RelayConfig::default(), complete] {
            assert_eq!(
                RelayConfig::parse_text(&render_config(&config).unwrap()).unwrap(),
                config
            );
        }
    }
}
