//! Estimates the memory that a JSON document takes as a tree, without building the tree.
//!
//! Serde buffers each value of a tagged enum as a tree, which can have 50 times the size of its text.

use serde::de::{IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

/// The size of a node in serde's buffer.
const NODE_BYTES: usize = 32;
/// The least capacity of a `Vec` that is not empty.
const MIN_CAPACITY: usize = 4;

pub(super) struct TreeBytes(pub usize);

impl<'de> Deserialize<'de> for TreeBytes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(TreeVisitor).map(Self)
    }
}

struct TreeVisitor;

macro_rules! visit_scalars {
    ($($method:ident($($type:ty)?)),*) => {
        $(fn $method<E>(self $(, _: $type)?) -> Result<usize, E> {
            Ok(0)
        })*
    };
}

impl<'de> Visitor<'de> for TreeVisitor {
    type Value = usize;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("any JSON value")
    }

    visit_scalars!(visit_unit(), visit_bool(bool), visit_str(&str));
    visit_scalars!(visit_i64(i64), visit_u64(u64), visit_f64(f64));

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<usize, A::Error> {
        sum_children(NODE_BYTES, || elements.next_element())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<usize, A::Error> {
        sum_children(2 * NODE_BYTES, || Ok(fields.next_entry()?.map(|(IgnoredAny, child)| child)))
    }
}

fn sum_children<E>(
    element_bytes: usize,
    mut read_child: impl FnMut() -> Result<Option<TreeBytes>, E>,
) -> Result<usize, E> {
    let (mut child_count, mut descendant_bytes) = (0_usize, 0);
    while let Some(TreeBytes(bytes)) = read_child()? {
        child_count += 1;
        descendant_bytes += bytes;
    }
    Ok(descendant_bytes + element_bytes * child_count.next_multiple_of(MIN_CAPACITY))
}
