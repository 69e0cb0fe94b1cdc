//! Output files, which never replace a private key.

use std::fs::{self, File};
use std::io;
use std::path::Path;

/// Key files take under 1 KB, so larger files are not read.
const MAX_KEY_FILE_LENGTH: u64 = 16 * 1024;

/// Creates or truncates the file at `path`.
pub fn create_output_file(path: &Path) -> io::Result<File> {
    check_not_key_file(path)?;
    File::create(path)
}

/// Fails if `path` is a key file, which could not be recreated.
pub fn check_not_key_file(path: &Path) -> io::Result<()> {
    let has_secret_key = |text: String| {
        text.parse::<toml::Table>()
            .is_ok_and(|table| table.contains_key("secret_key"))
    };
    if fs::metadata(path)
        .is_ok_and(|metadata| metadata.is_file() && metadata.len() <= MAX_KEY_FILE_LENGTH)
        && fs::read_to_string(path).is_ok_and(has_secret_key)
    {
        return Err(io::Error::new(
            io::ErrorKind::AlreadyExists,
            "it holds a private key; choose another path",
        ));
    }
    Ok(())
}
