//! When the browser certificate in use expires, and when it is due for renewal.

use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use rustls::pki_types::CertificateDer;

use crate::health::{BROWSER_CERTIFICATE_WARNING_DAYS, SECONDS_PER_DAY};

/// The certificate's validity, in Unix seconds. Clones share the value.
#[derive(Clone)]
pub(crate) struct CertificateExpiry(Arc<Mutex<Range<i64>>>);

impl Default for CertificateExpiry {
    /// A listener without TLS, or one whose first order is still running, needs no attention.
    fn default() -> Self {
        Self(Arc::new(Mutex::new(0..i64::MAX)))
    }
}

impl CertificateExpiry {
    pub fn record_chain(&self, chain: &[CertificateDer]) {
        self.set_validity(parse_validity(chain).unwrap_or_default());
    }

    /// Records that the listener has no certificate, and could not obtain one.
    pub fn record_absence(&self) {
        self.set_validity(0..0);
    }

    /// Returns whether the renewal is overdue at `unix_ms`.
    pub fn is_expiring(&self, unix_ms: u64) -> bool {
        let validity = self.get_validity();
        compute_delay(validity.end - compute_warning_seconds(&validity), unix_ms).is_zero()
    }

    /// Returns the time from `unix_ms` to the last third of the validity, when ACME renews.
    pub fn get_renewal_delay(&self, unix_ms: u64) -> Duration {
        let Range { start, end } = self.get_validity();
        compute_delay(end - (end - start) / 3, unix_ms)
    }

    fn get_validity(&self) -> Range<i64> {
        let validity = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        validity.clone()
    }

    fn set_validity(&self, validity: Range<i64>) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = validity;
    }
}

/// Returns how long before the end of `validity` a certificate should have been renewed.
pub(crate) fn compute_warning_seconds(validity: &Range<i64>) -> i64 {
    let max_seconds = (BROWSER_CERTIFICATE_WARNING_DAYS * SECONDS_PER_DAY) as i64;
    max_seconds.min((validity.end - validity.start) / 6)
}

fn compute_delay(unix_seconds: i64, unix_ms: u64) -> Duration {
    Duration::from_secs(unix_seconds.max(0) as u64).saturating_sub(Duration::from_millis(unix_ms))
}

/// Returns the validity of the first certificate of `chain`, in Unix seconds.
pub(crate) fn parse_validity(chain: &[CertificateDer]) -> Option<Range<i64>> {
    let (_, certificate) = x509_parser::parse_x509_certificate(chain.first()?).ok()?;
    let validity = certificate.validity();
    Some(validity.not_before.timestamp()..validity.not_after.timestamp())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_lived_certificate_is_expiring_only_after_its_renewal_was_due() {
        let is_expiring = |validity_hours: i64, age_hours: u64| {
            let expiry = CertificateExpiry::default();
            expiry.set_validity(0..validity_hours * 3600);
            expiry.is_expiring(age_hours * 3_600_000)
        };
        assert!(!is_expiring(160, 120) && is_expiring(160, 140));
        assert!(!is_expiring(90 * 24, 82 * 24) && is_expiring(90 * 24, 84 * 24));
    }
}
