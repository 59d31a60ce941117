//! The shape of a route below each of its nodes.

use trackmesh_protocol::route::RouteNode;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Subtree {
    pub descendant_count: u32,
    /// The hops to the farthest descendant.
    pub height: u32,
    /// The most copies that a descendant's copy waits for, summed over the uplinks on its path.
    pub preceding_copy_count: u32,
}

/// Returns the subtree of each of `nodes`, in which parents precede their children.
pub(super) fn measure_subtrees(nodes: &[RouteNode]) -> Vec<Subtree> {
    let mut subtrees = vec![Subtree::default(); nodes.len()];
    let mut children = vec![Vec::<Subtree>::new(); nodes.len()];
    for (index, node) in nodes.iter().enumerate().rev() {
        let subtree = &mut subtrees[index];
        children[index].sort_by_key(|child| std::cmp::Reverse(child.preceding_copy_count));
        for (rank, child) in (0..).zip(&children[index]) {
            subtree.descendant_count += child.descendant_count + 1;
            subtree.height = subtree.height.max(child.height + 1);
            subtree.preceding_copy_count =
                subtree.preceding_copy_count.max(child.preceding_copy_count + rank);
        }
        if let Some(parent) = node.parent {
            children[usize::from(parent)].push(*subtree);
        }
    }
    subtrees
}

#[cfg(test)]
mod tests;
