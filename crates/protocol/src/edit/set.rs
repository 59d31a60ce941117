//! The edits that apply to a track at one timestamp.

use imbl::OrdMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{AppliedEdit, EditOperation};
use crate::ids::EditId;
use crate::layout::Region;

/// How many edits, those with the greatest IDs, `EditSet::merge_edits` leaves as they are.
const UNMERGED_EDIT_COUNT: usize = 64;

/// Serializes as a list in order of ID. A clone takes constant time and a change logarithmic time,
/// so frames share one set whatever its size.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct EditSet {
    edits: OrdMap<EditId, AppliedEdit>,
    payload_removal_count: usize,
}

impl EditSet {
    /// Iterates in order of ID.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &AppliedEdit> {
        self.edits.values()
    }

    pub fn first(&self) -> Option<&AppliedEdit> {
        self.edits.get_min().map(|(_, edit)| edit)
    }

    pub fn contains(&self, id: EditId) -> bool {
        self.edits.contains_key(&id)
    }

    pub fn len(&self) -> usize {
        self.edits.len()
    }

    pub fn is_empty(&self) -> bool {
        self.edits.is_empty()
    }

    /// Returns whether the set has a `blank` or a `mute`.
    pub fn removes_payload(&self) -> bool {
        self.payload_removal_count > 0
    }

    pub fn insert(&mut self, edit: AppliedEdit) {
        self.remove(edit.id);
        self.payload_removal_count += usize::from(edit.operation.removes_payload());
        self.edits.insert(edit.id, edit);
    }

    pub fn remove(&mut self, id: EditId) {
        if let Some(edit) = self.edits.remove(&id) {
            self.payload_removal_count -= usize::from(edit.operation.removes_payload());
        }
    }

    /// Returns a set with the same effect. Apart from masks and the newest edits, it has one edit of
    /// each type, with the least ID and the earliest target of those that it replaces.
    pub fn merge_edits(&self) -> Self {
        let mut merged = Vec::<AppliedEdit>::new();
        let mut unmerged = Vec::new();
        for (index, edit) in self.iter().enumerate() {
            if index + UNMERGED_EDIT_COUNT >= self.len()
                || matches!(edit.operation, EditOperation::Mask(_))
            {
                unmerged.push(*edit);
            } else if !merged.iter_mut().any(|other| merge_edit(other, edit)) {
                merged.push(*edit);
            }
        }
        if merged.is_empty() { self.clone() } else { merged.into_iter().chain(unmerged).collect() }
    }
}

/// Adds the effect of `other` to `edit`. Returns false if one operation cannot express both.
fn merge_edit(edit: &mut AppliedEdit, other: &AppliedEdit) -> bool {
    use EditOperation::{Blank, Crop, Gain, Mute};
    edit.operation = match (edit.operation, other.operation) {
        (Gain { gain_db }, Gain { gain_db: other_db }) => Gain { gain_db: gain_db + other_db },
        (Crop(first), Crop(second)) => Crop(intersect_regions(first, second)),
        (Blank, Blank) | (Mute, Mute) => edit.operation,
        _ => return false,
    };
    edit.target_timestamp_us = edit.target_timestamp_us.min(other.target_timestamp_us);
    true
}

fn intersect_regions(first: Region, second: Region) -> Region {
    let (x, y) = (first.x.max(second.x), first.y.max(second.y));
    let right = (first.x + first.width).min(second.x + second.width);
    let bottom = (first.y + first.height).min(second.y + second.height);
    Region { x, y, width: (right - x).max(0.0), height: (bottom - y).max(0.0) }
}

impl Extend<AppliedEdit> for EditSet {
    fn extend<I: IntoIterator<Item = AppliedEdit>>(&mut self, edits: I) {
        edits.into_iter().for_each(|edit| self.insert(edit));
    }
}

impl FromIterator<AppliedEdit> for EditSet {
    fn from_iter<I: IntoIterator<Item = AppliedEdit>>(edits: I) -> Self {
        let mut set = Self::default();
        set.extend(edits);
        set
    }
}

impl Serialize for EditSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

impl<'de> Deserialize<'de> for EditSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(Self::from_iter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::SessionTimestamp;

    fn build_set(operations: impl Iterator<Item = EditOperation>) -> EditSet {
        let build_edit = |(id, operation)| AppliedEdit {
            id: EditId(id),
            target_timestamp_us: SessionTimestamp(id),
            operation,
        };
        (1..).zip(operations).map(build_edit).collect()
    }

    #[test]
    fn merged_gains_have_the_same_sum() {
        let merged =
            build_set((0..1064).map(|_| EditOperation::Gain { gain_db: -0.5 })).merge_edits();
        assert_eq!(merged.len(), 1 + UNMERGED_EDIT_COUNT);
        assert_eq!(merged.first().unwrap().operation, EditOperation::Gain { gain_db: -500.0 });
    }

    #[test]
    fn merging_intersects_crops_and_keeps_masks_and_a_blank() {
        let left = Region { width: 0.75, ..Region::default() };
        let lower_right = Region { x: 0.5, y: 0.5, width: 0.5, height: 0.5 };
        let old =
            [EditOperation::Crop(left), EditOperation::Blank, EditOperation::Crop(lower_right)];
        let masks = std::iter::repeat_n(EditOperation::Mask(left), 100);
        let merged =
            build_set(old.into_iter().chain([EditOperation::Blank]).chain(masks)).merge_edits();
        assert_eq!((merged.len(), merged.removes_payload()), (102, true));
        let expected = EditOperation::Crop(Region { width: 0.25, ..lower_right });
        assert_eq!(merged.first().unwrap().operation, expected);
    }
}
