//! The heads of other branches that landings into `main` include. Each has an entry in the ledger of check results,
//! which commits before its landing. So every later leader closes the head, and with the same manifest.

use weir_format::codec::Reader;
use weir_format::{FormatError, Id, LandingNumber};

/// The most inclusions in one page. They take under 100 KiB, which fits beside its requests.
pub(super) const MAX_PAGE_INCLUSION_COUNT: usize = 1024;

/// A landing that includes `head`, if it commits.
#[derive(Clone, Copy)]
pub(crate) struct Inclusion {
    pub(crate) head: Id,
    pub(crate) landing_id: Id,
    /// The landing's number. A fast-forward has no manifest that could hold it.
    pub(crate) number: LandingNumber,
}

impl Inclusion {
    pub(super) fn compute_key(head: Id) -> Vec<u8> {
        [&b"H"[..], &head.0].concat()
    }

    pub(super) fn encode_entry(&self) -> (Vec<u8>, Vec<u8>) {
        let mut value = self.landing_id.0.to_vec();
        self.number.write_to(&mut value);
        (Self::compute_key(self.head), value)
    }

    pub(super) fn decode(head: Id, value: &[u8]) -> Result<Self, FormatError> {
        let reader = &mut Reader::new(value);
        Ok(Self {
            head,
            landing_id: reader.read_id("landing id")?,
            number: LandingNumber::read_from(reader)?,
        })
    }
}
