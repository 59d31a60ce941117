//! Keywords as users type them in files.

use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer};
use serde_json::Value;

/// The fields of an internally tagged enum whose values are keywords.
const KEYWORD_FIELDS: [&str; 6] = ["op", "type", "kind", "role", "quality", "bus"];

/// Deserializes an enum or a list of them, ignoring the letter case and padding of keywords.
pub fn deserialize_keyword<'de, D: Deserializer<'de>, T: DeserializeOwned>(
    deserializer: D,
) -> Result<T, D::Error> {
    T::deserialize(normalize_keywords(Value::deserialize(deserializer)?)).map_err(D::Error::custom)
}

fn normalize_keywords(value: Value) -> Value {
    let normalize_field = |(name, value): (String, Value)| {
        let name = name.trim().to_lowercase();
        let is_keyword = KEYWORD_FIELDS.contains(&name.as_str());
        (name, if is_keyword { normalize_keywords(value) } else { value })
    };
    match value {
        Value::String(keyword) => keyword.trim().to_lowercase().into(),
        Value::Array(values) => values.into_iter().map(normalize_keywords).collect(),
        Value::Object(fields) => fields.into_iter().map(normalize_field).collect(),
        value => value,
    }
}
