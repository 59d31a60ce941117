//! The limits on a change that depend on no state, which a director checks before its log.

use super::Operation;
use crate::change::ChangeError;
use crate::layout::Layout;
use crate::limits::{
    MAX_CHANGE_COST, MAX_LABEL_BYTES, MAX_OPERATIONS_PER_CHANGE, MAX_RENDITIONS_PER_TRACK,
    MAX_REQUEST_BYTES, MAX_SLOTS_PER_LAYOUT,
};
use crate::manifest::Manifest;
use crate::name::{count_normalized_bytes, validate_spelling_length, validate_track_length};
use crate::validation::{InvalidValue, validate_color, validate_range};

type Result = std::result::Result<(), InvalidValue>;

/// Bounds the number of operations, and each text and list in them.
pub fn validate_operation_sizes(operations: &[Operation]) -> std::result::Result<(), ChangeError> {
    if operations.len() > MAX_OPERATIONS_PER_CHANGE {
        return Err(ChangeError::OperationCount(operations.len()));
    }
    let mut validator = SizeValidator { normalized_bytes: 0 };
    operations.iter().enumerate().try_for_each(|(index, operation)| {
        let result = validator.validate_operation(operation);
        result.map_err(|cause| ChangeError::InvalidOperation { index, cause })
    })
}

/// Bounds the part of the cost that `operations` have in every manifest.
pub fn validate_total_size(operations: &[Operation]) -> Result {
    let cost = Manifest::default().estimate_change_cost(operations);
    validate_change_cost(cost + Manifest::estimate_added_scan_cost(operations))
}

pub fn validate_change_cost(cost: usize) -> Result {
    if cost <= MAX_CHANGE_COST {
        return Ok(());
    }
    let reason = format!(
        "exceeds {MAX_CHANGE_COST}, with each scene counted by its entries; split the change"
    );
    Err(InvalidValue::new("operations.cost", cost, reason))
}

struct SizeValidator {
    /// Of all names so far. NFKC expands a character to up to 18, and takes time accordingly.
    normalized_bytes: usize,
}

impl SizeValidator {
    fn validate_operation(&mut self, operation: &Operation) -> Result {
        match operation {
            Operation::AddHost { host, .. }
            | Operation::UpdateHost { host, .. }
            | Operation::EnterScene { host }
            | Operation::LeaveScene { host }
            | Operation::RemoveHost { host } => self.validate_name("host", host),
            Operation::StartBreak { host } | Operation::EndBreak { host } => {
                host.iter().try_for_each(|host| self.validate_name("host", host))
            }
            Operation::AddTrack { track, renditions, .. }
            | Operation::UpdateTrack { track, renditions, .. } => {
                self.validate_track("track", track)?;
                validate_range(
                    "renditions.length",
                    renditions.len(),
                    0..=MAX_RENDITIONS_PER_TRACK,
                )?;
                validate_list("renditions", renditions, |entry| {
                    self.validate_name("name", &entry.name)
                })
            }
            Operation::StartRecording { host } | Operation::StopRecording { host } => {
                host.iter().try_for_each(|host| self.validate_name("host", host))
            }
            Operation::SetInputDelay { track, .. }
            | Operation::ConfirmInput { track }
            | Operation::RemoveTrack { track } => self.validate_track("track", track),
            Operation::Subscribe { host, track, .. } | Operation::Unsubscribe { host, track } => {
                self.validate_name("host", host)?;
                self.validate_track("track", track)
            }
            Operation::SetLayout { host, layout } => {
                self.validate_name("host", host)?;
                self.validate_layout(layout)
            }
            Operation::SetScene { name, scene } => {
                self.validate_name("name", name)?;
                scene.hosts.iter().try_for_each(|(name, host)| {
                    self.validate_name("scene.host", name)?;
                    validate_list("subscriptions", &host.subscriptions, |entry| {
                        self.validate_track("track", &entry.track)
                    })
                    .and_then(|()| self.validate_layout(&host.layout))
                    .map_err(|error| error.nest_in(format_args!("scene.hosts[{name:?}]")))
                })
            }
            Operation::RemoveScene { name } | Operation::TakeScene { name } => {
                self.validate_name("name", name)
            }
        }
    }

    fn validate_layout(&mut self, layout: &Layout) -> Result {
        validate_range("layout.slots.length", layout.slots.len(), 0..=MAX_SLOTS_PER_LAYOUT)?;
        layout
            .background
            .iter()
            .try_for_each(|color| validate_color("layout.background", color))?;
        validate_list("layout.slots", &layout.slots, |slot| {
            self.validate_name("name", &slot.name)?;
            slot.source.iter().try_for_each(|source| self.validate_track("source", source))?;
            slot.chroma_key
                .iter()
                .try_for_each(|key| validate_color("chroma_key.color", &key.color))?;
            let label_bytes = slot.label.as_ref().map_or(0, String::len);
            validate_range("label.length", label_bytes, 0..=MAX_LABEL_BYTES)
        })
    }

    fn validate_name(&mut self, parameter: &str, name: &str) -> Result {
        validate_spelling_length(parameter, name)?;
        self.count_name(parameter, name)
    }

    fn validate_track(&mut self, parameter: &str, track: &str) -> Result {
        validate_track_length(parameter, track)?;
        self.count_name(parameter, track)
    }

    fn count_name(&mut self, parameter: &str, name: &str) -> Result {
        self.normalized_bytes += count_normalized_bytes(name);
        if self.normalized_bytes <= MAX_REQUEST_BYTES {
            return Ok(());
        }
        let reason = format!(
            "raises the names of the change above {MAX_REQUEST_BYTES} bytes after Unicode \
             normalization; split the change"
        );
        Err(InvalidValue::new(parameter, name, reason))
    }
}

fn validate_list<T>(list: &str, elements: &[T], mut validate: impl FnMut(&T) -> Result) -> Result {
    elements.iter().enumerate().try_for_each(|(index, element)| {
        validate(element).map_err(|error| error.nest_in(format_args!("{list}[{index}]")))
    })
}
