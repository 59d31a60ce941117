//! Bitrates and durations as users type them.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

const SI_PREFIXES: [(&str, u64); 4] =
    [("G", 1_000_000_000), ("M", 1_000_000), ("k", 1_000), ("", 1)];

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid bitrate {value:?}: {cause}")]
pub struct BitrateError {
    value: String,
    cause: &'static str,
}

/// Parses `25Mbps`, `25 Mbit/s`, `1.5M`, `64 kbps` or `64000` as bits per second.
pub fn parse_bitrate(text: &str) -> Result<u64, BitrateError> {
    let reject = |cause| BitrateError { value: text.to_owned(), cause };
    let trimmed = text.trim();
    let (number, unit) =
        trimmed.split_at(trimmed.find(char::is_alphabetic).unwrap_or(trimmed.len()));
    if number.contains(',') {
        return Err(reject("a comma is ambiguous; write 1.5 Mbps or 1500 kbps"));
    }
    let number: f64 = (number.trim_end().replace('_', "").parse())
        .map_err(|_| reject("expected a number and a unit, such as 25 Mbps"))?;
    let bitrate_bps = (number * parse_bitrate_unit(unit).map_err(reject)? as f64).round();
    if !(1.0..=1e12).contains(&bitrate_bps) {
        return Err(reject("must be between 1 bps and 1000 Gbps"));
    }
    Ok(bitrate_bps as u64)
}

/// Returns the bits per second of `unit`.
fn parse_bitrate_unit(unit: &str) -> Result<u64, &'static str> {
    if ["B", "Bps", "B/s", "B/S"].iter().any(|byte_unit| unit.ends_with(byte_unit)) {
        return Err("a capital B means bytes; give bits, such as 25 Mbps");
    }
    let unit = unit.to_ascii_lowercase();
    let prefix = ["bps", "bit/s", "bits/s", "b/s", "bit", "bits"]
        .iter()
        .find_map(|suffix| unit.strip_suffix(suffix))
        .unwrap_or(&unit);
    SI_PREFIXES
        .iter()
        .find_map(|(symbol, factor)| symbol.eq_ignore_ascii_case(prefix).then_some(*factor))
        .ok_or("the unit must be bps, kbps, Mbps or Gbps")
}

/// Bits per second. Serializes as an integer; deserializes from one or by [`parse_bitrate`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(transparent)]
pub struct Bitrate(pub u64);

impl FromStr for Bitrate {
    type Err = BitrateError;

    fn from_str(text: &str) -> Result<Self, BitrateError> {
        parse_bitrate(text).map(Self)
    }
}

impl fmt::Display for Bitrate {
    /// Writes the exact value, unless the format string gives a precision.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (symbol, factor) =
            SI_PREFIXES.into_iter().find(|(_, factor)| self.0 >= *factor).unwrap_or(("", 1));
        (self.0 as f64 / factor as f64).fmt(formatter)?;
        write!(formatter, " {symbol}bps")
    }
}

impl<'de> Deserialize<'de> for Bitrate {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct BitrateVisitor;

        impl de::Visitor<'_> for BitrateVisitor {
            type Value = Bitrate;

            fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str("a bitrate such as \"1.5 Mbps\", or whole bits per second")
            }

            fn visit_u64<E: de::Error>(self, value: u64) -> Result<Bitrate, E> {
                Ok(Bitrate(value))
            }

            fn visit_i64<E: de::Error>(self, value: i64) -> Result<Bitrate, E> {
                u64::try_from(value)
                    .map(Bitrate)
                    .map_err(|_| E::invalid_value(de::Unexpected::Signed(value), &self))
            }

            fn visit_str<E: de::Error>(self, text: &str) -> Result<Bitrate, E> {
                text.parse().map_err(E::custom)
            }
        }

        deserializer.deserialize_any(BitrateVisitor)
    }
}

/// A duration written with its unit, such as `400ms`, `1.5 s` or `2h 30m`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct HumanDuration(pub Duration);

#[derive(Debug, thiserror::Error)]
#[error("invalid duration {value:?}: {cause}")]
pub struct DurationError {
    value: String,
    cause: humantime::DurationError,
}

impl FromStr for HumanDuration {
    type Err = DurationError;

    /// Ignores letter case, so `5M` is five minutes.
    fn from_str(text: &str) -> Result<Self, DurationError> {
        humantime::parse_duration(&text.trim().to_ascii_lowercase())
            .map(Self)
            .map_err(|cause| DurationError { value: text.to_owned(), cause })
    }
}

impl fmt::Display for HumanDuration {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        humantime::format_duration(self.0).fmt(formatter)
    }
}

impl Serialize for HumanDuration {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for HumanDuration {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match serde_json::Value::deserialize(deserializer)? {
            serde_json::Value::String(text) => text.parse().map_err(de::Error::custom),
            value => Err(de::Error::custom(format!(
                "duration={value} must be a string with a unit, such as \"5s\" or \"400ms\""
            ))),
        }
    }
}

#[cfg(test)]
mod tests;
