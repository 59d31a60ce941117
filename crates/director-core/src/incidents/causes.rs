//! Finds the likely cause of a freeze among the faults of the hosts on its path.

use std::collections::BTreeMap;

use trackmesh_protocol::api::FreezeCause;
use trackmesh_protocol::incident::IncidentKind::{self, *};
use trackmesh_protocol::time::SessionTimestamp;

use crate::{IncidentLog, IncidentRecord};

/// A fault is noticed up to this long after the freeze that it causes.
const DETECTION_DELAY_US: u64 = 3_000_000;
/// A freeze starts up to this long after the last sign of its fault.
const EFFECT_DELAY_US: u64 = 500_000;
const HOST_FAILURES: &[IncidentKind] =
    &[HostDown, HostLeft, HostRestarted, HostStalled, HostOffline];

/// The records other than freezes, by host.
pub(super) struct FaultIndex<'a>(BTreeMap<&'a str, Vec<&'a IncidentRecord>>);

impl<'a> FaultIndex<'a> {
    pub fn new(log: &'a IncidentLog) -> Self {
        let mut faults = BTreeMap::<&str, Vec<_>>::new();
        for record in log.iter_records().filter(|record| record.incident.kind != Freeze) {
            faults.entry(&record.host).or_default().push(record);
        }
        Self(faults)
    }

    /// Returns the cause with the host at fault. A cause precedes those that it can bring about.
    pub fn find_cause<'b>(&self, record: &'b IncidentRecord) -> (FreezeCause, Option<&'b str>) {
        let (freeze, subscriber) = (&record.incident, record.host.as_str());
        let start = SessionTimestamp(freeze.started_at.0.saturating_sub(EFFECT_DELAY_US));
        let end = SessionTimestamp(freeze.started_at.0.saturating_add(DETECTION_DELAY_US));
        let had_fault = |host: &str, kinds: &[IncidentKind]| {
            let mut faults = self.0.get(host).into_iter().flatten().map(|it| &it.incident);
            faults.any(|fault| {
                kinds.contains(&fault.kind)
                    && fault.overlaps(start, end)
                    && (fault.tracks.is_empty() || !fault.tracks.is_disjoint(&freeze.tracks))
            })
        };
        let has_failed = |host: &str| {
            had_fault(host, HOST_FAILURES) || freeze.unreachable_supplier.as_deref() == Some(host)
        };
        let publisher = freeze.tracks.first().and_then(|track| Some(track.split_once('/')?.0));
        let suppliers = || freeze.suppliers.iter().map(String::as_str);
        let select_subscriber = |kinds| had_fault(subscriber, kinds).then_some(subscriber);
        let candidates = [
            (FreezeCause::SubscriberFailed, select_subscriber(HOST_FAILURES)),
            (FreezeCause::PublisherFailed, publisher.filter(|host| has_failed(host))),
            (
                FreezeCause::EncoderStopped,
                publisher.filter(|host| had_fault(host, &[EncoderStopped, EncoderRefused])),
            ),
            (FreezeCause::RelayFailed, suppliers().find(|host| has_failed(host))),
            (FreezeCause::SlowDownlink, select_subscriber(&[SlowDownlink])),
            (FreezeCause::SlowUplink, suppliers().find(|host| had_fault(host, &[SlowUplink]))),
            (
                FreezeCause::SlowDownlink,
                suppliers().skip(1).find(|it| had_fault(it, &[SlowDownlink])),
            ),
        ];
        let other_cause = match freeze.has_loss {
            _ if had_fault(subscriber, &[Shed]) => FreezeCause::Shed,
            true => FreezeCause::PacketLoss,
            false => FreezeCause::Unknown,
        };
        candidates.into_iter().find(|(_, host)| host.is_some()).unwrap_or((other_cause, None))
    }
}
