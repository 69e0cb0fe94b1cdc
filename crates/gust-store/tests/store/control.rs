//! A control store that cannot be opened.

use gust_log::fixtures::derive_key;
use gust_log::{ControlRecord, Revocation, Signed};
use gust_store::{CONTROL_FILE_NAME, ControlStore, ControlStoreError};
use tempfile::TempDir;

#[test]
fn inaccessible_database_prevents_no_start_and_is_opened_by_a_later_write() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join(CONTROL_FILE_NAME);
    std::os::unix::fs::symlink(&path, &path).unwrap();
    let mut store = ControlStore::open(directory.path()).unwrap();
    assert_eq!(store.load_records().unwrap(), []);
    assert!(matches!(
        ControlStore::open(directory.path()),
        Err(ControlStoreError::Locked)
    ));

    let key = derive_key("channel", 0);
    let revocation = Revocation {
        channel: key.public_key().into(),
        floor: 1,
    };
    let records = [ControlRecord::Revocation(Signed::sign(revocation, &key))];
    assert!(store.write_records(&records).is_err());
    std::fs::remove_file(&path).unwrap();
    store.write_records(&records).unwrap();
    assert_eq!(store.load_records().unwrap(), records);
}

#[test]
fn database_with_a_damaged_version_is_replaced() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join(CONTROL_FILE_NAME);
    drop(ControlStore::open(directory.path()).unwrap());
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[64] ^= 1;
    std::fs::write(&path, bytes).unwrap();
    ControlStore::open(directory.path())
        .unwrap()
        .write_records(&[])
        .unwrap();
    assert!(path.with_extension("corrupt").exists());
}
