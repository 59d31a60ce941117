//! A minimal state machine in which a lost, repeated or reordered command is visible.

use serde::{Deserialize, Serialize};

use super::ReplicatedState;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ValueList(pub Vec<u64>);

impl ReplicatedState for ValueList {
    type Command = u64;
    /// The index at which the value was appended.
    type Response = usize;
    type Update = (usize, u64);

    fn apply_command(&mut self, value: u64) -> (usize, Vec<(usize, u64)>) {
        let index = self.0.len();
        self.0.push(value);
        (index, vec![(index, value)])
    }
}
