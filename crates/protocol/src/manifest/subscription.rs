//! The options of a subscription, and their encoding.

use serde::{Deserialize, Serialize, Serializer};
use utoipa::ToSchema;

use crate::keyword::deserialize_keyword;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Subscription {
    /// Under overload, lower values are downgraded and shed first. Audio outranks all video.
    pub priority: i32,
    /// Delivered but not mixed, so that a cut to the track needs no keyframe.
    pub standby: bool,
    /// The manifest version that added the subscription.
    pub since_version: u64,
    #[serde(default)]
    pub quality: Quality,
    #[serde(default)]
    pub bus: Bus,
}

/// The rendition that a subscription receives when capacity allows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Quality {
    /// The smallest rendition that covers the subscriber's slot, or the source without a slot.
    #[default]
    Slot,
    /// The encoder's own stream.
    Source,
}

impl Quality {
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// Where a host may play a track.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Bus {
    /// The host's broadcast, its outputs and its headphones.
    #[default]
    Program,
    /// The host's headphones only. No scene removes the subscription.
    Monitor,
}

impl Bus {
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    /// Returns `None` for the default.
    pub fn omit_default(self) -> Option<Self> {
        (!self.is_default()).then_some(self)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SceneSubscription {
    /// `HOST/TRACK`.
    pub track: String,
    #[serde(default)]
    pub priority: i32,
    #[serde(default)]
    pub standby: bool,
    #[serde(default, deserialize_with = "deserialize_keyword")]
    pub quality: Quality,
    /// If absent, the bus on which the host has the track when the scene is stored, or `program`.
    #[serde(default, deserialize_with = "deserialize_keyword")]
    pub bus: Option<Bus>,
}

/// The serialized fields of a [`Subscription`], a [`SceneSubscription`] or a `subscribe` operation.
///
/// The wire form is positional, and stored digests of requests depend on it. So trailing defaults are
/// omitted, but `quality` is written whenever `bus` follows.
#[derive(Serialize)]
struct SubscriptionFields<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    host: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    track: Option<&'a str>,
    priority: i32,
    standby: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    since_version: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    quality: Option<Quality>,
    #[serde(skip_serializing_if = "Option::is_none")]
    bus: Option<Bus>,
}

impl SubscriptionFields<'_> {
    fn new(priority: i32, standby: bool, quality: Quality, bus: Option<Bus>) -> Self {
        let quality = (bus.is_some() || !quality.is_default()).then_some(quality);
        Self { host: None, track: None, priority, standby, since_version: None, quality, bus }
    }
}

impl Serialize for Subscription {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let &Self { priority, standby, since_version, quality, bus } = self;
        let options = SubscriptionFields::new(priority, standby, quality, bus.omit_default());
        SubscriptionFields { since_version: Some(since_version), ..options }.serialize(serializer)
    }
}

impl Serialize for SceneSubscription {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let options = SubscriptionFields::new(self.priority, self.standby, self.quality, self.bus);
        SubscriptionFields { track: Some(&self.track), ..options }.serialize(serializer)
    }
}

pub(crate) fn serialize_subscribe<S: Serializer>(
    host: &str,
    track: &str,
    priority: &i32,
    standby: &bool,
    quality: &Quality,
    bus: &Option<Bus>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let options = SubscriptionFields::new(*priority, *standby, *quality, *bus);
    SubscriptionFields { host: Some(host), track: Some(track), ..options }.serialize(serializer)
}
