//! A discrete-event queue that runs one node at a time. See `journal/simulator.md`.
//!
//! No input of one node affects another node sooner than the lookahead. Within a window of that
//! length the nodes are independent, so each handles all its inputs while its state is in the CPU
//! cache. A global input sees every node at the same time.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use slab::Slab;

/// The inputs of one node, or the global ones.
struct Partition<T> {
    /// The time, the scheduling order, and the key in `inputs`.
    heap: BinaryHeap<Reverse<(i64, u64, usize)>>,
    inputs: Slab<T>,
}

impl<T> Partition<T> {
    fn new() -> Self {
        Self { heap: BinaryHeap::new(), inputs: Slab::new() }
    }

    fn get_next_time_us(&self) -> i64 {
        self.heap.peek().map_or(i64::MAX, |Reverse((time_us, ..))| *time_us)
    }

    fn pop_before(&mut self, end_us: i64) -> Option<(i64, T)> {
        if self.get_next_time_us() >= end_us {
            return None;
        }
        let Reverse((time_us, _, key)) = self.heap.pop()?;
        Some((time_us, self.inputs.remove(key)))
    }
}

pub(super) struct EventQueue<T> {
    nodes: Vec<Partition<T>>,
    global: Partition<T>,
    lookahead_us: i64,
    window_end_us: i64,
    /// The nodes before this index have no input left in the window.
    current_node: usize,
    scheduled_count: u64,
}

impl<T> EventQueue<T> {
    /// `lookahead_us` is the shortest delay between two nodes.
    pub fn new(node_count: usize, lookahead_us: i64) -> Self {
        Self {
            nodes: (0..node_count).map(|_| Partition::new()).collect(),
            global: Partition::new(),
            lookahead_us: lookahead_us.max(1),
            window_end_us: i64::MIN,
            current_node: 0,
            scheduled_count: 0,
        }
    }

    /// Adds an input of `node`, or a global input if it is `None`.
    pub fn push_input(&mut self, node: Option<usize>, time_us: i64, input: T) {
        let partition = node.map_or(&mut self.global, |node| &mut self.nodes[node]);
        let key = partition.inputs.insert(input);
        partition.heap.push(Reverse((time_us, self.scheduled_count, key)));
        self.scheduled_count += 1;
    }

    /// Returns the next input before `end_us`, with its time.
    ///
    /// One node's inputs are in order of time, then of scheduling. A global input follows all
    /// earlier inputs of every node, and precedes all later ones.
    pub fn pop_input(&mut self, end_us: i64) -> Option<(i64, T)> {
        loop {
            while let Some(node) = self.nodes.get_mut(self.current_node) {
                match node.pop_before(self.window_end_us) {
                    Some(entry) => return Some(entry),
                    None => self.current_node += 1,
                }
            }
            let start_us =
                self.nodes.iter().map(Partition::get_next_time_us).fold(end_us, i64::min);
            let barrier_us = self.global.get_next_time_us().min(end_us);
            if barrier_us <= start_us {
                return self.global.pop_before(end_us);
            }
            self.window_end_us = barrier_us.min(start_us + self.lookahead_us);
            self.current_node = 0;
        }
    }
}

#[cfg(test)]
mod tests;
