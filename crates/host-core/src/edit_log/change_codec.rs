//! Encodes each change of an edit log as its difference from the previous one of its kind.
//!
//! Neighboring changes have close versions, IDs and targets, and often equal parameters, so most
//! differences are varints of one byte.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serializer};
use trackmesh_protocol::edit::{AppliedEdit, EditOperation};
use trackmesh_protocol::ids::EditId;
use trackmesh_protocol::layout::Region;
use trackmesh_protocol::time::SessionTimestamp;

use super::page::EditChange;

const KIND_COUNT: usize = 7;
/// The version, the ID, the target and a region.
const MAX_FIELD_COUNT: usize = 7;

/// The kind, and the difference of each field.
type PackedChange = (u8, Vec<i64>);

/// Has the fields of the previous change of each kind.
#[derive(Default)]
pub(crate) struct ChangeCodec([[u64; MAX_FIELD_COUNT]; KIND_COUNT]);

impl ChangeCodec {
    pub fn pack_change(&mut self, version: u64, change: &EditChange) -> PackedChange {
        let (kind, fields) = list_fields(change);
        let pairs = [version].into_iter().chain(fields).zip(&mut self.0[usize::from(kind)]);
        let differences = pairs.map(|(field, previous)| {
            field.wrapping_sub(std::mem::replace(previous, field)).cast_signed()
        });
        (kind, differences.collect())
    }

    fn unpack_change(&mut self, (kind, differences): PackedChange) -> Option<(u64, EditChange)> {
        let fields = self.0.get_mut(usize::from(kind))?.get_mut(..differences.len())?;
        for (field, difference) in fields.iter_mut().zip(differences) {
            *field = field.wrapping_add_signed(difference);
        }
        let (version, fields) = fields.split_first()?;
        Some((*version, parse_fields(kind, fields)?))
    }
}

fn list_fields(change: &EditChange) -> (u8, Vec<u64>) {
    let AppliedEdit { id, target_timestamp_us, operation } = match *change {
        EditChange::Remove(id) => return (0, vec![id.0]),
        EditChange::Insert(edit) => edit,
    };
    let list_bits = |it: Region| [it.x, it.y, it.width, it.height].map(f64::to_bits).to_vec();
    let (kind, parameters) = match operation {
        EditOperation::Mask(region) => (1, list_bits(region)),
        EditOperation::Crop(region) => (2, list_bits(region)),
        EditOperation::Blank => (3, Vec::new()),
        EditOperation::Mute => (4, Vec::new()),
        EditOperation::Gain { gain_db } => (5, vec![gain_db.to_bits()]),
        EditOperation::Clear { edit_id } => (6, vec![edit_id.0]),
    };
    (kind, [vec![id.0, target_timestamp_us.0], parameters].concat())
}

fn parse_fields(kind: u8, fields: &[u64]) -> Option<EditChange> {
    if let (0, &[id]) = (kind, fields) {
        return Some(EditChange::Remove(EditId(id)));
    }
    let (&[id, target], parameters) = fields.split_first_chunk()?;
    let parse_region = || {
        let [x, y, width, height] = <[u64; 4]>::try_from(parameters).ok()?.map(f64::from_bits);
        Some(Region { x, y, width, height })
    };
    let operation = match (kind, parameters) {
        (1, _) => EditOperation::Mask(parse_region()?),
        (2, _) => EditOperation::Crop(parse_region()?),
        (3, []) => EditOperation::Blank,
        (4, []) => EditOperation::Mute,
        (5, &[bits]) => EditOperation::Gain { gain_db: f64::from_bits(bits) },
        (6, &[edit_id]) => EditOperation::Clear { edit_id: EditId(edit_id) },
        _ => return None,
    };
    let (id, target_timestamp_us) = (EditId(id), SessionTimestamp(target));
    Some(EditChange::Insert(AppliedEdit { id, target_timestamp_us, operation }))
}

pub(super) fn pack_changes<'a>(
    changes: impl Iterator<Item = (&'a u64, &'a EditChange)>,
) -> Vec<PackedChange> {
    let mut codec = ChangeCodec::default();
    changes.map(|(version, change)| codec.pack_change(*version, change)).collect()
}

pub(super) fn serialize<S: Serializer>(
    changes: &[(u64, EditChange)],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(pack_changes(changes.iter().map(|(version, change)| (version, change))))
}

pub(super) fn deserialize<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<(u64, EditChange)>, D::Error> {
    let mut codec = ChangeCodec::default();
    let packed_changes = Vec::deserialize(deserializer)?.into_iter();
    let changes: Option<_> = packed_changes.map(|packed| codec.unpack_change(packed)).collect();
    changes.ok_or_else(|| D::Error::custom("a change has an unknown kind or a wrong field count"))
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn unpacking_refuses_a_change_or_keeps_all_its_bits(
            packed_changes in vec((0..9_u8, vec(any::<i64>(), 0..9)), 0..200),
        ) {
            let is_valid = |it: &PackedChange| ChangeCodec::default().unpack_change(it.clone()).is_some();
            let (mut decoder, mut encoder) = (ChangeCodec::default(), ChangeCodec::default());
            for packed in packed_changes.into_iter().filter(is_valid) {
                let (version, change) = decoder.unpack_change(packed.clone()).unwrap();
                prop_assert_eq!(encoder.pack_change(version, &change), packed);
            }
        }
    }
}
