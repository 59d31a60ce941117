//! Rewords the errors of deserializers, which name Rust types and often omit the parameter.

mod tree_size;

use std::collections::BTreeMap;
use std::fmt::Display;

use serde::de::{DeserializeOwned, Unexpected};
use serde_json::Value;
use serde_json::error::Category;
use serde_json::value::RawValue;
use serde_path_to_error::{Path, Segment};

use self::tree_size::TreeBytes;
use crate::validation::InvalidValue;

/// Bounds the cost of searching a deeply nested document.
const MAX_PARAMETER_BYTES: usize = 512;
/// Exceeds the tree of every change within the limits on its size and cost.
const MAX_TREE_BYTES: usize = 160 << 20;
/// A larger value is not searched for the cause of an error, which would take a second tree.
const MAX_SEARCHED_TREE_BYTES: usize = 16 << 20;

#[derive(Debug, thiserror::Error)]
pub enum JsonError {
    #[error("{0}")]
    Syntax(String),
    /// The text is JSON, but has an unknown, missing or invalid field.
    #[error("{0}")]
    Data(String),
}

/// Parses `text`, which errors call `subject`.
pub fn parse_json<T: DeserializeOwned>(subject: &str, text: &[u8]) -> Result<T, JsonError> {
    let TreeBytes(tree_bytes) = serde_json::from_slice(text).map_err(|error| {
        let cause = match error.classify() {
            Category::Eof if text.trim_ascii().is_empty() => "it is empty".to_owned(),
            Category::Eof => "it ends too early".to_owned(),
            _ => remove_position(&error),
        };
        let (line, column) = (error.line(), error.column());
        JsonError::Syntax(format!(
            "{subject} is not valid JSON at line {line}, column {column}: {cause}"
        ))
    })?;
    if tree_bytes > MAX_TREE_BYTES {
        return Err(JsonError::Data(format!(
            "{subject} has too many values: they need {tree_bytes} bytes of memory, expected at \
             most {MAX_TREE_BYTES}"
        )));
    }
    if let Ok(value) = serde_json::from_slice(text) {
        return Ok(value);
    }
    serde_path_to_error::deserialize(&mut serde_json::Deserializer::from_slice(text)).map_err(
        |error| {
            let (parameter, text) = follow_path(text, error.path(), find_child_text);
            let is_searched = serde_json::from_slice(text)
                .is_ok_and(|TreeBytes(bytes)| bytes <= MAX_SEARCHED_TREE_BYTES);
            let value = is_searched.then(|| serde_json::from_slice(text).ok()).flatten();
            let message = remove_position(error.inner());
            JsonError::Data(describe_error_at(subject, &parameter, value.as_ref(), &message))
        },
    )
}

fn find_child_text<'a>(text: &'a [u8], segment: &Segment) -> Option<&'a [u8]> {
    let child: &RawValue = match segment {
        Segment::Seq { index } => {
            serde_json::from_slice::<Vec<&RawValue>>(text).ok()?.get(*index).copied()?
        }
        Segment::Map { key } => {
            serde_json::from_slice::<BTreeMap<String, _>>(text).ok()?.remove(key)?
        }
        _ => return None,
    };
    Some(child.get().as_bytes())
}

/// Returns the last node on `path` that exists, and its name as a parameter.
fn follow_path<T: Copy>(
    mut node: T,
    path: &Path,
    find_child: impl Fn(T, &Segment) -> Option<T>,
) -> (String, T) {
    let mut parameter = String::new();
    for segment in path {
        let Some(child) = find_child(node, segment) else { break };
        node = child;
        parameter = match segment {
            Segment::Map { key } => join_key(&parameter, key),
            _ => format!("{parameter}{segment}"),
        };
    }
    (parameter, node)
}

fn remove_position(error: &serde_json::Error) -> String {
    let position = format!(" at line {} column {}", error.line(), error.column());
    error.to_string().trim_end_matches(&position).to_owned()
}

