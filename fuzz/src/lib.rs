//! The input format, seeds and message generation that the fuzz targets share.

use std::path::Path;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;

/// Bounds the time of one input.
const MAX_STEP_COUNT: usize = 24;

/// Decodes consecutive steps in postcard, skipping each byte at which none starts.
pub fn decode_steps<T: DeserializeOwned>(mut input: &[u8]) -> Vec<T> {
    let mut steps = Vec::new();
    while !input.is_empty() && steps.len() < MAX_STEP_COUNT {
        match postcard::take_from_bytes(input) {
            Ok((step, rest)) => {
                steps.push(step);
                input = rest;
            }
            Err(_) => input = &input[1..],
        }
    }
    steps
}

pub fn encode_steps(steps: &[impl Serialize]) -> Vec<u8> {
    steps.iter().flat_map(|step| postcard::to_stdvec(step).expect("steps serialize")).collect()
}

/// Writes one file per seed to `FUZZ_SEED_DIRECTORY`, if that is set. Generated seeds stay valid
/// when a format changes.
pub fn write_seeds(seeds: impl IntoIterator<Item = Vec<u8>>) {
    let Some(directory) = std::env::var_os("FUZZ_SEED_DIRECTORY") else { return };
    for (index, seed) in seeds.into_iter().enumerate() {
        let path = Path::new(&directory).join(format!("seed-{index}"));
        std::fs::write(&path, seed)
            .unwrap_or_else(|error| panic!("cannot write path={path:?}: {error}"));
    }
}

/// Random bytes rarely decode, so two of the three forms start from a well-typed message.
#[derive(Serialize, Deserialize)]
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

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Number {
    Small(u8),
    Offset(i16),
    /// `u64::MAX`, shifted right by this many bits.
    Maximum(u8),
    /// `i64::MIN`, shifted right by this many bits.
    Minimum(u8),
}

impl MessageInput {
    /// Returns each template in its wire form and by its index.
    pub fn list_valid_inputs<T>(templates: &[T], encode: impl Fn(&T) -> Vec<u8>) -> Vec<Self> {
        let build_inputs = |(template, index)| {
            [
                Self::Wire(encode(template)),
                Self::Template { index, replacements: vec![(0, Number::Offset(0)); 2] },
            ]
        };
        templates.iter().zip(0..).flat_map(build_inputs).collect()
    }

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
