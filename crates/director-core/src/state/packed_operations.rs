//! The form in which the history holds operations.

use serde::{Deserialize, Serialize};
use trackmesh_protocol::codec::{decode, encode_wire};
use trackmesh_protocol::operation::Operation;

use super::Quirk;
use crate::RulesVersion;

const BYTES_PER_WEIGHT: usize = 4096;

/// Operations in their wire encoding: one allocation, instead of one for each name.
/// Serializes as the list of operations.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<Operation>", into = "Vec<Operation>")]
pub struct PackedOperations(Box<[u8]>);

impl PackedOperations {
    /// Returns what the size of the operations adds to their weight in the history.
    pub(super) fn count_size_weight(&self, rules_version: RulesVersion) -> usize {
        if rules_version.has_quirk(Quirk::UncheckedRequests) {
            0
        } else {
            self.0.len() / BYTES_PER_WEIGHT
        }
    }
}

impl<T: AsRef<[Operation]>> From<T> for PackedOperations {
    fn from(operations: T) -> Self {
        Self(encode_wire(operations.as_ref()).as_slice().into())
    }
}

impl From<PackedOperations> for Vec<Operation> {
    fn from(packed: PackedOperations) -> Self {
        decode(&packed.0).expect("encode_wire produced the bytes")
    }
}
