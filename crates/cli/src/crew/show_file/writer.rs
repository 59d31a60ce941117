//! Writes a show as TOML, with one line for each track and slot.

use std::fmt::Write;

use toml::{Table, Value};

use super::ShowFile;
use crate::crew::output::escape_controls;

/// The tables at the top of a file, in order, with the levels of keys in each one's headers.
const SECTIONS: [(&str, usize); 4] = [("groups", 0), ("layouts", 1), ("hosts", 1), ("scenes", 2)];

impl ShowFile {
    /// With `is_compact`, groups and shared layouts state what several hosts have in common.
    pub fn format_text(&self, is_compact: bool) -> anyhow::Result<String> {
        let mut document = Table::try_from(self.factor_groups(is_compact))?;
        let sections = SECTIONS.map(|(name, depth)| (name, depth, document.remove(name)));
        let mut text = String::new();
        write_values(&mut text, "", &document)?;
        for (name, depth, section) in sections {
            if let Some(Value::Table(table)) = section {
                write_section(&mut text, name, depth, &table)?;
            }
        }
        Ok(text)
    }
}

fn write_section(text: &mut String, header: &str, depth: usize, table: &Table) -> std::fmt::Result {
    if depth == 0 || table.is_empty() {
        writeln!(text, "\n[{header}]")?;
        return write_values(text, "", table);
    }
    let mut children = table.iter().filter_map(|(key, value)| Some((key, value.as_table()?)));
    children.try_for_each(|(key, child)| {
        write_section(text, &format!("{header}.{}", format_key(key)), depth - 1, child)
    })
}

fn write_values(text: &mut String, prefix: &str, table: &Table) -> std::fmt::Result {
    for (key, value) in table {
        let path = format!("{prefix}{}", format_key(key));
        match (path.as_str(), value) {
            ("tracks" | "layout", Value::Table(table)) => {
                write_values(text, &format!("{path}."), table)?;
            }
            ("subscriptions", Value::Array(elements)) if elements.is_empty() => {}
            ("slots" | "layout.slots", Value::Array(slots)) if slots.len() > 1 => {
                writeln!(text, "{path} = [")?;
                slots.iter().try_for_each(|slot| writeln!(text, "    {},", format_value(slot)))?;
                writeln!(text, "]")?;
            }
            _ => writeln!(text, "{path} = {}", format_value(value))?,
        }
    }
    Ok(())
}

fn format_key(key: &str) -> String {
    let is_bare = key.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
    if is_bare { key.to_owned() } else { format_value(&key.into()) }
}

/// The library writes C1 controls raw, and some strings in a form that has no escapes.
fn format_value(value: &Value) -> String {
    match value {
        Value::String(text) => escape_controls(&serde_json::json!(text).to_string()),
        Value::Array(elements) => {
            format!("[{}]", Vec::from_iter(elements.iter().map(format_value)).join(", "))
        }
        Value::Table(table) if !table.is_empty() => {
            let entries = (table.iter())
                .map(|(key, value)| format!("{} = {}", format_key(key), format_value(value)));
            format!("{{ {} }}", Vec::from_iter(entries).join(", "))
        }
        _ => value.to_string(),
    }
}
