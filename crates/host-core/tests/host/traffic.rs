//! Observes which links carry media.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use crate::network::Network;

/// Heartbeats, feedback and requests are shorter.
const MIN_MEDIA_DATAGRAM_BYTES: usize = 1000;

/// The source, destination and length of each media datagram that the network has passed.
#[derive(Clone, Default)]
pub struct MediaLog(Rc<RefCell<Vec<(usize, usize, usize)>>>);

impl MediaLog {
    pub fn start(network: &mut Network) -> Self {
        let log = Self::default();
        log.resume(network);
        log
    }

    /// Must follow each replacement of `network.drop_rule`.
    pub fn resume(&self, network: &mut Network) {
        let is_dropped = std::mem::replace(&mut network.drop_rule, Box::new(|_, _, _| false));
        let datagrams = self.0.clone();
        network.drop_rule = Box::new(move |source, destination, length| {
            let is_dropped = is_dropped(source, destination, length);
            if !is_dropped && length >= MIN_MEDIA_DATAGRAM_BYTES {
                datagrams.borrow_mut().push((source, destination, length));
            }
            is_dropped
        });
    }

    pub fn clear(&self) {
        self.0.borrow_mut().clear();
    }

    /// Returns the hosts that have sent media to host `index`, in ascending order.
    pub fn list_senders(&self, index: usize) -> Vec<usize> {
        let datagrams = self.0.borrow();
        let senders = datagrams.iter().filter(|entry| entry.1 == index).map(|entry| entry.0);
        BTreeSet::from_iter(senders).into_iter().collect()
    }

    pub fn count_link_bytes(&self, source: usize, destination: usize) -> usize {
        let datagrams = self.0.borrow();
        let entries = datagrams.iter().filter(|entry| (entry.0, entry.1) == (source, destination));
        entries.map(|entry| entry.2).sum()
    }

    pub fn count_received_bytes(&self, index: usize) -> usize {
        self.0.borrow().iter().filter(|entry| entry.1 == index).map(|entry| entry.2).sum()
    }
}