/// Rewords the `message` that serde gave for the value at `path` in `document`.
pub fn describe_data_error(subject: &str, document: &Value, path: &Path, message: &str) -> String {
    let (parameter, value) = follow_path(document, path, |value, segment| match segment {
        Segment::Seq { index } => value.get(index),
        Segment::Map { key } => value.get(key),
        _ => None,
    });
    describe_error_at(subject, &parameter, Some(value), message)
}

fn describe_error_at(
    subject: &str,
    parameter: &str,
    value: Option<&Value>,
    message: &str,
) -> String {
    let location = if parameter.is_empty() { subject } else { parameter };
    (value.and_then(|value| reword_message(subject, parameter, value, message)))
        .unwrap_or_else(|| format!("{location}: {message}"))
}

/// Returns `None` unless `message` is one that `serde::de::Error` or `FromStr` formats.
fn reword_message(subject: &str, parameter: &str, value: &Value, message: &str) -> Option<String> {
    let message = message.lines().next()?;
    let strip_name = |prefix| Some(message.strip_prefix(prefix)?.split_once('`')?.0);
    if let Some(field) = strip_name("missing field `") {
        let owner = if parameter.is_empty() { subject } else { parameter };
        return Some(format!("{owner} lacks the required field `{field}`"));
    }
    if let Some(field) = strip_name("duplicate field `") {
        return Some(format!("{} is given twice", join_key(parameter, field)));
    }
    if let Some(expected) = describe_text_error(message) {
        return Some(format!("{parameter}={value} must be {expected}"));
    }
    let (found, expected) =
        (message.strip_suffix(", there are no fields").map(|found| (found, "none")))
            .or_else(|| message.rsplit_once(", expected "))?;
    let find_parameter = |is_match: &dyn Fn(&str, &Value) -> bool| {
        find_descendant(parameter, value, is_match).unwrap_or((parameter.to_owned(), value))
    };
    if let Some(field) = strip_name("unknown field `") {
        let (parameter, _) =
            find_parameter(&|parameter, _| parameter.rsplit('.').next() == Some(field));
        return Some(format!("{parameter} is not a known field; expected {expected}"));
    }
    let ((parameter, value), expected) = if let Some(keyword) = strip_name("unknown variant `") {
        (find_parameter(&|_, value| value == keyword), expected)
    } else {
        let (kind, found) = found.split_once(": ")?;
        matches!(kind, "invalid type" | "invalid value").then_some(())?;
        (find_parameter(&|_, value| describe_value(value) == found), describe_type(expected))
    };
    let parameter = if parameter.is_empty() { subject } else { &parameter };
    let reason = format!("must be {expected}");
    Some(InvalidValue::new(parameter, format_args!("{value}"), reason).to_string())
}

/// Finds the value that caused an error, because paths end at an internally tagged enum.
fn find_descendant<'a>(
    parameter: &str,
    value: &'a Value,
    is_match: &dyn Fn(&str, &Value) -> bool,
) -> Option<(String, &'a Value)> {
    let mut matches = Vec::new();
    collect_matches(parameter.to_owned(), value, is_match, &mut matches);
    matches.pop().filter(|_| matches.is_empty())
}

/// Stops at the second match, which makes the first ambiguous.
fn collect_matches<'a>(
    parameter: String,
    value: &'a Value,
    is_match: &dyn Fn(&str, &Value) -> bool,
    matches: &mut Vec<(String, &'a Value)>,
) {
    if matches.len() > 1 || parameter.len() > MAX_PARAMETER_BYTES {
        return;
    }
    let elements = (value.as_array().into_iter().flatten().enumerate())
        .map(|(index, child)| (format!("{parameter}[{index}]"), child));
    let fields = (value.as_object().into_iter().flatten())
        .map(|(key, child)| (join_key(&parameter, key), child));
    for (parameter, child) in elements.chain(fields) {
        collect_matches(parameter, child, is_match, matches);
    }
    if is_match(&parameter, value) {
        matches.push((parameter, value));
    }
}

