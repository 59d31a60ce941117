//! Checks of single values that users supply.

use std::fmt::Debug;
use std::ops::RangeInclusive;

use crate::layout::Region;
use crate::limits::MAX_NAME_BYTES;

/// An error quotes at most this much of a value.
const MAX_QUOTED_CHARACTERS: usize = 200;
/// Fractions such as 2/3 and 1/3, rounded to three decimals, may add up to more than 1.
const REGION_TOLERANCE: f64 = 0.002;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, serde::Serialize, serde::Deserialize)]
#[error("{parameter}={value} {reason}")]
pub struct InvalidValue {
    pub parameter: String,
    pub value: String,
    /// A predicate such as `must not be empty`.
    pub reason: String,
}

impl InvalidValue {
    pub fn new(parameter: &str, value: impl Debug, reason: impl Into<String>) -> Self {
        let mut value = format!("{value:?}");
        if let Some((offset, _)) = value.char_indices().nth(MAX_QUOTED_CHARACTERS) {
            value.replace_range(offset.., "...");
        }
        Self { parameter: parameter.to_owned(), value, reason: reason.into() }
    }

    /// Prefixes the parameter with the path of the value that contains it.
    pub fn nest_in(self, path: impl std::fmt::Display) -> Self {
        Self { parameter: format!("{path}.{}", self.parameter), ..self }
    }
}

/// A body, query or operation in which every field is an error.
#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NoFields {}

/// Checks a name, which may be in any script and must be usable as one segment of a URL path.
pub fn validate_name(parameter: &str, name: &str) -> Result<(), InvalidValue> {
    let reason = if name.is_empty() {
        "must not be empty".to_owned()
    } else if name.len() > MAX_NAME_BYTES {
        format!("has {} UTF-8 bytes, expected at most {MAX_NAME_BYTES}", name.len())
    } else if name.chars().any(|character| character == '/' || character.is_control()) {
        "must not contain '/' or control characters".to_owned()
    } else if name.trim() != name {
        "must not start or end with whitespace".to_owned()
    } else if matches!(name, "." | "..") {
        "is reserved in URL paths".to_owned()
    } else {
        return Ok(());
    };
    Err(InvalidValue::new(parameter, name, reason))
}

/// Checks that `value` is in `range`, which NaN never is.
pub fn validate_range<T: Debug + PartialOrd>(
    parameter: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), InvalidValue> {
    if range.contains(&value) {
        return Ok(());
    }
    let reason = format!("must be between {:?} and {:?}", range.start(), range.end());
    Err(InvalidValue::new(parameter, value, reason))
}

/// Checks that `region` is a non-empty part of the picture.
pub fn validate_region(region: &Region) -> Result<(), InvalidValue> {
    let axes = [("x", region.x, "width", region.width), ("y", region.y, "height", region.height)];
    for (offset_name, offset, size_name, size) in axes {
        validate_range(offset_name, offset, 0.0..=1.0)?;
        if !(size > 0.0 && offset + size <= 1.0 + REGION_TOLERANCE) {
            let reason = format!("must be positive and at most 1 minus {offset_name}={offset}");
            return Err(InvalidValue::new(size_name, size, reason));
        }
    }
    Ok(())
}

pub(crate) fn validate_color(parameter: &str, color: &str) -> Result<(), InvalidValue> {
    match color.strip_prefix('#').map(hex::decode) {
        Some(Ok(components)) if components.len() == 3 => Ok(()),
        _ => Err(InvalidValue::new(parameter, color, "must have the form #rrggbb")),
    }
}
