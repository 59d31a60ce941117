//! A discrete-event queue that runs one node at a time. See `journal/simulator.md`.
//!
//! No input of one node affects another node sooner than the lookahead. Within a window of that
//! length the nodes are independent, so each handles all its inputs while its state is in the CPU
//! cache. A global input sees every node at the same time.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use slab::Slab;

/// The time of an input, and the order in which it was scheduled.
type Position = (i64, u64);

struct OrderedInputs<T> {
    /// The last field is the key in `inputs`.
    heap: BinaryHeap<Reverse<(Position, usize)>>,
    inputs: Slab<T>,
}

impl<T> OrderedInputs<T> {
    fn new() -> Self {
        Self { heap: BinaryHeap::new(), inputs: Slab::new() }
    }

    fn push_input(&mut self, position: Position, input: T) {
        self.heap.push(Reverse((position, self.inputs.insert(input))));
    }

    fn get_next_time_us(&self) -> i64 {
        self.heap.peek().map_or(i64::MAX, |Reverse(((time_us, _), _))| *time_us)
    }

    fn pop_before(&mut self, end_us: i64) -> Option<(i64, T)> {
        if self.get_next_time_us() >= end_us {
            return None;
        }
        let Reverse(((time_us, _), key)) = self.heap.pop()?;
        Some((time_us, self.inputs.remove(key)))
    }
}

/// The inputs of a node that is not running. They are unsorted, because a sequential scan per
/// window causes fewer cache misses than a heap.
struct PendingInputs<T> {
    inputs: Vec<(Position, T)>,
    next_time_us: i64,
}

pub(super) struct EventQueue<T> {
    nodes: Vec<PendingInputs<T>>,
    /// The inputs of `running_node` within the window.
    ready: OrderedInputs<T>,
    global: OrderedInputs<T>,
    lookahead_us: i64,
    window_end_us: i64,
    /// `None` between windows.
    running_node: Option<usize>,
    scheduled_count: u64,
    prefetch_input: fn(&T),
}

impl<T> EventQueue<T> {
    /// `lookahead_us` is the shortest delay between two nodes. `prefetch_input` gets all inputs
    /// that a node is about to handle, so that their cache misses overlap.
    pub fn new(node_count: usize, lookahead_us: i64, prefetch_input: fn(&T)) -> Self {
        let create_node = |_| PendingInputs { inputs: Vec::new(), next_time_us: i64::MAX };
        Self {
            nodes: (0..node_count).map(create_node).collect(),
            ready: OrderedInputs::new(),
            global: OrderedInputs::new(),
            lookahead_us: lookahead_us.max(1),
            window_end_us: i64::MIN,
            running_node: None,
            scheduled_count: 0,
            prefetch_input,
        }
    }

    /// Adds an input of `node`, or a global input if it is `None`.
    pub fn push_input(&mut self, node: Option<usize>, time_us: i64, input: T) {
        let position = (time_us, self.scheduled_count);
        self.scheduled_count += 1;
        match node {
            None => self.global.push_input(position, input),
            _ if node == self.running_node && time_us < self.window_end_us => {
                self.ready.push_input(position, input)
            }
            Some(index) => {
                let node = &mut self.nodes[index];
                node.inputs.push((position, input));
                node.next_time_us = node.next_time_us.min(time_us);
            }
        }
    }

    /// Returns the next input before `end_us`, with its time.
    ///
    /// One node's inputs are in order of time, then of scheduling. A global input follows all
    /// earlier inputs of every node, and precedes all later ones.
    pub fn pop_input(&mut self, end_us: i64) -> Option<(i64, T)> {
        loop {
            if let Some(entry) = self.ready.pop_before(self.window_end_us) {
                return Some(entry);
            }
            let mut indexes = self.running_node.map_or(0, |index| index + 1)..self.nodes.len();
            self.running_node =
                indexes.find(|&index| self.nodes[index].next_time_us < self.window_end_us);
            if let Some(index) = self.running_node {
                self.load_ready_inputs(index);
                continue;
            }
            let start_us = self.nodes.iter().map(|node| node.next_time_us).fold(end_us, i64::min);
            let barrier_us = self.global.get_next_time_us().min(end_us);
            if barrier_us <= start_us {
                self.window_end_us = i64::MIN;
                return self.global.pop_before(end_us);
            }
            self.window_end_us = barrier_us.min(start_us + self.lookahead_us);
        }
    }

    fn load_ready_inputs(&mut self, node_index: usize) {
        let node = &mut self.nodes[node_index];
        node.next_time_us = i64::MAX;
        for index in (0..node.inputs.len()).rev() {
            let ((time_us, _), _) = node.inputs[index];
            if time_us < self.window_end_us {
                let (position, input) = node.inputs.swap_remove(index);
                self.ready.push_input(position, input);
            } else {
                node.next_time_us = node.next_time_us.min(time_us);
            }
        }
        for Reverse((_, key)) in &self.ready.heap {
            (self.prefetch_input)(&self.ready.inputs[*key]);
        }
    }
}

#[cfg(test)]
mod tests;
