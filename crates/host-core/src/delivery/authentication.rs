//! Decides whether a segment or an edit page comes from the publisher of its track.

use trackmesh_protocol::ids::{HostId, Incarnation, TrackId};

use super::Delivery;
use crate::encryption::SignedContent;
use crate::links::Links;
use crate::message::{EditPage, split_segment};
use crate::segment::Segment;

impl Delivery {
    /// `message` is the encoding of `segment`. A segment whose publisher this host does not know yet
    /// is refused too, and requested again.
    pub fn authenticate_segment(
        &self,
        links: &mut Links,
        segment: &Segment,
        message: &[u8],
    ) -> bool {
        let (route, signer) = (&segment.route, segment.route.publisher());
        // A track that is newer than the manifest has its publisher in its name.
        let named_host =
            route.track_name.split_once('/').and_then(|it| self.manifest.find_host(it.0));
        let mut publishers = self.find_publisher(route.stream.track).into_iter().chain(named_host);
        let is_authentic = split_segment(message).and_then(|(signature, content)| {
            let is_valid = self.keyring.verify_signature(
                signer,
                SignedContent::Segment,
                content,
                &signature,
            )?;
            Some(is_valid && publishers.all(|host| host == signer))
        });
        links.events.counters.authentication_failures += u64::from(is_authentic == Some(false));
        is_authentic == Some(true)
    }

    pub fn handle_edit_page(&mut self, links: &mut Links, peer: HostId, page: EditPage) {
        if let Some(publisher) = self.find_publisher(page.track) {
            self.edit_logs.handle_page(links, &self.keyring, publisher, peer, page);
        }
    }

    /// Returns whether a director has reported the end of that `incarnation` of the track's publisher.
    pub fn has_ended(&self, track: TrackId, incarnation: Incarnation) -> bool {
        let ended = self.find_publisher(track).and_then(|host| self.ended_incarnations.get(&host));
        Some(&incarnation) <= ended
    }

    pub fn find_publisher(&self, track: TrackId) -> Option<HostId> {
        let publisher = self.manifest.tracks.get(&track).map(|track| track.publisher);
        publisher.or_else(|| Some(self.tracks.get(&track)?.publisher))
    }
}
