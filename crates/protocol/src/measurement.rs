//! What hosts measure and report to the director. Measurements stay out of the replicated log.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::ids::{HostId, StreamId, TrackId};

/// One host's view of its uplink and links.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostMeasurement {
    /// Counts the incarnation's reports, which two connections can deliver out of order.
    pub sequence: u64,
    /// The configured limit, in IP bits per second.
    pub uplink_limit_bps: u64,
    /// The usable uplink; below the limit only after congestion has lasted.
    pub uplink_estimate_bps: u64,
    /// IP bits per second sent since the previous report.
    pub send_rate_bps: u64,
    /// One entry for each peer with which a link has been established.
    pub links: BTreeMap<HostId, LinkMeasurement>,
    /// The host's tracks whose encoder currently exceeds the declared bitrate.
    pub tracks_over_bitrate: Vec<TrackId>,
    /// Whether every reachable link uses TLS instead of UDP. Such a performer forwards nothing.
    #[serde(default)]
    pub is_tunneled: bool,
    /// By how much the host's session clock is certainly ahead of its replica's; negative if behind.
    #[serde(default)]
    pub clock_lead_us: i64,
    /// The capacity of the downlink, if it has recently been a bottleneck.
    #[serde(default)]
    pub downlink_estimate_bps: Option<u64>,
    /// A recent, lower uplink estimate. It may prove brief, so it moves load but sheds none.
    #[serde(default)]
    pub unconfirmed_uplink_bps: Option<u64>,
    /// The part of `downlink_estimate_bps` that must stay free of video, to end or avoid an overload.
    #[serde(default)]
    pub downlink_reserve_bps: u64,
    /// The host's streams for which this incarnation has been given a frame, and the renditions that
    /// its media stage can produce.
    #[serde(default, with = "entry_list")]
    pub encoders: BTreeMap<StreamId, EncoderState>,
    /// Why the host refused input that belongs to no stream, unless an encoder has started since.
    #[serde(default)]
    pub refused_input: Option<String>,
    /// By sender, for the links that have lost a packet in the last 10 to 20 s.
    #[serde(default)]
    pub inbound_losses: BTreeMap<HostId, PacketLoss>,
    /// For each video track that is sending, why the media stage cannot produce its renditions.
    #[serde(default)]
    pub stage_errors: Vec<(TrackId, String)>,
    /// The payload bitrate to plan for each stream whose encoder has exceeded the declared one.
    #[serde(default, with = "entry_list")]
    pub raised_bitrates_bps: BTreeMap<StreamId, u64>,
    /// The share of the picture that lasting `crop` edits leave.
    #[serde(default)]
    pub crop_percents: Vec<(TrackId, u8)>,
    /// Whether the host's process has recently stalled. That moves load but sheds none.
    #[serde(default)]
    pub is_stalling: bool,
}

impl HostMeasurement {
    pub fn is_sending(&self, stream: StreamId) -> bool {
        self.encoders.get(&stream) == Some(&EncoderState::Sending)
    }

    pub fn get_latest_uplink_bps(&self) -> u64 {
        self.unconfirmed_uplink_bps.unwrap_or(self.uplink_estimate_bps)
    }

    /// Returns the confirmed uplink, the latest uplink, the downlink and its unreserved part.
    pub fn get_capacities_bps(&self) -> [u64; 4] {
        let downlink_bps = self.downlink_estimate_bps.unwrap_or(u64::MAX);
        [
            self.uplink_estimate_bps,
            self.get_latest_uplink_bps(),
            downlink_bps,
            downlink_bps.saturating_sub(self.downlink_reserve_bps),
        ]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkMeasurement {
    /// Whether datagrams currently pass in both directions.
    pub reachable: bool,
    /// Round-trip time without queueing, plus twice the delay that jitter adds to an outbound packet.
    pub round_trip_us: u32,
    /// Share of the datagrams sent to the peer that were lost, in thousandths.
    pub loss_permille: u16,
}

/// What the encoder of one stream gives its host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EncoderState {
    /// The host publishes its frames, whether or not the stream has a route.
    Sending,
    /// No frame has arrived for 2 s.
    Stopped,
    /// The host has refused all frames for 2 s, or the latest keyframe for its size.
    Refused { reason: String },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PacketLoss {
    pub lost_count: u32,
    /// Includes the lost packets.
    pub sent_count: u32,
}

impl PacketLoss {
    pub fn compute_permille(self) -> u16 {
        (u64::from(self.lost_count) * 1000 / u64::from(self.sent_count.max(1))).min(1000) as u16
    }
}

impl std::ops::Add for PacketLoss {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            lost_count: self.lost_count.saturating_add(other.lost_count),
            sent_count: self.sent_count.saturating_add(other.sent_count),
        }
    }
}

/// Writes a map as a list of pairs, because JSON, in which traces are written, has only text keys.
mod entry_list {
    use serde::{Deserializer, Serializer};

    use super::*;

    pub fn serialize<S: Serializer, V: Serialize>(
        map: &BTreeMap<StreamId, V>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(map)
    }

    pub fn deserialize<'de, D: Deserializer<'de>, V: Deserialize<'de>>(
        deserializer: D,
    ) -> Result<BTreeMap<StreamId, V>, D::Error> {
        Vec::deserialize(deserializer).map(BTreeMap::from_iter)
    }
}
