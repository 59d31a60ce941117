//! Finds the likely cause of a freeze among the faults of the hosts on its path.

use std::collections::{BTreeMap, BTreeSet};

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

pub(super) struct FaultIndex<'a> {
    /// The records other than freezes, by host.
    faults: BTreeMap<&'a str, Vec<&'a IncidentRecord>>,
    /// Each freeze with an unreachable supplier, as its start, its host and that supplier, in order.
    supplier_losses: Vec<(SessionTimestamp, &'a str, &'a str)>,
}

impl<'a> FaultIndex<'a> {
    pub fn new(log: &'a IncidentLog) -> Self {
        let mut faults = BTreeMap::<&str, Vec<_>>::new();
        for record in log.iter_records().filter(|record| record.incident.kind != Freeze) {
            faults.entry(&record.host).or_default().push(record);
        }
        let describe_loss = |IncidentRecord { host, incident, .. }: &'a IncidentRecord| {
            Some((incident.started_at, &**host, incident.unreachable_supplier.as_deref()?))
        };
        let mut supplier_losses = Vec::from_iter(log.iter_records().filter_map(describe_loss));
        supplier_losses.sort_unstable();
        Self { faults, supplier_losses }
    }

    /// Returns false for a wait for the first frame, unless an encoder had stopped. Sources that have
    /// not started yet are normal before a show.
    pub fn is_incident(&self, record: &IncidentRecord) -> bool {
        !record.incident.is_initial
            || self.list_causes(record).any(|(cause, _)| cause == FreezeCause::EncoderStopped)
    }

    /// Lists the suppliers that only `subscriber` lost from `start` to `end`.
    fn list_own_losses(
        &self,
        subscriber: &str,
        start: SessionTimestamp,
        end: SessionTimestamp,
    ) -> BTreeSet<&str> {
        let losses =
            &self.supplier_losses[self.supplier_losses.partition_point(|it| it.0 < start)..];
        let losses = losses.iter().take_while(|(started_at, ..)| *started_at <= end);
        let own = losses.clone().filter(|(_, host, _)| *host == subscriber);
        let mut suppliers = BTreeSet::from_iter(own.map(|(.., supplier)| *supplier));
        for (.., supplier) in losses.filter(|(_, host, _)| *host != subscriber) {
            suppliers.remove(supplier);
        }
        suppliers
    }

    /// Returns the cause with the host at fault.
    pub fn find_cause<'b>(&self, record: &'b IncidentRecord) -> (FreezeCause, Option<&'b str>) {
        self.list_causes(record).next().expect("the last cause always applies")
    }

    /// A cause precedes those that it can bring about.
    fn list_causes<'b>(
        &self,
        record: &'b IncidentRecord,
    ) -> impl Iterator<Item = (FreezeCause, Option<&'b str>)> + use<'b> {
        let (freeze, subscriber) = (&record.incident, record.host.as_str());
        let start = SessionTimestamp(freeze.started_at.0.saturating_sub(EFFECT_DELAY_US));
        let end = SessionTimestamp(freeze.started_at.0.saturating_add(DETECTION_DELAY_US));
        let had_fault = |host: &str, kinds: &[IncidentKind]| {
            let mut faults = self.faults.get(host).into_iter().flatten().map(|it| &it.incident);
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
        // A cut that is too short for a fault of its own shows as the loss of several healthy suppliers.
        let was_cut_off = freeze.unreachable_supplier.as_deref().is_some_and(|supplier| {
            let loss_end = SessionTimestamp(freeze.started_at.0.saturating_add(EFFECT_DELAY_US));
            let mut lost = self.list_own_losses(subscriber, start, loss_end);
            lost.retain(|host| !had_fault(host, HOST_FAILURES));
            lost.len() > 1 && lost.contains(supplier)
        });
        let candidates = [
            (FreezeCause::SubscriberFailed, select_subscriber(HOST_FAILURES)),
            (FreezeCause::SubscriberFailed, was_cut_off.then_some(subscriber)),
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
        candidates.into_iter().filter(|(_, host)| host.is_some()).chain([(other_cause, None)])
    }
}
