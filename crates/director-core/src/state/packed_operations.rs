//! The form in which the history holds operations.

use serde::{Deserialize, Serialize};
use trackmesh_protocol::codec::{decode, encode_wire};
use trackmesh_protocol::operation::Operation;

/// Operations in their wire encoding: one allocation, instead of one for each name.
/// Serializes as the list of operations.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<Operation>", into = "Vec<Operation>")]
pub struct PackedOperations(Box<[u8]>);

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