/// Truncates `key`, which is copied for each value below it.
fn join_key(parameter: &str, key: impl Display) -> String {
    let separator = if parameter.is_empty() { "" } else { "." };
    format!("{parameter}{separator}{key:.128}")
}

/// Returns the words with which serde reports `value` as unexpected.
fn describe_value(value: &Value) -> String {
    match value {
        Value::Null => "null".to_owned(),
        Value::Bool(flag) => Unexpected::Bool(*flag).to_string(),
        Value::Number(number) if number.is_f64() => format!("floating point `{number}`"),
        Value::Number(number) => format!("integer `{number}`"),
        Value::String(text) => Unexpected::Str(text).to_string(),
        Value::Array(_) => Unexpected::Seq.to_string(),
        Value::Object(_) => Unexpected::Map.to_string(),
    }
}

/// Query parameters are text, which `FromStr` parses.
fn describe_text_error(message: &str) -> Option<&'static str> {
    let integer_errors = ["", "-", "99999999999999999999"].map(str::parse::<u64>);
    if integer_errors
        .into_iter()
        .any(|result| result.is_err_and(|error| error.to_string() == message))
    {
        return Some(describe_type("u64"));
    }
    "".parse::<bool>()
        .is_err_and(|error| error.to_string() == message)
        .then(|| describe_type("a boolean"))
}

fn describe_type(expected: &str) -> &str {
    match expected {
        "u64" | "usize" => "an integer of at least 0",
        "u32" => "an integer from 0 to 4294967295",
        "i32" => "an integer from -2147483648 to 2147483647",
        "i64" => "an integer",
        "f64" => "a number",
        "a boolean" => "true or false",
        "a sequence" => "a list",
        "variant identifier" | "string or map" => "a keyword",
        _ if ["a map", "struct ", "internally tagged enum "]
            .iter()
            .any(|prefix| expected.starts_with(prefix)) =>
        {
            "an object with named fields"
        }
        _ => expected,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::ChangeRequest;

    #[test]
    fn an_error_names_the_parameter_and_its_value() {
        let describe_error = |text: &str| {
            parse_json::<ChangeRequest>("body", text.as_bytes()).unwrap_err().to_string()
        };
        let subscribe = r#""op": "subscribe", "host": "a", "track": "b/c""#;
        let region = r#"{"x": 0, "y": 0, "width": "50%", "height": 1}"#;
        for (fields, expected) in [
            (r#""op": "remove_host""#.to_owned(), " lacks the required field `host`"),
            (r#""op": "rename""#.to_owned(), r#".op="rename" must be one of `add_host`, "#),
            (
                format!(r#"{subscribe}, "standby": "yes""#),
                r#".standby="yes" must be true or false"#,
            ),
            (format!(r#"{subscribe}, "priority": 1.5"#), ".priority=1.5 must be an integer from"),
            (format!(r#"{subscribe}, "priority": null"#), ".priority=null must be an integer from"),
            (format!(r#"{subscribe}, "prio": 1"#), ".prio is not a known field; expected one of"),
            (format!(r#"{subscribe}, "host": "d""#), ".host is given twice"),
            (
                format!(
                    r#""op": "set_layout", "host": "a", "layout": {{"slots": [{{"name": "a", "region": {region}}}]}}"#
                ),
                r#".layout.slots[0].region.width="50%" must be a number"#,
            ),
        ] {
            let message = describe_error(&format!(r#"{{"operations": [{{{fields}}}]}}"#));
            assert!(message.starts_with(&format!("operations[0]{expected}")), "{message}");
        }
        for (text, expected) in [
            ("", "body is not valid JSON at line 1, column 0: it is empty"),
            ("{} x", "body is not valid JSON at line 1, column 4: trailing characters"),
            ("{}", "body lacks the required field `operations`"),
            ("7", "body=7 must be an object with named fields"),
            (r#"{"operations": {}}"#, "operations={} must be a list"),
        ] {
            assert_eq!(describe_error(text), expected);
        }
    }
}
