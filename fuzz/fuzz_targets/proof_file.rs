//! Proof files. No proof verifies except the one that was signed.
#![no_main]

use gust_fuzz::FIXTURE;
use gust_log::ConflictProof;

gust_fuzz::define_target!([FIXTURE.proof.to_file_bytes()], check_input);

fn check_input(input: &[u8]) -> bool {
    let Ok(proof) = ConflictProof::from_file_bytes(input) else {
        return false;
    };
    let is_valid = proof.verify(FIXTURE.channel).is_ok();
    let headers = [&proof.first, &proof.second];
    assert!(
        !is_valid
            || headers.contains(&&FIXTURE.proof.first) && headers.contains(&&FIXTURE.proof.second)
    );
    is_valid
}
