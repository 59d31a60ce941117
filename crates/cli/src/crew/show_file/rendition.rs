//! A rendition in a show file: a bitrate, or `{ bitrate, size }`.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use trackmesh_protocol::layout::parse_size;
use trackmesh_protocol::stage::PictureSize;

use super::ShowBitrate;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct ShowRendition {
    pub bitrate_bps: u64,
    pub size: Option<PictureSize>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RenditionTable {
    bitrate: ShowBitrate,
    size: Option<String>,
}

impl Serialize for ShowRendition {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let bitrate = ShowBitrate(self.bitrate_bps);
        match self.size {
            None => bitrate.serialize(serializer),
            Some(size) => {
                RenditionTable { bitrate, size: Some(size.to_string()) }.serialize(serializer)
            }
        }
    }
}

impl<'de> Deserialize<'de> for ShowRendition {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let table = match toml::Value::deserialize(deserializer)? {
            table @ toml::Value::Table(_) => table.try_into(),
            bitrate => bitrate.try_into().map(|bitrate| RenditionTable { bitrate, size: None }),
        };
        let table = table.map_err(|error: toml::de::Error| de::Error::custom(error.message()))?;
        let size = table.size.map(|text| parse_size("size", &text).map_err(de::Error::custom));
        Ok(Self { bitrate_bps: table.bitrate.0, size: size.transpose()? })
    }
}
