//! Release numbers, which handshakes announce and which `weir cluster finalize` records (I18).

use std::fmt;
use std::str::FromStr;

use weir_format::FormatError;
use weir_format::codec::Reader;

/// The major, minor and patch number of a release of weir.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Release(pub [u8; 3]);

impl Release {
    /// The release of this program.
    pub const CURRENT: Self = Self([
        parse_number(env!("CARGO_PKG_VERSION_MAJOR")),
        parse_number(env!("CARGO_PKG_VERSION_MINOR")),
        parse_number(env!("CARGO_PKG_VERSION_PATCH")),
    ]);
    /// The last release that added formats. Hubs use those once the cluster is finalized at it.
    pub const FORMAT: Self = Self([0, 7, 0]);
    /// The earliest release whose programs work beside this one's. A cluster with earlier data may lack its
    /// finalization too.
    pub const PREVIOUS: Self = Self([0, 6, 0]);
    /// The release of a node that announces none, and of a cluster without a finalization record.
    pub const UNANNOUNCED: Self = Self([0, 5, 0]);

    pub(crate) fn write_to(self, output: &mut Vec<u8>) {
        output.extend(self.0);
    }

    pub(crate) fn read_from(reader: &mut Reader<'_>) -> Result<Self, FormatError> {
        reader.read_array("release").map(Self)
    }
}

const fn parse_number(text: &str) -> u8 {
    match u8::from_str_radix(text, 10) {
        Ok(number) => number,
        Err(_) => panic!("a number of the package version exceeds 255"),
    }
}

impl Default for Release {
    fn default() -> Self {
        Self::UNANNOUNCED
    }
}

impl fmt::Display for Release {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [major, minor, patch] = self.0;
        formatter.pad(&format!("{major}.{minor}.{patch}"))
    }
}

impl FromStr for Release {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let numbers: Option<Vec<u8>> = text.split('.').map(|part| part.parse().ok()).collect();
        numbers
            .and_then(|numbers| numbers.try_into().ok())
            .map(Self)
            .ok_or_else(|| format!("the release {text:?} is not MAJOR.MINOR.PATCH"))
    }
}

impl serde::Serialize for Release {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> serde::Deserialize<'de> for Release {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        text.parse().map_err(serde::de::Error::custom)
    }
}
