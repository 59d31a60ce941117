//! Keywords as users type them in files.

use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer};
use serde_json::Value;

/// Deserializes an enum, ignoring the letter case and surrounding whitespace of a unit variant.
pub fn deserialize_keyword<'de, D: Deserializer<'de>, T: DeserializeOwned>(
    deserializer: D,
) -> Result<T, D::Error> {
    let value = match Value::deserialize(deserializer)? {
        Value::String(keyword) => keyword.trim().to_lowercase().into(),
        value => value,
    };
    T::deserialize(value).map_err(D::Error::custom)
}
