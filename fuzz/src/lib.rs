//! Message generation that the fuzz targets share.

use arbitrary::Arbitrary;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

/// Random bytes rarely decode, so two of the three forms start from a well-typed message.
#[derive(Arbitrary, Debug)]
pub enum MessageInput {
    Wire(Vec<u8>),
    /// The message in postcard, in which most byte strings are valid.
    Compact(Vec<u8>),
    /// A valid message in which the numbers at some indices are replaced.
    Template {
        index: u8,
        replacements: Vec<(u8, Number)>,
    },
}

#[derive(Arbitrary, Clone, Copy, Debug)]
pub enum Number {
    Small(u8),
    Offset(i16),
    /// `u64::MAX`, shifted right by this many bits.
    Maximum(u8),
    /// `i64::MIN`, shifted right by this many bits.
    Minimum(u8),
}

impl MessageInput {
    /// Returns `None` if the input describes no value of `T`.
    pub fn encode_message<T: Serialize + DeserializeOwned>(
        &self,
        templates: &[T],
        encode: impl Fn(&T) -> Vec<u8>,
    ) -> Option<Vec<u8>> {
        let message = match self {
            Self::Wire(bytes) => return Some(bytes.clone()),
            Self::Compact(bytes) => postcard::from_bytes(bytes).ok()?,
            Self::Template { index, replacements } => {
                let template = &templates[usize::from(*index) % templates.len()];
                let mut value = serde_json::to_value(template).expect("messages convert to JSON");
                replace_numbers(&mut value, replacements)?;
                serde_json::from_value(value).ok()?
            }
        };
        Some(encode(&message))
    }
}

fn replace_numbers(value: &mut Value, replacements: &[(u8, Number)]) -> Option<()> {
    let mut numbers = list_numbers(value);
    for &(index, replacement) in replacements {
        let index = usize::from(index).checked_rem(numbers.len())?;
        *numbers[index] = match replacement {
            Number::Small(number) if numbers[index].is_boolean() => (number % 2 == 1).into(),
            Number::Small(number) => number.into(),
            Number::Offset(offset) => numbers[index].as_i64()?.wrapping_add(offset.into()).into(),
            Number::Maximum(shift) => (u64::MAX >> (shift % 64)).into(),
            Number::Minimum(shift) => (i64::MIN >> (shift % 64)).into(),
        };
    }
    Some(())
}

/// Booleans count as numbers.
fn list_numbers(value: &mut Value) -> Vec<&mut Value> {
    match value {
        Value::Number(_) | Value::Bool(_) => vec![value],
        Value::Array(items) => items.iter_mut().flat_map(list_numbers).collect(),
        Value::Object(fields) => fields.values_mut().flat_map(list_numbers).collect(),
        Value::Null | Value::String(_) => Vec::new(),
    }
}
