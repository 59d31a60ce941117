use trackmesh_protocol::ids::HostId;

use super::*;

#[test]
fn the_child_whose_descendants_wait_longest_is_served_first() {
    for (parents, height, preceding_copy_count) in [
        (&[0, 1, 2][..], 3, 0),
        (&[0, 0, 0], 1, 2),
        (&[0, 0, 2, 2, 2], 2, 2),
        (&[0, 0, 1, 1, 1, 2, 2, 2], 2, 3),
    ] {
        let all_parents = [None].into_iter().chain(parents.iter().copied().map(Some));
        let nodes = Vec::from_iter((0..).zip(all_parents).map(|(index, parent)| RouteNode {
            host: HostId(index),
            parent,
            backup: None,
            subscriber: true,
        }));
        let expected =
            Subtree { descendant_count: parents.len() as u32, height, preceding_copy_count };
        assert_eq!(measure_subtrees(&nodes)[0], expected, "parents={parents:?}");
    }
}
